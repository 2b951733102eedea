package org.crosscut.site.team;

/**
 * A node's own record of how slow it is: the CPU time that its rank took in the last large round.
 * Ranks have like shares, and the slowest sets the time of every step, so it is the one to spare.
 *
 * <p>It changes only between rounds, so that each attempt, under any leader, ranks the nodes alike.
 */
public final class Slowness {
  /** Less than this is mostly the compiler's work. */
  private static final long LEAST_MILLIS = 10_000;

  /** The record of a node that has yet to compute a large round, and whose code is not compiled. */
  static final long COLD = -1;

  private long millis = COLD;
  private boolean computed;
  private long measuredMillis;

  /** Rank 0 has other work than the rest, and says nothing about its node. */
  public synchronized void finished(int rank, long cpuMillis) {
    computed |= cpuMillis >= LEAST_MILLIS;
    if (rank > 0 && cpuMillis >= LEAST_MILLIS) measuredMillis = Math.max(measuredMillis, cpuMillis);
  }

  /**
   * A first round says more of the compiler than of the node. A record that was not renewed fades,
   * so that a node which has got better is tried again.
   */
  public synchronized void endRound() {
    if (millis == COLD) {
      millis = computed ? 0 : COLD;
    } else {
      millis = measuredMillis > 0 ? measuredMillis : millis - millis / 20;
    }
    measuredMillis = 0;
  }

  /** Zero if unknown, or {@link #COLD}. */
  public synchronized long millis() {
    return millis;
  }
}
