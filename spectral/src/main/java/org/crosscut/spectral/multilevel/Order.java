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

  /** A run is a favourite of 64 rows if they have so many different neighbours in it, and more by chance. */
  private static final int FEWEST_IN_FAVOURITE = 4;

  private static final int TIMES_CHANCE = 4;

  private Order() {}

  /**
   * Of the neighbours of 64 rows, the usual share that lies in their favourite runs. Collective.
   *
   * @param length of a run
   */
  static double agreement(Graph graph, int length, long seed) {
    long[] sample = Marks.sample(graph.withLength(1, length), graph, SAMPLED_ROWS, seed);
    Neighbours.Summand count =
        (rows, sums) -> {
          for (int i = 0, end; i < rows.count(); i = end) {
            end = i + 1;
            while (end < rows.count() && rows.vertices()[end] >>> 6 == rows.vertices()[i] >>> 6) {
              end++;
            }
            add(rows.target(), rows.start()[i], rows.start()[end], length, graph.slots(), sums);
          }
        };
    double[] sums = Collectives.sum(graph.team(), Neighbours.sums(graph, sample, 2, count));
    return sums[0] / Math.max(1, sums[1]);
  }

  /** Slots are in the order of the rows. */
  private static void add(int[] slots, int from, int to, int length, int all, double[] sums) {
    int[] run = Arrays.stream(slots, from, to).distinct().map(u -> u / length).sorted().toArray();
    long fewest = FEWEST_IN_FAVOURITE + (long) TIMES_CHANCE * run.length * length / all;
    for (int i = 0, end; i < run.length; i = end) {
      end = i + 1;
      while (end < run.length && run[end] == run[i]) end++;
      sums[0] += end - i >= fewest ? end - i : 0;
    }
    sums[1] += run.length;
  }
}
