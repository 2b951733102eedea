package org.crosscut.net.raft;

import java.time.Duration;

/**
 * A voter's promise to help elect nobody for a while after it has accepted a leader's request. It
 * is what lets a leader that a majority has lately answered know that it has no successor.
 *
 * <p>Ratis keeps this promise only in the pre-vote. It grants a real vote of a higher term at any
 * time, so a candidate that was held up between the two could be elected behind a live leader.
 */
final class Pledge {
  private final long lengthNanos;
  private boolean given;
  private long givenNanos;
  private int votesUnderWay;

  Pledge(Duration length) {
    this.lengthNanos = length.toNanos();
  }

  /** Comes before accepting a leader's request. False while a vote may be unseating that leader. */
  synchronized boolean give(long nowNanos) {
    if (votesUnderWay > 0) return false;
    if (!given || nowNanos - givenNanos > 0) givenNanos = nowNanos;
    given = true;
    return true;
  }

  synchronized boolean binds(long nowNanos) {
    return givenWithin(lengthNanos, nowNanos);
  }

  synchronized boolean givenWithin(long nanos, long nowNanos) {
    return given && nowNanos - givenNanos <= nanos;
  }

  /** Whether this voter may vote. If so, {@link #endVote} must follow. */
  synchronized boolean beginVote(long nowNanos) {
    if (binds(nowNanos)) return false;
    votesUnderWay++;
    return true;
  }

  synchronized void endVote() {
    votesUnderWay--;
  }
}
