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

  /** Such a one may be the true communities with this share of the merit, and of weak clusters. */
  private static final double LIKELY_SHARE = 0.96;

  private static final double MOST_WEAK = 0.2;

  private Finalists() {}

  /** A rival with more merit and no weak cluster is the true communities, whatever those cut. */
  static boolean beats(ShareVotes rival, ShareVotes best) {
    double over = Bar.of(0, List.of(best.standing()), List.of()).overCentral(rival.standing());
    boolean isSafe = rival.worth() > GOOD_SHARE * best.worth() && over < MOST_OVER;
    boolean isTrue = rival.worth() > best.worth() && rival.weakClusters() == 0;
    return isFiner(rival, best, FINER) && (isSafe || isTrue);
  }

  private static boolean isFiner(ShareVotes one, ShareVotes other, double factor) {
    return one.standing().grain() > factor * other.standing().grain();
  }

  /** Whether the one that lost may be right after all, and the chosen one then too coarse. */
  static boolean leavesDoubt(ShareVotes loser, ShareVotes chosen) {
    return isFiner(loser, chosen, FAR_FINER)
        && loser.worth() > LIKELY_SHARE * chosen.worth()
        && loser.weakClusters() <= MOST_WEAK * loser.totals().k();
  }
}
