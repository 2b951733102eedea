package org.crosscut.lab.generate;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Plants rings among quiet accounts, which go on making their ordinary payments. */
final class Rings {
  private static final int FEWEST_MEMBERS = 6;
  private static final int MOST_MEMBERS = 60;
  private static final int MOST_BANKS = 5;

  /**
   * A ring's largest payment for each ordinary transfer an account: rings stand out at any density.
   */
  private static final double AMOUNT_PER_DENSITY = 10_000 / 15.0;

  private Rings() {}

  /**
   * Adds rings to a dataset of communities, moving their members between banks in place.
   * Consecutive members of a ring are always at different banks, if there are two.
   */
  static Dataset plant(
      Dataset base, Communities communities, Payments settings, SplittableRandom random) {
    List<RingShape> shapes = settings.shapes;
    int[][] members = new int[settings.ringCount()][];
    Map<Integer, Integer> clusterOfMember = new HashMap<>();
    Map<Integer, RingShape> shapeOfCluster = new HashMap<>();
    for (int ring = 0; ring < members.length; ring++) {
      int cluster = communities.count() + ring;
      int active = settings.bankShares.length;
      int bankCount = Math.min(active, random.nextInt(2, MOST_BANKS + 1));
      int[] banks = random.ints(0, active).distinct().limit(bankCount).toArray();
      int turns =
          random.nextInt(Math.ceilDiv(FEWEST_MEMBERS, bankCount), MOST_MEMBERS / bankCount + 1);
      members[ring] = new int[turns * bankCount];
      if (clusterOfMember.size() + members[ring].length > settings.accounts * 0.4) {
        throw new IllegalArgumentException(
            settings.accounts + " accounts are too few for " + members.length + " rings");
      }
      for (int place = 0; place < members[ring].length; place++) {
        int account = communities.quietAccount(random);
        while (clusterOfMember.putIfAbsent(account, cluster) != null) {
          account = communities.quietAccount(random);
        }
        members[ring][place] = account;
        base.bankOf()[account] = (byte) banks[place % bankCount];
        communities.move(account);
      }
      shapeOfCluster.put(cluster, shapes.get(ring % shapes.size()));
    }
    double largest = AMOUNT_PER_DENSITY * settings.transfers / settings.accounts;
    return new Dataset(
            base.banks(),
            base.bankOf(),
            account -> clusterOfMember.getOrDefault(account, communities.of(account)),
            shapeOfCluster,
            base.flows(),
            base.seed())
        .withFlow(
            members.length,
            (ring, dice, sink) ->
                shapes
                    .get((int) ring % shapes.size())
                    .pay(members[(int) ring], largest, dice, sink));
  }
}
