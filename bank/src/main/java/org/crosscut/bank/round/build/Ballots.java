package org.crosscut.bank.round.build;

import static org.crosscut.bank.round.build.Neighbourhoods.NONE;

import java.util.Arrays;
import org.crosscut.graph.Graph;

/**
 * The labels of a few voters' payees. All are read before any is counted, since simple long loops
 * overlap their cache misses. One thread uses it for one batch after another.
 */
final class Ballots {
  static final int MOST_VOTERS = 256;

  /**
   * An account with more payees counts only its heavy ones. In a dense graph everyone pays the
   * bank's busiest account, whose label would otherwise win every first tie.
   */
  private static final int MANY_PAYEES = 48;

  private static final int HEAVIEST_OVER_HEAVY = 16;

  private final Graph rows;
  private final int[] label;
  private final int[] start = new int[MOST_VOTERS + 1];
  private int[] votes = new int[0];

  /** Open addressing. An entry is a count above a label, or zero. */
  private long[] table = new long[0];

  Ballots(Graph rows, int[] label) {
    this.rows = rows;
    this.label = label;
  }

  void collect(int[] voters, int from, int to) {
    int[] rowStart = rows.start();
    int most = 0;
    for (int i = from; i < to; i++) {
      most += rowStart[voters[i] + 1] - rowStart[voters[i]];
    }
    if (votes.length < most) {
      votes = new int[most + most / 4];
    }
    int end = 0;
    for (int i = from; i < to; i++) {
      end = copyPayees(rowStart[voters[i]], rowStart[voters[i] + 1], end);
      start[i - from + 1] = end;
    }
    for (int i = 0; i < end; i++) {
      votes[i] = label[votes[i]];
    }
  }

  private int copyPayees(int from, int to, int firstVote) {
    if (to - from <= MANY_PAYEES) {
      System.arraycopy(rows.target(), from, votes, firstVote, to - from);
      return firstVote + to - from;
    }
    float heaviest = 0;
    for (int e = from; e < to; e++) {
      heaviest = Math.max(heaviest, rows.weight()[e]);
    }
    int next = firstVote;
    for (int e = from; e < to; e++) {
      votes[next] = rows.target()[e];
      next += rows.weight()[e] >= heaviest / HEAVIEST_OVER_HEAVY ? 1 : 0;
    }
    return next;
  }

  /**
   * The commonest label on one ballot of the batch, and among those the highest; {@code NONE} only
   * if there is no other. {@code likely} is tried first, and does not change the result.
   */
  int winner(int ballot, int likely) {
    int from = start[ballot];
    int to = from;
    int others = 0;
    for (int i = from; i < start[ballot + 1]; i++) {
      int vote = votes[i];
      votes[to] = vote;
      to += (NONE - vote) >>> 31;
      others += -(vote ^ likely) >>> 31;
    }
    int forLikely = start[ballot + 1] - from - others;
    return 2 * forLikely > to - from ? likely : count(from, to);
  }

  private int count(int from, int to) {
    int places = Integer.highestOneBit(to - from) << 4;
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
