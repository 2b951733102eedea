package org.crosscut.spectral.eigen;

import java.util.Arrays;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.spectral.dense.Matrix;
import org.crosscut.spectral.dense.SymmetricEigen;

/**
 * The best approximations to eigenpairs that a subspace holds.
 *
 * @param values ascending
 * @param vectors orthonormal columns, with a row for each owned vertex
 * @param residuals M x - value x, for each column x
 */
record RayleighRitz(double[] values, Matrix vectors, Matrix residuals) {
  /** Below this share of the largest, an eigenvalue of a Gram matrix is rounding noise. */
  private static final double GRAM_NOISE = 1e-14;

  /** One pass leaves an error of 1e-16 times the Gram matrix's condition number. */
  private static final double ONE_PASS_CONDITION = 1e4;

  private static final int MAX_PASSES = 4;

  /** Projects the Laplacian onto the span of {@code block}'s columns. Collective. */
  static RayleighRitz of(Team team, Laplacian laplacian, Matrix block) {
    Matrix basis = orthonormalize(team, block);
    SymmetricEigen projected = SymmetricEigen.of(products(team, basis, laplacian.times(basis)));
    Matrix vectors = basis.times(projected.vectors().transposed());
    Matrix residuals = laplacian.times(vectors);
    double[] values = projected.values();
    Parallel.forRange(
        vectors.rows(),
        1024,
        (from, to) -> {
          for (int row = from; row < to; row++) {
            for (int column = 0; column < values.length; column++) {
              double expected = values[column] * vectors.get(row, column);
              residuals.set(row, column, residuals.get(row, column) - expected);
            }
          }
        });
    return new RayleighRitz(values, vectors, residuals);
  }

  /** The greatest residual norm among the first {@code count} pairs. Collective. */
  double worstResidual(Team team, int count) {
    double[] squares =
        Parallel.sums(
            residuals.rows(),
            4096,
            count,
            (from, to, into) -> {
              for (int row = from; row < to; row++) {
                for (int column = 0; column < count; column++) {
                  into[column] += residuals.get(row, column) * residuals.get(row, column);
                }
              }
            });
    return Math.sqrt(Arrays.stream(Collectives.sum(team, squares)).max().orElseThrow());
  }

  /**
   * Stathopoulos and Wu's SVQB. Unlike a Cholesky factor it cannot break down: a lost direction
   * comes back as amplified noise, which the next pass makes orthogonal.
   */
  private static Matrix orthonormalize(Team team, Matrix block) {
    Matrix basis = block;
    int width = block.columns();
    for (int pass = 0; pass < MAX_PASSES; pass++) {
      Matrix gram = products(team, basis, basis);
      double[] toUnit = new double[width];
      Arrays.setAll(toUnit, column -> 1 / Math.sqrt(gram.get(column, column)));
      SymmetricEigen axes =
          SymmetricEigen.of(gram.scaledRows(toUnit).transposed().scaledRows(toUnit));
      double largest = axes.values()[width - 1];
      double[] stretch = new double[width];
      Arrays.setAll(
          stretch, axis -> 1 / Math.sqrt(Math.max(axes.values()[axis], GRAM_NOISE * largest)));
      basis = basis.times(axes.vectors().scaledRows(stretch).transposed().scaledRows(toUnit));
      if (axes.values()[0] * ONE_PASS_CONDITION > largest) {
        return basis;
      }
    }
    throw new ArithmeticException("the block of " + width + " vectors has lost its rank");
  }

  private static Matrix products(Team team, Matrix left, Matrix right) {
    double[] sums = Collectives.sum(team, left.transposeTimes(right).data());
    return new Matrix(left.columns(), right.columns(), sums);
  }
}
