package org.crosscut.spectral.dense;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.crosscut.base.Halt;

/** The plane rotations by which the implicit QL iteration diagonalizes a tridiagonal matrix. */
final class Rotations {
  /** Wilkinson's shift converges cubically, so only a NaN gets this far. */
  private static final int MAX_SWEEPS_PER_VALUE = 100;

  private static final int ROTATIONS_A_CHECK = 1 << 16;

  private final IntArrayList upperRow = new IntArrayList();
  private final DoubleArrayList cosines = new DoubleArrayList();
  private final DoubleArrayList sines = new DoubleArrayList();

  private Rotations() {}

  /** Leaves the eigenvalues in {@code diagonal}, unsorted, and overwrites {@code offDiagonal}. */
  static Rotations diagonalize(double[] diagonal, double[] offDiagonal) {
    int size = diagonal.length;
    double negligible = 0;
    for (int row = 0; row < size; row++) {
      double magnitude = Math.abs(diagonal[row]) + Math.abs(offDiagonal[row]);
      negligible = Math.max(negligible, magnitude * 0x1p-53);
    }
    Rotations rotations = new Rotations();
    for (int first = 0; first < size; first++) {
      for (int sweeps = 0; ; sweeps++) {
        int last = first;
        while (last + 1 < size && !(Math.abs(offDiagonal[last]) <= negligible)) {
          last++;
        }
        if (last == first) {
          break;
        }
        if (sweeps == MAX_SWEEPS_PER_VALUE) {
          throw new ArithmeticException("the QL iteration does not converge; is an entry NaN?");
        }
        rotations.sweep(diagonal, offDiagonal, first, last);
      }
    }
    return rotations;
  }

  /** Applies every rotation, in order, to the columns of {@code strip}. */
  void rotate(double[][] strip) {
    for (int index = 0; index < upperRow.size(); index++) {
      if (index % ROTATIONS_A_CHECK == 0) Halt.check();
      int row = upperRow.getInt(index);
      rotate(strip[row], strip[row + 1], cosines.getDouble(index), sines.getDouble(index));
    }
  }

  private static void rotate(double[] upper, double[] lower, double cosine, double sine) {
    for (int column = 0; column < upper.length; column++) {
      double above = upper[column];
      double below = lower[column];
      upper[column] = cosine * above - sine * below;
      lower[column] = sine * above + cosine * below;
    }
  }

  /** Chases the bulge made by Wilkinson's shift from row {@code last} up to row {@code first}. */
  private void sweep(double[] diagonal, double[] offDiagonal, int first, int last) {
    double spread = (diagonal[first + 1] - diagonal[first]) / (2 * offDiagonal[first]);
    double root = Math.copySign(Math.sqrt(spread * spread + 1), spread);
    double pivot = diagonal[last] - diagonal[first] + offDiagonal[first] / (spread + root);
    double sine = 1;
    double cosine = 1;
    double moved = 0;
    for (int row = last - 1; row >= first; row--) {
      double bulge = sine * offDiagonal[row];
      double coupling = cosine * offDiagonal[row];
      double length = Math.sqrt(bulge * bulge + pivot * pivot);
      offDiagonal[row + 1] = length;
      if (length == 0) {
        // The bulge underflowed, which has split the matrix here.
        diagonal[row + 1] -= moved;
        offDiagonal[last] = 0;
        return;
      }
      sine = bulge / length;
      cosine = pivot / length;
      double below = diagonal[row + 1] - moved;
      double mixed = (diagonal[row] - below) * sine + 2 * cosine * coupling;
      moved = sine * mixed;
      diagonal[row + 1] = below + moved;
      pivot = cosine * mixed - coupling;
      upperRow.add(row);
      cosines.add(cosine);
      sines.add(sine);
    }
    diagonal[first] -= moved;
    offDiagonal[first] = pivot;
    offDiagonal[last] = 0;
  }
}
