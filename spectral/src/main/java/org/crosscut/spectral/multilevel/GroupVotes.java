package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;

/**
 * Gives an edge between groups the votes of the pairs that it sums.
 *
 * <p>The root of a sum is far less than the sum of the roots. Most sums lie inside communities, so
 * those would look loose, and would gain by swallowing a ring, whose accounts are alone.
 */
final class GroupVotes {
  /** One pair's vote, as a share of the mean: most edges of a sample stand for several. */
  private static final double PAIR_SHARE = 0.5;

  private static final int GRAIN = 1 << 12;

  private GroupVotes() {}

  /**
   * Counts a large vote as that of many usual pairs, but no more than its ends can have. Changes
   * nothing without groups. Collective.
   *
   * @param vote by entry
   * @param accounts by owned vertex
   */
  static void raiseInPlace(Graph graph, float[] vote, int[] accounts) {
    if (Collectives.sum(graph.team(), Indices.sum(accounts)) == graph.partition().total()) {
      return;
    }
    int[] size = Arrays.copyOf(accounts, graph.slots());
    graph.refresh(size);
    double own = IntStream.range(0, graph.entries()).mapToDouble(e -> vote[e]).sum();
    double[] sums = Collectives.sum(graph.team(), new double[] {own, graph.entries()});
    double usual = PAIR_SHARE * sums[0] / sums[1];
    Parallel.forRange(
        graph.owned(),
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
              double mostPairs = (double) size[v] * size[graph.target()[e]];
              vote[e] *= (float) Math.clamp(vote[e] / usual, 1, Math.sqrt(mostPairs));
            }
          }
        });
  }
}
