package org.crosscut.spectral.multilevel;

import java.util.DoubleSummaryStatistics;
import java.util.stream.IntStream;
import org.crosscut.spectral.refine.Standing;

/**
 * One of the independent runs that the Quality promise names, made on the solver's own graph.
 *
 * @param standing of the run as it is, which sets a bound
 * @param refined its labels by slot after refinement, which may be published
 */
@SuppressWarnings("ArrayRecordComponent")
record Reference(Standing standing, int[] refined) {
  private static final int FEWEST_ACCOUNTS = 5;

  /** The promise excuses a textbook run that has any. */
  boolean hasScraps() {
    DoubleSummaryStatistics sizes =
        IntStream.range(0, standing.totals().k())
            .mapToDouble(standing.totals()::accounts)
            .summaryStatistics();
    return sizes.getMin() < FEWEST_ACCOUNTS && sizes.getMax() >= FEWEST_ACCOUNTS;
  }
}
