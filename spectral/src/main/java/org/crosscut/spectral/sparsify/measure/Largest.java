package org.crosscut.spectral.sparsify.measure;

import java.util.function.IntUnaryOperator;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/** Selects the vertices with the largest values over a whole team, by one histogram. */
final class Largest {
  /** Leaves 64 bins an octave. */
  private static final int DROPPED_BITS = 2;

  /** Values are told apart over 64 octaves up to this one. */
  private static final int TOP = Magnitudes.level(0x1p24f) >>> DROPPED_BITS;

  private static final int BINS = 4096;
  private static final int GRAIN = 1 << 16;

  private Largest() {}

  /**
   * For each list of values of the same vertices, the least value whose vertices and those above it
   * fit its budget. Collective.
   */
  static float[] thresholds(Team team, float[][] values, IntUnaryOperator cost, long... budget) {
    Parallel.RangeSums histogram =
        (from, to, into) -> {
          for (int v = from; v < to; v++) {
            int costOfVertex = cost.applyAsInt(v);
            for (int list = 0; list < values.length; list++) {
              int depth = TOP - (Magnitudes.level(values[list][v]) >>> DROPPED_BITS);
              into[list * BINS + Math.clamp(depth, 0, BINS - 1)] += costOfVertex;
            }
          }
        };
    double[] costOfBin =
        Collectives.sum(
            team, Parallel.sums(values[0].length, GRAIN, values.length * BINS, histogram));
    float[] least = new float[values.length];
    for (int list = 0; list < values.length; list++) {
      int depth = 0;
      for (double spent = 0; depth < BINS - 2; depth++) {
        spent += costOfBin[list * BINS + depth + 1];
        if (spent > budget[list]) {
          break;
        }
      }
      least[list] = Magnitudes.value((TOP - depth) << DROPPED_BITS);
    }
    return least;
  }
}
