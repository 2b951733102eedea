package org.crosscut.spectral.sparsify.error;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.pairs.Tiles;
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
    return threshold(costOfBin(0, items, score, cost, budget), budget);
  }

  /** The same among a share's own accounts, of which each rank scores its own. Collective. */
  static float threshold(Tiles tiles, Score score, IntUnaryOperator cost, long budget) {
    double[] costOfBin = new double[BINS];
    for (int district = 0; district < tiles.districts(); district++) {
      if (!tiles.hasDistrict(district)) continue;
      double[] some =
          costOfBin(
              tiles.firstAccount(district), tiles.firstAccount(district + 1), score, cost, budget);
      Arrays.setAll(costOfBin, bin -> costOfBin[bin] + some[bin]);
    }
    // Whole numbers add up alike in any order.
    return threshold(Collectives.sum(tiles.team(), costOfBin), budget);
  }

  private static double[] costOfBin(
      int first, int end, Score score, IntUnaryOperator cost, long budget) {
    // One vast row must not shut out all below it.
    long mostCost = Math.max(1, budget / 16);
    return Parallel.sums(
        end - first,
        GRAIN,
        BINS,
        (from, to, into) -> {
          for (int i = first + from; i < first + to; i++) {
            int depth = TOP - (Magnitudes.level(score.of(i)) >>> DROPPED_BITS);
            into[Math.clamp(depth, 0, BINS - 1)] += Math.min(mostCost, cost.applyAsInt(i));
          }
        });
  }

  private static float threshold(double[] costOfBin, long budget) {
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
