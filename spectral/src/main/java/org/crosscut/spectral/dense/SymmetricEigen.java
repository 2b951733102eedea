package org.crosscut.spectral.dense;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;

/**
 * All eigenpairs of a symmetric matrix, by Householder reduction and the implicit QL iteration.
 *
 * <p>The reflections and rotations are recorded, then replayed on strips of the identity's columns.
 * Strips are independent and fit in cache, so the bulk of the work is parallel and vectorized.
 *
 * @param values ascending
 * @param vectors orthonormal, one a row, in the order of {@code values}
 */
public record SymmetricEigen(double[] values, Matrix vectors) {
  private static final int STRIP_COLUMNS = 192;

  /** Decomposes the symmetric part of {@code matrix}, which is left unchanged. */
  public static SymmetricEigen of(Matrix matrix) {
    int size = matrix.rows();
    Tridiagonal tridiagonal = new Tridiagonal(matrix);
    Rotations rotations = Rotations.diagonalize(tridiagonal.diagonal, tridiagonal.offDiagonal);
    double[] unsorted = tridiagonal.diagonal;
    int[] order =
        IntStream.range(0, size)
            .boxed()
            .sorted(Comparator.comparingDouble(index -> unsorted[index]))
            .mapToInt(Integer::intValue)
            .toArray();
    Matrix vectors = new Matrix(size, size);
    Parallel.forRange(
        size,
        STRIP_COLUMNS,
        (from, to) -> {
          double[][] strip = new double[size][to - from];
          for (int column = from; column < to; column++) {
            strip[column][column - from] = 1;
          }
          tridiagonal.reflect(strip);
          rotations.rotate(strip);
          for (int row = 0; row < size; row++) {
            System.arraycopy(strip[order[row]], 0, vectors.data(), row * size + from, to - from);
          }
        });
    double[] values = Arrays.stream(order).mapToDouble(index -> unsorted[index]).toArray();
    return new SymmetricEigen(values, vectors);
  }
}
