package org.crosscut.hub.groups;

import java.util.Arrays;
import org.crosscut.protocol.groups.ListedGroup;
import org.crosscut.protocol.groups.Shape;

/** What the sample shows of one group. */
final class Portrait {
  final int accounts;
  final int banks;
  final int cluster;
  final int clusters;

  /** The mean share of an account's money that stays in the group. */
  final double kept;

  /** Of the money inside, the share between banks. */
  final double crossing;

  /** Of that, the share that accounts both get and pay on. */
  final double passed;

  final Shape shape;

  /** {@code group} is by vertex, and {@code members} all have the same. */
  Portrait(Lot lot, int[] group, int[] members) {
    accounts = members.length;
    banks = (int) Arrays.stream(members).map(v -> lot.bank[v]).distinct().count();
    int[] homes = Arrays.stream(members).map(v -> lot.cluster[v]).sorted().toArray();
    cluster = commonest(homes);
    clusters = (int) Arrays.stream(homes).distinct().count();
    double shares = 0;
    double inside = 0;
    double abroad = 0;
    double through = 0;
    for (int v : members) {
      double[] byWay = new double[Lot.BOTH + 1];
      for (int e = lot.start[v]; e < lot.start[v + 1]; e++) {
        if (group[lot.target[e]] == group[v]) byWay[lot.way[e]] += lot.money[e];
      }
      double all = byWay[0] + byWay[1] + byWay[2] + byWay[3];
      shares += Math.min(1, all / lot.total[v]);
      inside += all;
      abroad += all - byWay[Lot.UNKNOWN];
      through += 2 * Math.min(byWay[Lot.IN], byWay[Lot.OUT]);
    }
    kept = shares / accounts;
    crossing = abroad / inside;
    passed = abroad == 0 ? 0 : through / abroad;
    shape = Shape.WEB;
  }

  private static int commonest(int[] sorted) {
    int best = 0;
    for (int i = 0, most = 0; i + most < sorted.length; i++) {
      for (; i + most < sorted.length && sorted[i + most] == sorted[i]; most++) best = sorted[i];
    }
    return best;
  }

  ListedGroup listed(int number, double score) {
    return new ListedGroup(
        number,
        cluster,
        clusters,
        accounts,
        banks,
        (int) Math.round(100 * kept),
        (int) Math.round(100 * passed),
        shape,
        score);
  }
}
