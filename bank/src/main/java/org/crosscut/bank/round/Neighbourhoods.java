package org.crosscut.bank.round;

import java.util.Arrays;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;

/**
 * Finds sets of a bank's accounts that mostly pay each other, by label propagation (Raghavan,
 * Albert and Kumara, 2007). They serve compression and cache locality, never the clustering.
 *
 * <p>Each account takes the commonest label among its neighbours. Ties go to the label that began
 * at the busier account, which about halves the sweeps needed. Amounts are not used, and nothing
 * depends on how the vertices are numbered or dealt to ranks.
 */
final class Neighbourhoods {
  /** The tag, and the label, of a vertex that takes no part. */
  static final int NONE = -1;

  private static final int SWEEPS = 3;

  /** A sweep moves a quarter of the vertices at a time, so that news travels within it. */
  private static final int PHASES = 4;

  private static final int TAG_BITS_IN_LABEL = 24;
  private static final int GRAIN = 1 << 13;

  private final Graph graph;
  private final int[] tag;
  private final int[] label;
  private final int[] next;

  private Neighbourhoods(Graph graph, int[] tag) {
    this.graph = graph;
    this.tag = tag;
    this.label = new int[graph.slots()];
    Arrays.parallelSetAll(label, v -> v < graph.owned() ? firstLabel(v) : NONE);
    this.next = label.clone();
  }

  /**
   * A label for each owned vertex. Collective.
   *
   * @param tag by owned vertex: 31 random bits, or {@link #NONE}
   */
  static int[] find(Graph graph, int[] tag) {
    Neighbourhoods search = new Neighbourhoods(graph, tag);
    for (int step = 0; step < SWEEPS * PHASES; step++) {
      int phase = step % PHASES;
      graph.refresh(search.label);
      Parallel.forRange(graph.owned(), GRAIN, (from, to) -> search.vote(phase, from, to));
      System.arraycopy(search.next, 0, search.label, 0, graph.owned());
    }
    return search.label;
  }

  /** Lower for a vertex with more neighbours. Two may begin with one label, which does no harm. */
  private int firstLabel(int v) {
    int degree = graph.start()[v + 1] - graph.start()[v];
    if (tag[v] == NONE || degree == 0) {
      return NONE;
    }
    int quarterOctaves = (Float.floatToRawIntBits(degree) - Float.floatToRawIntBits(1)) >>> 21;
    return (Byte.MAX_VALUE - quarterOctaves) << TAG_BITS_IN_LABEL | tag[v] >>> 7;
  }

  private void vote(int phase, int from, int to) {
    int[] start = graph.start();
    int[] target = graph.target();
    // An open-addressed table of count << 32 | ~label, whose largest entry is the winner.
    long[] votes = new long[0];
    for (int v = from; v < to; v++) {
      if (tag[v] % PHASES != phase || label[v] == NONE) {
        continue;
      }
      int places = Integer.highestOneBit(start[v + 1] - start[v]) << 2;
      votes = votes.length < places ? new long[places] : votes;
      long best = Integer.toUnsignedLong(~label[v]);
      for (int e = start[v]; e < start[v + 1]; e++) {
        int key = ~label[target[e]];
        if (key != ~NONE) {
          int place = key & (places - 1);
          while (votes[place] != 0 && (int) votes[place] != key) {
            place = (place + 1) & (places - 1);
          }
          votes[place] = (votes[place] | Integer.toUnsignedLong(key)) + (1L << Integer.SIZE);
          best = Math.max(best, votes[place]);
        }
      }
      Arrays.fill(votes, 0, places, 0);
      next[v] = ~(int) best;
    }
  }
}
