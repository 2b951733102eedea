package org.crosscut.spectral.sparsify.error;

import java.util.function.IntUnaryOperator;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/** Selects the items with the largest scores, by one histogram. */
final class Largest {
  /** Leaves 64 bins an octave. */
  private static final int DROPPED_BITS = 2;

  /** Scores are told apart over 64 octaves up to this one. */
  private static final int TOP = Magnitudes.level(0x1p24f) >>> DROPPED_BITS;

  private static final int BINS = 4096;
  private static final int GRAIN = 1 << 17;

  /** An item's, which is not negative. */
  interface Score {
    float of(int item);
  }

  private Largest() {}

  /** The positive score from which on the items' costs fit the budget. */
  static float threshold(int items, Score score, IntUnaryOperator cost, long budget) {
    // One vast row must not shut out all below it.
    long mostCost = Math.max(1, budget / 16);
    double[] costOfBin =
        Parallel.sums(
            items,
            GRAIN,
            BINS,
            (from, to, into) -> {
              for (int i = from; i < to; i++) {
                int depth = TOP - (Magnitudes.level(score.of(i)) >>> DROPPED_BITS);
                into[Math.clamp(depth, 0, BINS - 1)] += Math.min(mostCost, cost.applyAsInt(i));
              }
            });
    int depth = 0;
    for (double spent = 0; depth < BINS - 2; depth++) {
      spent += costOfBin[depth + 1];
      if (spent > budget) {
        break;
      }
    }
    return Magnitudes.value((TOP - depth) << DROPPED_BITS);
  }

  /** The items from the {@link #threshold} on, ascending. */
  static int[] items(int items, Score score, IntUnaryOperator cost, long budget) {
    float least = threshold(items, score, cost, budget);
    return Indices.where(items, i -> score.of(i) >= least);
  }
}
