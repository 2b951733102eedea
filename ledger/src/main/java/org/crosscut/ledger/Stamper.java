package org.crosscut.ledger;

import java.time.Duration;
import java.time.InstantSource;
import java.util.function.LongSupplier;

/** Makes this node's {@link Stamp}s, from the moments at which it applied entries. */
final class Stamper {
  /** A proof loses the time that its entry takes to commit, so proofs should be few. */
  private static final long SHORTEST_PROOF_MILLIS = Duration.ofMinutes(1).toMillis();

  /**
   * A proof starts at the newest entry, and so covers it, if that loses at most one part in this.
   */
  private static final int TOLERATED_LOSS = 100;

  private record Applied(long position, long atMillis) {}

  private final InstantSource date;
  private final LongSupplier monotonicMillis;
  private Applied proven;
  private Applied newest;

  /** The date less the monotonic time, which changes only when the date is set. */
  private long offsetAtCut;

  private long offsetAtCheckedCut;

  Stamper(InstantSource date, LongSupplier monotonicMillis) {
    this.date = date;
    this.monotonicMillis = monotonicMillis;
    proven = new Applied(0, monotonicMillis.getAsLong());
    newest = proven;
    offsetAtCut = offset();
    offsetAtCheckedCut = offsetAtCut;
  }

  /** {@code provenUpTo} is what {@link Ages} says after the entry or checkpoint. */
  synchronized void applied(long position, long provenUpTo) {
    newest = new Applied(position, monotonicMillis.getAsLong());
    if (provenUpTo != proven.position) {
      proven = new Applied(provenUpTo, newest.atMillis);
    }
  }

  synchronized void cut() {
    offsetAtCut = offset();
  }

  /** The last cut has been published, and the jumps before it are in its {@link Dates.Reading}. */
  synchronized void checked() {
    offsetAtCheckedCut = offsetAtCut;
  }

  synchronized long jumpMillis() {
    return offset() - offsetAtCheckedCut;
  }

  private long offset() {
    return date.millis() - monotonicMillis.getAsLong();
  }

  synchronized Stamp now() {
    long nowMillis = monotonicMillis.getAsLong();
    long elapsedMillis = nowMillis - proven.atMillis;
    if (elapsedMillis < SHORTEST_PROOF_MILLIS) {
      return Stamp.at(date.millis());
    }
    boolean idle = (newest.atMillis - proven.atMillis) * TOLERATED_LOSS <= elapsedMillis;
    Applied from = idle ? newest : proven;
    return new Stamp(date.millis(), from.position, nowMillis - from.atMillis);
  }
}
