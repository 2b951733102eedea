package org.crosscut.ledger;

import java.time.Duration;
import java.util.Optional;

/**
 * One voter's ledger at a moment of its own choosing, from which the graph can be made ready for
 * later cuts (journal/ledger-tail.md). The log knows nothing of it, and it erases nothing. A sweep,
 * a restore or a restart ends it, and reading then throws {@link org.crosscut.base.Aborted}.
 *
 * <p>The owned sums of a later cut are those of {@link #settled} plus the postings of its {@link
 * Tail}.
 *
 * @param number negative. {@link Ledger#snapshot} has the settled sums under it, and the leaving
 *     ones under the next below.
 * @param settled the sums that the window is expected to keep for {@link #HORIZON}
 * @param leaving any others that are in the window now, for {@link Tail#setAside}
 * @param mark names this moment, for {@link Snapshot#tailSince}. It outlasts the release.
 * @param release frees the files that merges have replaced meanwhile
 */
@SuppressWarnings("ArrayRecordComponent")
public record Pin(
    long number, Snapshot settled, Optional<Snapshot> leaving, byte[] mark, Runnable release)
    implements AutoCloseable {
  public static final Duration HORIZON = Duration.ofHours(2);

  @Override
  public void close() {
    release.run();
  }
}
