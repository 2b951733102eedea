package org.crosscut.bank.round.build;

import static org.crosscut.bank.round.build.Neighbourhoods.NONE;

import java.util.Arrays;

/** The labels of a batch of voters' payees. */
final class Ballots {
  /**
   * An account with more payees counts only its heavy ones. In a dense graph everyone pays the
   * bank's busiest account, whose label would otherwise win every first tie.
   */
  private static final int MANY_PAYEES = 48;

  private static final int HEAVIEST_OVER_HEAVY = 16;

  private final int[] start;
  private final int[] end;
  private final int[] votes;
  private final float[] weight;

  /** Open addressing. An entry is a count above a label, or zero. */
  private long[] table = new long[0];

  /** Uses the rows up. */
  Ballots(RowBatch rows, int[] label) {
    this.start = rows.start;
    this.votes = rows.target;
    this.weight = rows.weight;
    this.end = Arrays.copyOfRange(start, 1, rows.rows + 1);
    for (int row = 0; row < end.length; row++) {
      if (end[row] - start[row] > MANY_PAYEES) end[row] = keepHeavy(start[row], end[row]);
    }
    rows.lookUpInPlace(label);
  }

  /**
   * The commonest label in a row, and among those the highest; {@code NONE} only if there is no
   * other. {@code likely} is tried first, and does not change the result.
   */
  int winner(int row, int likely) {
    int from = start[row];
    int end = this.end[row];
    int to = from;
    int others = 0;
    for (int i = from; i < end; i++) {
      int vote = votes[i];
      votes[to] = vote;
      to += (NONE - vote) >>> 31;
      others += -(vote ^ likely) >>> 31;
    }
    int forLikely = likely == NONE ? 0 : end - from - others;
    return 2 * forLikely > to - from ? likely : count(from, to);
  }

  private int keepHeavy(int from, int to) {
    float heaviest = 0;
    for (int i = from; i < to; i++) {
      heaviest = Math.max(heaviest, weight[i]);
    }
    int next = from;
    for (int i = from; i < to; i++) {
      votes[next] = votes[i];
      next += weight[i] >= heaviest / HEAVIEST_OVER_HEAVY ? 1 : 0;
    }
    // Looking these up misses no cache.
    Arrays.fill(votes, next, to, 0);
    return next;
  }

  private int count(int from, int to) {
    // A sparse table is quick for a few votes, but an account may have millions of payees.
    int places = Integer.highestOneBit(to - from) << (to - from > MANY_PAYEES ? 2 : 4);
    if (table.length < places) {
      table = new long[places];
    }
    long best = 0;
    for (int i = from; i < to; i++) {
      int key = votes[i];
      int place = key & (places - 1);
      while (Math.min((int) table[place], (int) table[place] ^ key) != 0) {
        place = (place + 1) & (places - 1);
      }
      table[place] = (table[place] | key) + (1L << Integer.SIZE);
      best = Math.max(best, table[place]);
    }
    Arrays.fill(table, 0, places, 0);
    return (int) best;
  }
}
