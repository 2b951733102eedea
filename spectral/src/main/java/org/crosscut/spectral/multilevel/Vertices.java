package org.crosscut.spectral.multilevel;

import java.util.function.IntUnaryOperator;
import org.crosscut.base.Parallel;

/** Parallel loops that make one array from a function of each index. */
final class Vertices {
  private static final int GRAIN = 1 << 15;

  private Vertices() {}

  static int[] map(int n, IntUnaryOperator function) {
    int[] values = new int[n];
    Parallel.forRange(
        n,
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            values[v] = function.applyAsInt(v);
          }
        });
    return values;
  }

  /** The new label for each old one, and -1 for a negative one. */
  static int[] relabel(int[] label, int[] newOfOld) {
    return map(label.length, v -> label[v] < 0 ? -1 : newOfOld[label[v]]);
  }
}
