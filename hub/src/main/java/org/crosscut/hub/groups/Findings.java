package org.crosscut.hub.groups;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.crosscut.base.Halt;
import org.crosscut.protocol.groups.GroupList;
import org.crosscut.spectral.groups.Grouping;

/** A lot's groups, of which the strongest are cut down or extended to their {@link Cores}. */
final class Findings {
  /** A piece of a chain, with its accounts' relatives, still keeps so much. */
  private static final double LEAST_KEPT_BY_A_SEED = 0.4;

  /** The share of an account's money that makes a payment between banks large. */
  private static final float LARGE = 0.35f;

  /** The same at its other end. It bounds how often a merchant's row is read. */
  private static final float LARGE_TO_A_CENTRE = 0.03f;

  private static final double LEAST_SCORE = 1.0 / GroupList.SCORE_STEPS;

  /** {@code score} is 0 unless it may be listed. */
  record Found(Portrait seen, double score) {}

  private Findings() {}

  /** At most so many have a score, and they come first. */
  static List<Found> in(Lot lot, int most) {
    int[] group = lot.group(_ -> true);
    List<Portrait> all = portraits(lot, group);
    List<Found> found = new ArrayList<>();
    BitSet taken = new BitSet();
    BitSet broken = new BitSet();
    for (Found each : candidates(lot, group, all)) {
      if (found.size() == most || Arrays.stream(each.seen.members).anyMatch(taken::get)) continue;
      found.add(each);
      for (int v : each.seen.members) {
        taken.set(v);
        if (group[v] != Grouping.NONE) broken.set(group[v]);
      }
    }
    all.stream()
        .filter(seen -> !broken.get(group[seen.members[0]]))
        .forEach(seen -> found.add(new Found(seen, 0)));
    int[] rest = lot.group(v -> group[v] != Grouping.NONE && broken.get(group[v]) && !taken.get(v));
    portraits(lot, rest).forEach(seen -> found.add(new Found(seen, 0)));
    return found;
  }

  /**
   * The groups, their cores, and the cores around large payments between groups, strongest first.
   */
  private static List<Found> candidates(Lot lot, int[] group, List<Portrait> all) {
    Cores cores = new Cores(lot);
    List<Portrait> seen = new ArrayList<>();
    for (Portrait each : all) {
      Halt.check();
      if (each.kept < LEAST_KEPT_BY_A_SEED || each.banks == 1) continue;
      seen.add(each);
      seen.addAll(cores.around(each.members));
    }
    for (int v = 0; v < lot.size(); v++) {
      Halt.check();
      for (int e = lot.start[v]; e < lot.start[v + 1]; e++) {
        if (lot.money[e] < LARGE * lot.total[v] || lot.way[e] == Lot.UNKNOWN) continue;
        int other = lot.target[e];
        if (lot.money[e] < LARGE_TO_A_CENTRE * lot.total[other]) continue;
        if (group[other] != group[v] || group[v] == Grouping.NONE)
          seen.addAll(cores.around(new int[] {v, other}));
      }
    }
    return seen.stream()
        .map(each -> new Found(each, Ranking.score(each)))
        .filter(each -> each.score >= LEAST_SCORE)
        .sorted(Comparator.comparingDouble(each -> -each.score))
        .toList();
  }

  private static List<Portrait> portraits(Lot lot, int[] group) {
    int[] place = Lot.orderBy(Arrays.stream(group).map(number -> number + 1).toArray());
    int[] byGroup = new int[place.length];
    for (int v = 0; v < place.length; v++) byGroup[place[v]] = v;
    List<Portrait> all = new ArrayList<>();
    for (int from = 0, to = 0; from < byGroup.length; from = to) {
      Halt.check();
      while (to < byGroup.length && group[byGroup[to]] == group[byGroup[from]]) to++;
      if (group[byGroup[from]] != Grouping.NONE)
        all.add(new Portrait(lot, group, Arrays.copyOfRange(byGroup, from, to)));
    }
    return all;
  }
}
