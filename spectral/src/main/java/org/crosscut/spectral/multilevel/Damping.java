package org.crosscut.spectral.multilevel;

import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;

/**
 * Damps one-off large payments, on whose two ends the bottom eigenvectors would otherwise sit.
 *
 * <p>An edge is cut down to a share of all the other weight at its lighter end, but by no more than
 * a fixed factor. So where amounts span many orders of magnitude their order still decides.
 */
final class Damping {
  private static final double SHARE_OF_THE_REST = 0.25;
  private static final double MOST_DAMPING = 32;
  private static final int GRAIN = 1 << 12;

  private Damping() {}

  /** The graph with damped weights, given the degrees by slot, halo included. */
  static Graph of(Graph graph, double[] degree) {
    int[] start = graph.start();
    int[] target = graph.target();
    float[] weight = graph.weight();
    float[] damped = new float[graph.entries()];
    Parallel.forRange(
        graph.owned(),
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            for (int e = start[v]; e < start[v + 1]; e++) {
              double rest = Math.min(degree[v], degree[target[e]]) - weight[e];
              double limit = Math.max(SHARE_OF_THE_REST * rest, weight[e] / MOST_DAMPING);
              damped[e] = (float) Math.min(weight[e], limit);
            }
          }
        });
    return graph.withWeights(damped);
  }
}
