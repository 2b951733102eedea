package org.crosscut.site.node;

import java.security.SecureRandom;

/**
 * A voter's right to serve without the stale mark. It runs from a moment at which the leader had
 * published nothing that its bulletin does not tell, so a leader can wait out a voter that it
 * cannot reach.
 *
 * <p>A bulletin's arrival is no such moment: it may have lain in a paused process's socket. So each
 * answer carries a ticket, which is this voter's own time in disguise, and the next bulletin brings
 * it back. Clocks need to agree only in their pace.
 */
final class Lease {
  /** Longer than an election, and short enough for the stale mark to appear within 10 s. */
  static final long MILLIS = 2500;

  /** Makes the tickets of an earlier process meaningless. */
  private final long disguise = new SecureRandom().nextLong();

  private long endMillis = Long.MIN_VALUE;

  long ticket(long nowMillis) {
    return nowMillis + disguise;
  }

  synchronized void renew(long ticket, long nowMillis) {
    long issuedMillis = ticket - disguise;
    if (issuedMillis <= nowMillis) {
      endMillis = Math.max(endMillis, issuedMillis + MILLIS);
    }
  }

  synchronized boolean holds(long nowMillis) {
    return nowMillis < endMillis;
  }
}
