package org.crosscut.hub.round;

import java.util.List;
import org.crosscut.spectral.multilevel.ShareVotes;
import org.crosscut.spectral.refine.Bar;

/**
 * Compares partitions that the banks have refined, by their sums over raw edges. A finer one keeps
 * the promised grain more surely, but may break the bound on conductance, since pieces of one
 * community cut more than the tight pairs that would otherwise have their labels.
 */
final class Finalists {
  /** A rival must be this much finer, so that last night's partition stays in a tie. */
  private static final double FINER = 1.02;

  /** It risks little with this share of the merit, and each conductance within this factor. */
  private static final double GOOD_SHARE = 0.85;

  private static final double MOST_OVER = 1.3;

  /** Beside one that is this much finer, the chosen one would break the promised grain. */
  private static final double FAR_FINER = 1.1;

  /** Groups blur close communities, which then keep only this share of the fused ones' merit. */
  private static final double BLURRED_SHARE = 0.88;

  /** Within this factor of the fused ones' conductances, it keeps their bound too. */
  private static final double MOST_OVER_FUSED = 1.8;

  private Finalists() {}

  /** A rival with more merit and no weak cluster is the true communities, whatever those cut. */
  static boolean beats(ShareVotes rival, ShareVotes best) {
    double over = Bar.of(0, List.of(best.standing()), List.of()).overCentral(rival.standing());
    boolean isSafe = rival.worth() > GOOD_SHARE * best.worth() && over < MOST_OVER;
    boolean hasMoreMerit = rival.worth() > best.worth();
    boolean isTrue = hasMoreMerit && rival.weakClusters() == 0;
    boolean isSure = over < MOST_OVER_FUSED || (hasMoreMerit && hasThirdsOfWeak(rival, best, 1));
    return (isFiner(rival, best, FINER) && (isSafe || isTrue))
        || (mayPartFused(rival, best) && isSure);
  }

  /**
   * Whether the rival may have parted communities that the other has fused. Fusing leaves labels
   * spare, whose clusters are weak. Spending those on pieces of true communities would leave no
   * fewer weak clusters, and would cost merit. If such a rival loses, either may break a bound.
   */
  static boolean mayPartFused(ShareVotes rival, ShareVotes best) {
    double share = hasThirdsOfWeak(rival, best, 2) ? BLURRED_SHARE : 1;
    return isFiner(rival, best, FAR_FINER) && rival.worth() > share * best.worth();
  }

  /** Whether the other has weak clusters, and this one at most so many thirds of their number. */
  private static boolean hasThirdsOfWeak(ShareVotes one, ShareVotes other, int thirds) {
    return other.weakClusters() > 0 && 3 * one.weakClusters() <= thirds * other.weakClusters();
  }

  private static boolean isFiner(ShareVotes one, ShareVotes other, double factor) {
    return one.standing().grain() > factor * other.standing().grain();
  }
}
