package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import org.crosscut.graph.Graph;
import org.jspecify.annotations.Nullable;

/**
 * One thread's means to find the region with most votes, times its appeal, among each of some
 * vertices' neighbours. Equal amounts tie often; a hash of the vertex keeps ties from always going
 * to the same regions.
 */
final class Plurality {
  /** Added to a label, this makes an index of {@link Regions#FREE} and {@link Regions#OUT} too. */
  static final int OFFSET = -Regions.FREE;

  /** False in a JVM that was started without the Vector API. */
  static final boolean HAS_VECTORS =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent();

  /** Hears each voter's result, in no particular order. */
  interface Verdicts {
    /** {@code won} of {@code all} votes went to the winner. If none did, it means nothing. */
    void accept(int voter, int winner, float won, float all);
  }

  private final Graph graph;
  private final int[] label;
  private final float[] appeal;
  private final @Nullable Panel panel;

  /** A region's votes as a float, above the stamp of the voter who cast them: never cleared. */
  private final long[] votes;

  /** By length of row; the last is for all that are too long for the panel. */
  private final int[] next;

  private int[] sorted = new int[0];
  private int stamp;
  int sink;

  /**
   * @param label by slot
   * @param appeal by label plus {@link #OFFSET}
   */
  Plurality(Graph graph, int[] label, float[] appeal, boolean withVectors) {
    this.graph = graph;
    this.label = label;
    this.appeal = appeal;
    this.panel = withVectors ? new Panel() : null;
    this.votes = new long[appeal.length];
    this.next = new int[withVectors ? Panel.LONGEST_ROW + 2 : 1];
  }

  /** Counts for the first {@code count} of the voters. */
  void count(int[] voters, int count, int salt, Verdicts verdicts) {
    int shortRows = sortByLength(voters, count);
    for (int from = 0; panel != null && from < shortRows; from += Panel.LANES) {
      ofPanel(panel, from, Math.min(from + Panel.LANES, shortRows), salt, verdicts);
    }
    for (int i = shortRows; i < count; i++) {
      ofRow(sorted[i], saltOf(sorted[i], salt), verdicts);
    }
  }

  /** Rows of one length in a row make every loop predictable. Returns how many suit the panel. */
  private int sortByLength(int[] voters, int count) {
    int last = next.length - 1;
    sorted = sorted.length < count ? new int[voters.length] : sorted;
    Arrays.fill(next, 0);
    int touched = 0;
    for (int i = 0; i < count; i++) {
      next[Math.min(length(voters[i]), last)]++;
    }
    if (TOUCH) {
      int[] start = graph.start(); int[] target = graph.target(); float[] weight = graph.weight();
      for (int i = 0; i < count; i++) { int e = Math.max(0, start[voters[i] + 1] - 1); touched += target[e] + Float.floatToRawIntBits(weight[e]); }
      sink = touched;
    }
    for (int length = 0, place = 0; length <= last; length++) {
      place += next[length];
      next[length] = place - next[length];
    }
    int shortRows = next[last];
    for (int i = 0; i < count; i++) {
      sorted[next[Math.min(length(voters[i]), last)]++] = voters[i];
    }
    return shortRows;
  }
  static final boolean TOUCH = Boolean.getBoolean("touch");

  private int length(int v) {
    return graph.start()[v + 1] - graph.start()[v];
  }

  private static int saltOf(int v, int salt) {
    return Integer.reverseBytes((v + salt) * 0x9e3779b9);
  }

  private void ofPanel(Panel lanes, int from, int to, int salt, Verdicts verdicts) {
    int width = length(sorted[to - 1]);
    for (int lane = 0; lane < Panel.LANES; lane++) {
      int v = sorted[Math.min(from + lane, to - 1)];
      lanes.seat(lane, graph, v, saltOf(v, salt), width);
    }
    lanes.lookUp(width, label);
    lanes.weigh(width, appeal);
lanes.count(width);
    for (int i = from; i < to; i++) {
      int lane = i - from;
      verdicts.accept(sorted[i], lanes.winner(lane) - OFFSET, lanes.won(lane), lanes.all(lane));
    }
  }

  private void ofRow(int v, int salt, Verdicts verdicts) {
    if (++stamp == 0) {
      Arrays.fill(votes, 0);
    }
    int[] target = graph.target();
    float[] weight = graph.weight();
    int unsigned = salt ^ Integer.MIN_VALUE;
    float all = 0;
    long best = 0;
    for (int e = graph.start()[v], end = graph.start()[v + 1]; e < end; e++) {
      int region = OFFSET + label[target[e]];
      float sum = votesFor(region) + weight[e];
      votes[region] = above(sum, stamp);
      all += weight[e];
      long behind = above(sum * appeal[region], region ^ unsigned) - best;
      best += behind & ~(behind >> 63);
    }
    int winner = (int) best ^ unsigned;
    verdicts.accept(v, winner - OFFSET, best >>> Integer.SIZE == 0 ? 0 : votesFor(winner), all);
  }

  /** Zero if they are another voter's, without a branch that would be a guess. */
  private float votesFor(int region) {
    int stale = (int) votes[region] ^ stamp;
    return Float.intBitsToFloat((int) (votes[region] >>> 32) & ~((stale | -stale) >> 31));
  }

  private static long above(float value, int low) {
    return (long) Float.floatToRawIntBits(value) << 32 | Integer.toUnsignedLong(low);
  }
}
