package org.crosscut.hub.groups;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.protocol.groups.ListedGroup;
import org.jspecify.annotations.Nullable;

/**
 * Finds the accounts that carry a group's large payments. The grain cuts a long chain into pieces,
 * and pads each with its accounts' relatives, whose payments are much smaller.
 */
final class Cores {
  /** Of an ordinary member's money inside, what an account must have to stay or to join. */
  private static final double[] LEAST_PARTS = {0.3, 0.3, 0.55};

  /** A weaker core is not worth a closer look. */
  private static final double PROMISING = 0.05;

  /** Of its own money, what it must have inside to join. */
  private static final double LEAST_SHARE = 0.15;

  /** Members with less than an ordinary one carry this share of the money inside. */
  private static final double LESSER = 0.25;

  private static final int MOST_GROWTH = 96;

  private final Lot lot;

  /** By vertex, the last {@link #stamp} at which it was in the core. */
  private final int[] mark;

  /** By vertex, its money with the core. It is zero between groups. */
  private final float[] tie;

  private final IntArrayList tied = new IntArrayList();
  private int stamp = 1;

  Cores(Lot lot) {
    this.lot = lot;
    this.mark = new int[lot.size()];
    this.tie = new float[lot.size()];
  }

  /** The cores that some accounts lead to, each from the one before. */
  List<Portrait> around(int[] seed) {
    List<Portrait> found = new ArrayList<>();
    for (double leastPart : LEAST_PARTS) {
      Portrait core = core(found.isEmpty() ? seed : found.getLast().members, leastPart);
      if (core == null) break;
      found.add(core);
      if (Ranking.score(core) < PROMISING) break;
    }
    return found;
  }

  /** Null if their payments are no larger than those around them. */
  private @Nullable Portrait core(int[] members, double leastPart) {
    for (int v : members) enter(v);
    float least = (float) (leastPart * ordinary(members));
    IntArrayList core = new IntArrayList();
    int most = Math.min(ListedGroup.MOST_ACCOUNTS, MOST_GROWTH + members.length);
    for (int v : members) {
      if (tie[v] >= least) core.add(v);
    }
    clear();
    core.forEach((int v) -> enter(v));
    for (int i = 0; i < core.size() && core.size() <= most; i++) {
      int v = core.getInt(i);
      for (int e = lot.start[v]; e < lot.start[v + 1]; e++) {
        int other = lot.target[e];
        if (mark[other] != stamp
            && tie[other] >= least
            && tie[other] >= LEAST_SHARE * lot.total[other]) {
          core.add(other);
          enter(other);
        }
      }
    }
    boolean fits = core.size() >= ListedGroup.FEWEST_ACCOUNTS && core.size() <= most;
    Portrait found = fits ? new Portrait(lot, mark, core.toIntArray()) : null;
    clear();
    return found;
  }

  private void enter(int v) {
    mark[v] = stamp;
    for (int e = lot.start[v]; e < lot.start[v + 1]; e++) {
      if (tie[lot.target[e]] == 0) tied.add(lot.target[e]);
      tie[lot.target[e]] += lot.money[e];
    }
  }

  private void clear() {
    for (int i = 0; i < tied.size(); i++) tie[tied.getInt(i)] = 0;
    tied.clear();
    stamp++;
  }

  /** Neither a fan's centre nor many small members move this. */
  private double ordinary(int[] members) {
    float[] inside = new float[members.length];
    double all = 0;
    for (int i = 0; i < inside.length; i++) all += inside[i] = tie[members[i]];
    Arrays.sort(inside);
    int place = 0;
    for (double below = inside[0]; below < LESSER * all; ) below += inside[++place];
    return inside[place];
  }
}
