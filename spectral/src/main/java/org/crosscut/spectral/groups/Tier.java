package org.crosscut.spectral.groups;

import java.util.Arrays;
import org.crosscut.base.Halt;

/** A graph whose nodes are sets of accounts, and the moves that raise its grain. */
final class Tier {
  private static final double REACH = 1 << 15;
  private static final int MOST_SWEEPS = 6;

  /** A sweep that moves this share of the nodes is the last. */
  private static final double FEW_MOVES = 0.02;

  /** The standard errors by which the tie of two sets is discounted. One edge has a whole one. */
  private static final float DOUBT = 0.7f;

  /** Smaller shares count by their size, and larger ones by its logarithm. */
  private static final double KNEE = 0.03;

  /** Less is rounding. */
  private static final float LEAST_GAIN = 1e-4f;

  /** With a weaker tie, a lone account or pair is left without a group. */
  private static final float LEAST_TIE = 0.05f;

  private final int[] start;
  private final int[] target;
  private final float[] share;

  /** By entry, the root of its edges' squares. It is {@link #share} itself between accounts. */
  private final float[] error;

  // By node: its accounts, and the shares inside it.
  private final int[] size;
  private final float[] inside;

  /** By a group's accounts, up to the most that it may have. */
  private final float[] bits;

  // By group, the present node's shares with it. They are zero between nodes.
  private final float[] tie;
  private final int[] tied;

  private Tier(
      int[] start,
      int[] target,
      float[] share,
      float[] error,
      int[] size,
      float[] inside,
      float[] bits) {
    this.start = start;
    this.target = target;
    this.share = share;
    this.error = error;
    this.size = size;
    this.inside = inside;
    this.bits = bits;
    this.tie = new float[size.length];
    this.tied = new int[size.length + 1];
  }

  static Tier ofAccounts(int[] start, int[] target, float[] share, int most) {
    int[] size = new int[start.length - 1];
    Arrays.fill(size, 1);
    float[] bits = new float[most + 1];
    for (int s = 1; s <= most; s++)
      bits[s] = (float) (StrictMath.log(REACH / s) / StrictMath.log(2));
    for (int e = 0; e < start[size.length]; e++)
      share[e] = (float) (0.1 * StrictMath.log1p(share[e] / KNEE));
    return new Tier(start, target, share, share, size, new float[size.length], bits);
  }

  int nodes() {
    return size.length;
  }

  private float doubt() {
    return error == share ? 0 : DOUBT;
  }

  /** Adds a node's shares to {@link #tie}, and returns how many groups are now {@link #tied}. */
  private int addTies(int v, int[] label, int count, float doubt) {
    for (int e = start[v]; e < start[v + 1]; e++) {
      int group = label[target[e]];
      tied[count] = group;
      count += tie[group] == 0 ? 1 : 0;
      tie[group] += share[e] - doubt * error[e];
    }
    return count;
  }

  /** Moves each node to its best group, and again whenever a neighbour has moved elsewhere. */
  void move(int[] label) {
    int[] accounts = new int[nodes()];
    float[] kept = new float[nodes()];
    float doubt = doubt();
    for (int v = 0; v < nodes(); v++) {
      float sum = 0;
      for (int e = start[v]; e < start[v + 1]; e++)
        sum += label[target[e]] == label[v] ? share[e] - doubt * error[e] : 0;
      accounts[label[v]] += size[v];
      kept[label[v]] += inside[v] + sum / 2;
    }
    boolean[] rests = new boolean[nodes()];
    for (int sweep = 0, moved = nodes();
        sweep < MOST_SWEEPS && moved > FEW_MOVES * nodes();
        sweep++) {
      Halt.check();
      moved = 0;
      for (int v = 0; v < nodes(); v++) {
        if (rests[v]) continue;
        rests[v] = true;
        if (!moveNode(v, label, accounts, kept)) continue;
        moved++;
        for (int e = start[v]; e < start[v + 1]; e++)
          rests[target[e]] &= label[target[e]] == label[v];
      }
    }
  }

  private boolean moveNode(int v, int[] label, int[] accounts, float[] kept) {
    int count = addTies(v, label, 0, doubt());
    int old = label[v];
    accounts[old] -= size[v];
    kept[old] = accounts[old] == 0 ? 0 : kept[old] - tie[old] - inside[v];
    int best = old;
    float most = gain(v, tie[old], accounts[old], kept[old]) + LEAST_GAIN;
    for (int i = 0; i < count; i++) {
      int group = tied[i];
      // The bound spares most ties two misses of the cache.
      if ((tie[group] + inside[v]) * bits[size[v]] <= most
          || accounts[group] + size[v] >= bits.length) continue;
      float gain = gain(v, tie[group], accounts[group], kept[group]);
      if (gain > most) {
        most = gain;
        best = group;
      }
    }
    accounts[best] += size[v];
    kept[best] += tie[best] + inside[v];
    label[v] = best;
    for (int i = 0; i < count; i++) tie[tied[i]] = 0;
    return best != old;
  }

  private float gain(int v, float shares, int accounts, float kept) {
    float after = bits[accounts + size[v]];
    return (shares + inside[v]) * after - kept * (bits[accounts] - after);
  }

  /** The tier of the groups. It numbers them without gaps, in {@code label} too. */
  Tier contract(int[] label) {
    Halt.check();
    int groups = renumber(label);
    int[] head = new int[groups];
    Arrays.fill(head, -1);
    int[] next = new int[nodes()];
    for (int v = nodes() - 1; v >= 0; v--) {
      next[v] = head[label[v]];
      head[label[v]] = v;
    }
    int[] begin = new int[groups + 1];
    int between = 0;
    for (int v = 0; v < nodes(); v++) {
      for (int e = start[v]; e < start[v + 1]; e++) between += label[target[e]] == label[v] ? 0 : 1;
    }
    int[] ends = new int[between];
    float[] sums = new float[between];
    float[] errors = new float[between];
    float[] squares = new float[groups];
    int[] accounts = new int[groups];
    float[] kept = new float[groups];
    for (int group = 0, at = 0; group < groups; begin[++group] = at) {
      int count = 0;
      for (int v = head[group]; v >= 0; v = next[v]) {
        count = addTies(v, label, count, 0);
        for (int e = start[v]; e < start[v + 1]; e++)
          squares[label[target[e]]] += error[e] * error[e];
        accounts[group] += size[v];
        kept[group] += inside[v];
      }
      kept[group] += tie[group] / 2;
      for (int i = 0; i < count; i++) {
        if (tied[i] != group) {
          ends[at] = tied[i];
          errors[at] = (float) Math.sqrt(squares[tied[i]]);
          sums[at++] = tie[tied[i]];
        }
        squares[tied[i]] = 0;
        tie[tied[i]] = 0;
      }
    }
    return new Tier(begin, ends, sums, errors, accounts, kept, bits);
  }

  /**
   * In the order of their first nodes, which keeps neighbours close. Returns how many there are.
   */
  static int renumber(int[] label) {
    int[] plusOne = new int[label.length];
    int groups = 0;
    for (int v = 0; v < label.length; v++) {
      if (label[v] == Grouping.NONE) continue;
      if (plusOne[label[v]] == 0) plusOne[label[v]] = ++groups;
      label[v] = plusOne[label[v]] - 1;
    }
    return groups;
  }

  /** Each node of a group that is too small joins its closest neighbour with room, or gets none. */
  void absorb(int[] label, int fewest) {
    int[] accounts = new int[nodes()];
    for (int v = 0; v < nodes(); v++) accounts[label[v]] += size[v];
    for (int v = 0; v < nodes(); v++) {
      if (accounts[label[v]] >= fewest) continue;
      int count = addTies(v, label, 0, doubt());
      int old = label[v];
      float most = LEAST_TIE;
      for (int i = 0; i < count; i++) {
        int group = tied[i];
        if (group != old && tie[group] > most && accounts[group] + size[v] < bits.length) {
          most = tie[group];
          label[v] = group;
        }
        tie[group] = 0;
      }
      accounts[old] -= size[v];
      accounts[label[v]] += size[v];
    }
    Arrays.setAll(label, v -> accounts[label[v]] < fewest ? Grouping.NONE : label[v]);
    var _ = renumber(label);
  }
}
