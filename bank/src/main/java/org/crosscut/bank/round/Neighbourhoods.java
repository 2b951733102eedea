package org.crosscut.bank.round;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;

/**
 * Finds sets of a bank's accounts that mostly pay each other, by label propagation (Raghavan,
 * Albert and Kumara, 2007). They serve compression and cache locality, never the clustering.
 *
 * <p>Each account takes the commonest label among its payees. Ties go to the label that began at
 * the busier account, which saves sweeps. An account that pays nobody in the bank, and every ghost,
 * then joins one of its payers. Nothing depends on how the accounts are numbered or dealt to ranks.
 */
final class Neighbourhoods {
  /** The label of an account that has none yet. */
  static final int NONE = Integer.MAX_VALUE;

  private static final int SWEEPS = 3;

  /** A sweep moves a quarter of the accounts at a time, so that news travels within it. */
  private static final int PHASES = 4;

  /**
   * An account with more payees counts only its heavy ones. In a dense graph everyone pays the
   * bank's busiest account, whose label would otherwise win every first tie.
   */
  private static final int MANY_PAYEES = 48;

  private static final int TAG_BITS_IN_LABEL = 24;
  private static final int GRAIN = 1 << 14;

  private final Graph rows;
  private final int[] tag;
  private final int[] label;
  private final int[] next;
  private final boolean[] voted;

  private Neighbourhoods(Graph rows, int[] tag, int[] degree) {
    this.rows = rows;
    this.tag = tag;
    this.label = new int[rows.slots()];
    Arrays.parallelSetAll(label, v -> v < rows.owned() ? firstLabel(tag[v], degree[v]) : NONE);
    rows.refresh(label);
    this.next = label.clone();
    this.voted = new boolean[rows.owned()];
  }

  /**
   * A label for each owned slot. Collective.
   *
   * @param tag by slot: 31 random bits, or -1 for an account of another bank
   */
  static int[] find(PayerRows payers, int[] tag, int[] degree) {
    Graph rows = payers.rows();
    Neighbourhoods search = new Neighbourhoods(rows, tag, degree);
    for (int step = 0; step < SWEEPS * PHASES; step++) {
      int phase = step % PHASES;
      Parallel.forRange(rows.owned(), GRAIN, (from, to) -> search.vote(phase, from, to));
      search.adoptVotes();
    }
    search.joinPayers();
    return search.label;
  }

  /** Lower for a busier account. Two may begin with one label, which does no harm. */
  private static int firstLabel(int tag, int degree) {
    if (tag < 0 || degree == 0) {
      return NONE;
    }
    int quarterOctaves = (Float.floatToRawIntBits(degree) - Float.floatToRawIntBits(1)) >>> 21;
    return (Byte.MAX_VALUE - 1 - quarterOctaves) << TAG_BITS_IN_LABEL | tag >>> 7;
  }

  private void vote(int phase, int from, int to) {
    int[] start = rows.start();
    Ballot ballot = new Ballot();
    for (int v = from; v < to; v++) {
      if (tag[v] % PHASES == phase && start[v + 1] > start[v]) {
        int winner = ballot.winner(label, rows, start[v], start[v + 1]);
        voted[v] = winner != NONE;
        next[v] = voted[v] ? winner : label[v];
      }
    }
  }

  private void adoptVotes() {
    rows.refreshChanged(
        next, IntStream.range(0, rows.owned()).filter(v -> next[v] != label[v])::forEach);
    System.arraycopy(next, 0, label, 0, label.length);
  }

  private void joinPayers() {
    int[] start = rows.start();
    int[] target = rows.target();
    int[] lowest = new int[rows.slots()];
    Arrays.fill(lowest, NONE);
    for (int v = 0; v < rows.owned(); v++) {
      for (int e = start[v]; e < start[v + 1]; e++) {
        lowest[target[e]] = Math.min(lowest[target[e]], label[v]);
      }
    }
    rows.combineHaloIntoOwners(lowest, Math::min);
    for (int v = 0; v < rows.owned(); v++) {
      label[v] = voted[v] || lowest[v] == NONE ? label[v] : lowest[v];
    }
  }

  /**
   * Counts one account's votes, in an open-addressed table of {@code count << 32 | NONE - label}.
   */
  private static final class Ballot {
    private int[] keys = new int[0];
    private long[] table = new long[0];

    /** The commonest label, and among those the lowest; {@link #NONE} only if there is no other. */
    int winner(int[] label, Graph rows, int from, int to) {
      int places = Integer.highestOneBit(to - from) << 3;
      if (table.length < places) {
        table = new long[places];
        keys = new int[places / 4];
      }
      // Read first and count afterwards: a simple loop overlaps its cache misses.
      int votes = 0;
      float least = to - from > MANY_PAYEES ? heaviest(rows.weight(), from, to) / 16 : 0;
      for (int e = from; e < to; e++) {
        if (least == 0 || rows.weight()[e] >= least) {
          keys[votes] = NONE - label[rows.target()[e]];
          votes += -keys[votes] >>> 31;
        }
      }
      long best = 0;
      for (int i = 0; i < votes; i++) {
        int key = keys[i];
        int place = key & (places - 1);
        while (Math.min((int) table[place], (int) table[place] ^ key) != 0) {
          place = (place + 1) & (places - 1);
        }
        table[place] = (table[place] | key) + (1L << Integer.SIZE);
        best = Math.max(best, table[place]);
      }
      Arrays.fill(table, 0, places, 0);
      return NONE - (int) best;
    }

    private static float heaviest(float[] weight, int from, int to) {
      float most = 0;
      for (int e = from; e < to; e++) {
        most = Math.max(most, weight[e]);
      }
      return most;
    }
  }
}
