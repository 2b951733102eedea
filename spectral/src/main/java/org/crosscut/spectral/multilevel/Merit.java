package org.crosscut.spectral.multilevel;

import java.util.function.Supplier;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;

/**
 * What {@link Drafts} are compared by: the sum of their communities' conductances, and a price for
 * each label that is left spare.
 *
 * @param usual the conductance of the mean account's community, raised for a large one, which cuts
 *     less as any large set does
 * @param price of a spare label
 * @param capped whether the cap on size made the clusters
 */
record Merit(double sum, double usual, double price, int spare, boolean capped) {
  /**
   * A spare label costs the usual conductance and this. Fusing two communities saves less, and
   * cutting a piece off one adds more.
   */
  private static final double PREMIUM_ON_SPARE = 0.25;

  /** A piece made of groups is worse than it looks, so with groups a pair is the safer use. */
  private static final double PREMIUM_WITH_GROUPS = 0.05;

  /** Two drafts agree if they differ by less than this many usual conductances. */
  private static final double AGREEMENT = 0.25;

  private static final double MOST_SHARE = 0.9;

  /** {@code community} is by node, and below k. */
  static Merit of(Aggregates nodes, int[] community, int k, boolean capped, boolean grouped) {
    Assignment communities = new Assignment(nodes, community, k);
    double all = nodes.allAccounts();
    double sum = 0;
    double usual = 0;
    int spare = k;
    for (int c = 0; c < k; c++) {
      if (communities.accounts(c) > 0) {
        sum += communities.conductance(c);
        double share = communities.accounts(c) / all;
        usual += share * communities.conductance(c) / (1 - Math.min(share, MOST_SHARE));
        spare--;
      }
    }
    double price = usual + (grouped ? PREMIUM_WITH_GROUPS : PREMIUM_ON_SPARE);
    return new Merit(sum, usual, price, spare, capped);
  }

  /** Rank 0's merit, on every rank. Collective. */
  static Merit share(Team team, Supplier<Merit> atRankZero) {
    double[] fields =
        Collectives.broadcast(team, team.rank() == 0 ? atRankZero.get().fields() : new double[0]);
    return new Merit(fields[0], fields[1], fields[2], (int) fields[3], fields[4] > 0);
  }

  private double[] fields() {
    return new double[] {sum, usual, price, spare, capped ? 1 : 0};
  }

  /** A giant has a low conductance, so a draft that may have kept one beats none that split it. */
  boolean beats(Merit other) {
    return (capped || !other.capped || other.spare > 0) && excessOver(other) < 0;
  }

  /** Under the cap, drafts vary so much that agreement is chance. */
  boolean agreesWith(Merit other) {
    return !capped && Math.abs(excessOver(other)) < AGREEMENT * Math.min(usual, other.usual);
  }

  private double excessOver(Merit other) {
    return sum - other.sum + Math.min(price, other.price) * (spare - other.spare);
  }
}
