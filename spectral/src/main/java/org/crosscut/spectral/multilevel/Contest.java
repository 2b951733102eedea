package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.search.Goal.Cut.WHOLE;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Makes a draft from each of a list of starts, and keeps the one with most merit. That is the only
 * rule, on a sample and on a whole graph. It judges communities alone: pieces that only fill spare
 * labels would flatter a draft that had found too few. Collective.
 */
final class Contest {
  private Contest() {}

  /** A way to another draft. Both functions are given the best so far. */
  record Start(Predicate<Entry> isNeeded, UnaryOperator<Entry> make) {}

  /**
   * @param drafts made it; their core has its rings
   */
  record Entry(Drafts drafts, Draft draft) {}

  /** A later draft needs {@code leastGain} more merit, as a share. */
  static Entry winner(Entry first, List<Start> starts, double leastGain) {
    Entry best = first;
    for (Start start : starts) {
      if (start.isNeeded.test(best)) {
        Entry rival = start.make.apply(best);
        best = best.drafts.gain(best.draft, rival.draft, WHOLE) > leastGain ? rival : best;
      }
    }
    return best;
  }
}
