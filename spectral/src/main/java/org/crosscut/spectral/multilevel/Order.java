package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Neighbours;

/**
 * Whether rows that stand together are of one community. If its members are at many banks, no tile
 * holds it, but each bank still has a block of it, whose neighbours lie in the other banks' blocks.
 */
final class Order {
  private static final double SAMPLED_ROWS = 1 << 15;

  /**
   * A run is a favourite of 64 rows if they have so many different neighbours in it, and more by
   * chance.
   */
  private static final int FEWEST_IN_FAVOURITE = 4;

  private static final int TIMES_CHANCE = 4;

  /** Shorter runs have too few links to be merged well. */
  private static final int SHORTEST_RUN = 256;

  /**
   * Neighbours within so many mean clusters have been judged by the tiles, and count for nothing.
   */
  private static final double NEAR_CLUSTERS = 8;

  private static final double AGREEING_SHARE = 0.15;

  private Order() {}

  /** For runs of this length. Collective. */
  static boolean agrees(Graph graph, int length, int k, long seed) {
    double near = NEAR_CLUSTERS * graph.partition().total() / k;
    return length >= SHORTEST_RUN && agreement(graph, length, near, seed) > AGREEING_SHARE;
  }

  /** Of the neighbours of 64 rows, the usual share in their favourite runs that are not near. */
  static double agreement(Graph graph, int length, double near, long seed) {
    long[] sample = Marks.sample(graph.withLength(1, length), graph, SAMPLED_ROWS, seed);
    Neighbours.Summand count =
        (rows, sums) -> {
          int[] vertex = rows.vertices();
          for (int i = 0, end; i < rows.count(); i = end) {
            end = i + 1;
            while (end < rows.count() && vertex[end] >>> 6 == vertex[i] >>> 6) end++;
            int own = vertex[i];
            int[] slots =
                Arrays.stream(rows.target(), rows.start()[i], rows.start()[end])
                    .distinct()
                    .toArray();
            // Slots are in the order of the rows.
            int[] runs =
                Arrays.stream(slots)
                    .filter(u -> u >= graph.owned() || Math.abs(u - own) > near)
                    .map(u -> u / length)
                    .sorted()
                    .toArray();
            long byChance = (long) TIMES_CHANCE * runs.length * length / graph.slots();
            sums[0] += inFavourites(runs, FEWEST_IN_FAVOURITE + byChance);
            sums[1] += slots.length;
          }
        };
    double[] sums = Collectives.sum(graph.team(), Neighbours.sums(graph, sample, 2, count));
    return sums[0] / Math.max(1, sums[1]);
  }

  private static int inFavourites(int[] runs, long fewest) {
    int sum = 0;
    for (int i = 0, end; i < runs.length; i = end) {
      end = i + 1;
      while (end < runs.length && runs[end] == runs[i]) end++;
      sum += end - i >= fewest ? end - i : 0;
    }
    return sum;
  }
}
