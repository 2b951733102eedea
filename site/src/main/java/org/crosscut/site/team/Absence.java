package org.crosscut.site.team;

/**
 * A process's own measure of being stopped or starved: the time for which it was away, less the
 * time for which it has run since. It grows only while the process is away more than half the time.
 *
 * <p>Work does not count, since a thread that sleeps is woken ahead of one that computes. Nor do
 * the collector's pauses, or any other in which the process used its cores: those would be the same
 * at another node.
 */
public final class Absence {
  /** How often {@link #tick} is to be called. */
  public static final long TICK_MILLIS = 20;

  /** This much sets a spare to work. */
  static final long SUSPECT_MILLIS = 3000;

  /** A shorter gap between ticks is the scheduler's ordinary delay. */
  private static final long SHORTEST_MILLIS = 60;

  /** One pause, however long, is not yet a habit. */
  private static final long LONGEST_MILLIS = 2500;

  private long debtMillis;

  /** {@code busyMillis} is the part of the gap since the last tick that the process was at work. */
  public synchronized void tick(long gapMillis, long busyMillis) {
    long awayMillis = gapMillis - busyMillis;
    long change =
        awayMillis < SHORTEST_MILLIS
            ? -gapMillis
            : Math.min(awayMillis - TICK_MILLIS, LONGEST_MILLIS);
    debtMillis = Math.clamp(debtMillis + change, 0, 2 * Pulse.LOST_MILLIS);
  }

  public synchronized long millis() {
    return debtMillis;
  }
}
