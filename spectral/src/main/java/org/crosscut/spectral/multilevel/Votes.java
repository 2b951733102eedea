package org.crosscut.spectral.multilevel;

import org.crosscut.base.Parallel;
import org.crosscut.graph.Graph;

/**
 * Edge weights that count counterparties more than amounts, for finding communities.
 *
 * <p>The bottom eigenvectors would sit on the two ends of one-off large payments. So an edge is
 * first damped: cut down to a share of all the other weight at its lighter end, but by no more than
 * a fixed factor, so that where amounts span many orders of magnitude their order still decides.
 * Its vote is the square root of that.
 */
final class Votes {
  private static final float SHARE_OF_THE_REST = 0.25f;
  private static final float MOST_DAMPING = 32;
  private static final float MUTED_SHARE = 0.25f;
  private static final int GRAIN = 1 << 12;

  private Votes() {}

  /** The owned vertices' degrees as floats by slot, halo included. Collective. */
  static float[] sharedDegrees(Graph graph, double[] degree) {
    float[] shared = new float[graph.slots()];
    Parallel.forRange(
        graph.owned(),
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            shared[v] = (float) degree[v];
          }
        });
    graph.refresh(shared, 1);
    return shared;
  }

  /** The graph with votes for weights, given the degrees by slot. */
  static Graph of(Graph graph, float[] degree) {
    int[] start = graph.start();
    int[] target = graph.target();
    float[] weight = graph.weight();
    float[] vote = new float[graph.entries()];
    Parallel.forRange(
        graph.owned(),
        GRAIN >> 4,
        (from, to) -> {
          // A flat loop first, for the reason given in Neighbours.
          for (int e = start[from]; e < start[to]; e++) {
            vote[e] = degree[target[e]];
          }
          for (int v = from; v < to; v++) {
            for (int e = start[v]; e < start[v + 1]; e++) {
              vote[e] = Math.min(degree[v], vote[e]);
            }
          }
          for (int e = start[from]; e < start[to]; e++) {
            float limit =
                Math.max(SHARE_OF_THE_REST * (vote[e] - weight[e]), weight[e] / MOST_DAMPING);
            vote[e] = (float) Math.sqrt(Math.min(weight[e], limit));
          }
        });
    return graph.withWeights(vote);
  }

  /** The same votes, but weaker between different labels, which are by slot. */
  static Graph muted(Graph votes, int[] label) {
    int[] start = votes.start();
    int[] target = votes.target();
    float[] muted = new float[votes.entries()];
    Parallel.forRange(
        votes.owned(),
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            for (int e = start[v]; e < start[v + 1]; e++) {
              muted[e] = votes.weight()[e] * (label[v] == label[target[e]] ? 1 : MUTED_SHARE);
            }
          }
        });
    return votes.withWeights(muted);
  }
}
