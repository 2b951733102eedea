package org.crosscut.spectral.dense;

import org.crosscut.base.Parallel;

/** Arithmetic on long vectors of equal length, on all cores. */
public final class Vectors {
  private static final int ENTRIES_PER_TASK = 1 << 17;

  private Vectors() {}

  public static double dot(double[] left, double[] right) {
    return Parallel.sum(left.length, ENTRIES_PER_TASK, (from, to) -> dot(left, right, from, to));
  }

  public static void addScaledInPlace(double[] into, double factor, double[] source) {
    Parallel.forRange(
        into.length,
        ENTRIES_PER_TASK,
        (from, to) -> addScaledInPlace(into, factor, source, from, to));
  }

  static double dot(double[] left, double[] right, int from, int to) {
    double sum = 0;
    for (int at = from; at < to; at++) {
      sum += left[at] * right[at];
    }
    return sum;
  }

  static void addScaledInPlace(double[] into, double factor, double[] source, int from, int to) {
    for (int at = from; at < to; at++) {
      into[at] += factor * source[at];
    }
  }
}
