package org.crosscut.site.team;

/**
 * A process's own measure of being stopped or starved: the time for which it was away, less the
 * time for which it has run since. It grows only while the process is away more than half the time.
 *
 * <p>Work does not count, since a thread that sleeps is woken ahead of one that computes. Nor do
 * the collector's pauses, which would be the same at any other node.
 */
public final class Absence {
  /** How often {@link #tick} is to be called. */
  public static final long TICK_MILLIS = 20;

  /** A shorter gap between ticks is the scheduler's ordinary delay. */
  private static final long SHORTEST_MILLIS = 60;

  /** One pause, however long, is not yet a habit. */
  private static final long LONGEST_MILLIS = 5000;

  private long tickMillis;
  private long collectingMillis;
  private long debtMillis;

  /** {@code collectingMillis} is the total of the collector's pauses so far. */
  public Absence(long nowMillis, long collectingMillis) {
    this.tickMillis = nowMillis;
    this.collectingMillis = collectingMillis;
  }

  public synchronized void tick(long nowMillis, long nowCollectingMillis) {
    long gap = Math.max(0, nowMillis - tickMillis - (nowCollectingMillis - collectingMillis));
    long change = gap < SHORTEST_MILLIS ? -gap : Math.min(gap - TICK_MILLIS, LONGEST_MILLIS);
    debtMillis = Math.clamp(debtMillis + change, 0, 2 * Pulse.LOST_MILLIS);
    tickMillis = nowMillis;
    collectingMillis = nowCollectingMillis;
  }

  public synchronized long millis() {
    return debtMillis;
  }
}
