package org.crosscut.spectral.dense;

import org.crosscut.base.Halt;
import org.crosscut.base.Parallel;

/** A symmetric matrix reduced to tridiagonal form by Householder reflections I - v v'. */
final class Tridiagonal {
  private static final int ENTRIES_PER_TASK = 1 << 18;

  final double[] diagonal;

  /** Entry i joins rows i and i + 1; the last is zero. */
  final double[] offDiagonal;

  /** The working matrix. Once step i is done, row i holds its reflection, right of the diagonal. */
  private final double[][] rows;

  Tridiagonal(Matrix matrix) {
    int size = matrix.rows();
    rows = new double[size][size];
    diagonal = new double[size];
    offDiagonal = new double[size];
    for (int row = 0; row < size; row++) {
      for (int column = 0; column < size; column++) {
        rows[row][column] = (matrix.get(row, column) + matrix.get(column, row)) / 2;
      }
    }
    for (int step = 0; step < size; step++) {
      diagonal[step] = rows[step][step];
      if (step + 1 < size) {
        offDiagonal[step] = makeReflection(rows[step], step + 1);
        reflectBothSides(rows[step], step + 1);
      }
    }
  }

  /** Applies every reflection, in order, to the columns of {@code strip}. */
  void reflect(double[][] strip) {
    int width = strip[0].length;
    for (int step = 0; step + 1 < rows.length; step++) {
      Halt.check();
      double[] reflection = rows[step];
      double[] along = new double[width];
      for (int row = step + 1; row < rows.length; row++) {
        Vectors.addScaledInPlace(along, reflection[row], strip[row], 0, width);
      }
      for (int row = step + 1; row < rows.length; row++) {
        Vectors.addScaledInPlace(strip[row], -reflection[row], along, 0, width);
      }
    }
  }

  /** Turns {@code row[first..]} into the v that maps it onto its first axis; returns its image. */
  private static double makeReflection(double[] row, int first) {
    double squaredLength = Vectors.dot(row, row, first, row.length);
    if (squaredLength < 1e-280) {
      // Nothing to annihilate; as a reflection, so small a v is the identity.
      return 0;
    }
    double image = -Math.copySign(Math.sqrt(squaredLength), row[first]);
    double scale = 1 / Math.sqrt(squaredLength - image * row[first]);
    row[first] -= image;
    for (int column = first; column < row.length; column++) {
      row[column] *= scale;
    }
    return image;
  }

  /** A becomes A - v w' - w v', where w = A v - (v' A v / 2) v. */
  private void reflectBothSides(double[] v, int first) {
    int size = rows.length;
    int grain = Math.max(1, ENTRIES_PER_TASK / (size - first));
    double[] w =
        Parallel.sums(
            size - first,
            grain,
            size,
            (from, to, into) -> {
              for (int row = first + from; row < first + to; row++) {
                Vectors.addScaledInPlace(into, v[row], rows[row], first, size);
              }
            });
    Vectors.addScaledInPlace(w, -Vectors.dot(v, w, first, size) / 2, v, first, size);
    Parallel.forRange(
        size - first,
        grain,
        (from, to) -> {
          for (int row = first + from; row < first + to; row++) {
            Vectors.addScaledInPlace(rows[row], -v[row], w, first, size);
            Vectors.addScaledInPlace(rows[row], -w[row], v, first, size);
          }
        });
  }
}
