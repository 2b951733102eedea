package org.crosscut.spectral.multilevel;

import java.util.function.IntUnaryOperator;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;

/**
 * How much an edge says of its ends' labels, for {@link Halving} and {@link Settling}: the root of
 * its vote, on the scale at which noise neither grows nor fades as it is passed from neighbour to
 * neighbour. That is the spin-glass threshold, at which Zhang and Moore (2014) look for significant
 * communities. Any pattern that still grows there is in the graph, and not made by the search.
 */
final class Couplings {
  /** No edge is certain. */
  private static final float MOST = 0.9f;

  /** Wide sums take an array for each chunk. */
  static final int GRAIN = 1 << 14;

  private Couplings() {}

  /**
   * The graph with couplings inside each set, on that set's own scale, and zeros elsewhere.
   * Collective.
   *
   * @param set by slot, below {@code sets}, or negative to take no part
   * @param strength as a multiple of the threshold's
   */
  static Graph of(Graph votes, IntUnaryOperator set, int sets, double strength) {
    int[] start = votes.start();
    int[] target = votes.target();
    float[] vote = votes.weight();
    float[] coupling = new float[votes.entries()];
    Parallel.RangeSums branch =
        (from, to, sums) -> {
          for (int v = from; v < to; v++) {
            int own = set.applyAsInt(v);
            if (own >= 0) {
              double sum = 0;
              double squares = 0;
              for (int e = start[v]; e < start[v + 1]; e++) {
                float inside = set.applyAsInt(target[e]) == own ? vote[e] : 0;
                coupling[e] = (float) Math.sqrt(inside);
                sum += inside;
                squares += (double) inside * inside;
              }
              // What arrives at a vertex, and what goes on along its other edges.
              sums[2 * own] += sum;
              sums[2 * own + 1] += sum * sum - squares;
            }
          }
        };
    double[] sums =
        Collectives.sum(votes.team(), Parallel.sums(votes.owned(), GRAIN, 2 * sets, branch));
    Parallel.forRange(
        votes.owned(),
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            int own = set.applyAsInt(v);
            boolean branches = own >= 0 && sums[2 * own + 1] > 0;
            double scale = branches ? strength * Math.sqrt(sums[2 * own] / sums[2 * own + 1]) : 0;
            for (int e = start[v]; e < start[v + 1]; e++) {
              coupling[e] = Math.min(MOST, (float) (coupling[e] * scale));
            }
          }
        });
    return votes.withWeights(coupling);
  }

  /** Within 3% of tanh, the belief that a sum of couplings gives, and the same on every machine. */
  static float belief(float field) {
    float x = Math.clamp(field, -3, 3);
    return x * (27 + x * x) / (27 + 9 * x * x);
  }
}
