package org.crosscut.spectral.search;

import java.util.Arrays;

/**
 * What a cluster is worth. The search raises the sum over clusters, and drafts are compared by it.
 *
 * <p>A cluster's <em>retention</em> r is the share of its weight that stays inside, counted from
 * what chance would keep there (0) to all of it (1). Its worth is r^1.5 times the root of its size.
 * Without the size this would be the normalized cut, which prefers one giant and k - 1 fringes.
 * With it, halving a cluster gains exactly if the halves keep 79% of what the whole does. The parts
 * of a true community do not, so it stays whole at any size.
 *
 * <p>Rings and other tight sets are worth a share of a usual cluster, however small they are.
 */
final class Objective {
  /** A cluster that keeps less costs a charge, or processors would get one to relieve the rest. */
  private static final double JUNK_RETENTION = 0.05;

  /** Up to this retention of noise, small sets do not look good by chance. */
  private static final double QUIET_NOISE = 0.4;

  /** Under this share of the votes, a part of noise keeps less than a half does. */
  private static final double SMALL_PART = 0.04;

  /** It falls to about two thirds of that. This leaves a margin. */
  private static final double NOISE_IN_LEAST_PART = 0.75;

  private final Body all;
  private final Goal goal;

  /** A smaller set owes its retention to one payment, and only some runs would happen on it. */
  private final double fewestAccounts;

  /** The worth of a cluster of the mean size, and of the mean account's retention at the start. */
  private final double usual;

  /** The same, but well above that of a cut through noise, which must not outbid a ring. */
  private final double clear;

  /**
   * Taken from each cluster's worth by size. Where a few edges hold an account's votes, each sample
   * has other small sets that look good by chance.
   */
  private final double chance;

  /** One less the same mean of the retention of money. */
  private final double usualLoss;

  Objective(Body[] start, Goal goal) {
    this.all = Arrays.stream(start).reduce(Body.EMPTY, (sum, body) -> sum.plus(body, 0, 0));
    this.goal = goal;
    this.fewestAccounts = Math.min(goal.tuning().fewestAccounts(), all.accounts() / goal.k() / 4);
    double sum = Arrays.stream(start).mapToDouble(c -> c.size() * power(retention(c))).sum();
    this.usualLoss =
        Arrays.stream(start).mapToDouble(c -> c.size() * (1 - moneyRetention(c))).sum()
            / all.size();
    double root = Math.sqrt(all.size() / goal.k());
    double noise = goal.noiseRetention();
    this.usual = root * sum / all.size();
    this.clear = Math.max(usual, root * goal.tuning().usualOverNoise() * power(noise));
    this.chance =
        goal.pieces() ? 0 : goal.tuning().chanceCharge() * Math.max(0, noise - QUIET_NOISE) * usual;
  }

  double worth(Body body) {
    boolean scrap = isScrap(body);
    if (scrap && !body.ring()) {
      return -usual;
    }
    double retention = retention(body);
    double bySize = scrap ? 0 : bySize(body, retention) - chance;
    double junk = Math.max(0, 1 - retention / JUNK_RETENTION);
    return Math.max(byTightness(body, retention) * clear, bySize) - junk * usual;
  }

  boolean isScrap(Body body) {
    return body.accounts() < fewestAccounts;
  }

  boolean isWeak(Body body) {
    return votesRetention(body) < goal.noiseRetention();
  }

  /**
   * Whether a partition of a random graph could have sets like this one. It cannot if the votes
   * that stay tell more of an account than its label costs to write down (the first-moment bound).
   * For a half that is about {@link #isWeak}, and the smaller a set, the less noise keeps in it.
   */
  boolean isChance(Body body) {
    if (!isWeak(body)) {
      return false;
    }
    double share = body.votes() / all.votes();
    double stays = 1 - body.votesCut() / body.votes();
    if (!(stays > share && stays < 1)) {
      return true;
    }
    double natsAnEdge =
        stays * StrictMath.log(stays / share)
            + (1 - stays) * StrictMath.log((1 - stays) / (1 - share));
    return goal.noiseEdges() * natsAnEdge < -StrictMath.log(share);
  }

  /**
   * Noise keeps less in a small part of a graph than in a half, so a weak set may still be real.
   */
  boolean mayBeNoise(Body body) {
    double ofHalf =
        NOISE_IN_LEAST_PART
            + (1 - NOISE_IN_LEAST_PART)
                * Math.sqrt(Math.min(1, body.votes() / all.votes() / SMALL_PART));
    return votesRetention(body) < ofHalf * goal.noiseRetention();
  }

  double bySize(Body body) {
    return bySize(body, retention(body));
  }

  private double bySize(Body body, double retention) {
    return Math.sqrt(fadedSize(body)) * power(retention);
  }

  /** In usual clusters. It fades for a set that loses more of its money than those do. */
  private double byTightness(Body body, double retention) {
    double money = moneyRetention(body);
    double square = retention * retention;
    double worth =
        body.ring()
            ? goal.tuning().ringWorth()
                * money
                * Math.sqrt(money)
                * goal.k()
                / (goal.k() + goal.tuning().scarceLabels())
            : goal.tuning().tightWorth() * square * square;
    double fade = Math.min(1, (usualLoss + goal.tuning().tightSlack()) / (1 - money));
    return worth * fade * fade;
  }

  /** What a label must gain, or be left spare. */
  double leastPrice() {
    return goal.tuning().leastPrice() * usual;
  }

  double votesRetention(Body body) {
    return retention(body.votes(), body.votesCut(), all.votes());
  }

  /** All but a scrap has the retention of the scrap, so size fades as a set nears the whole. */
  private double fadedSize(Body body) {
    double share = body.size() / all.size();
    double fourth = share * share * share * share;
    return Math.max(0, body.size() * (1 - fourth * fourth));
  }

  private double power(double retention) {
    double root = Math.sqrt(retention);
    return goal.pieces() ? Math.sqrt(root) : retention * root;
  }

  /** What noise could explain counts less, so that a sample's chance cuts do not gain. */
  private double retention(Body body) {
    if (fadedSize(body) <= body.size() * 1e-9) {
      return 0;
    }
    double votes = votesRetention(body);
    double believed = goal.pieces() ? votes : votes * Math.min(1, votes / goal.noiseRetention());
    return believed + goal.moneyShare() * (moneyRetention(body) - believed);
  }

  private double moneyRetention(Body body) {
    return retention(body.money(), body.moneyCut(), all.money());
  }

  private static double retention(double volume, double cut, double allVolume) {
    double cutByChance = volume * (1 - volume / allVolume);
    return cutByChance > 0 ? Math.clamp(1 - cut / cutByChance, 0, 1) : 0;
  }
}
