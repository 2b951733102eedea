package org.crosscut.site.engine;

import java.util.concurrent.TimeUnit;
import org.crosscut.base.Background;
import org.crosscut.site.team.Demand;

/**
 * Measures this engine's {@link Demand}. To Java a thread is runnable while it waits for a core or
 * a disk, and while its process is stopped, but not while it waits for a message.
 */
final class DemandMeter {
  static final int CORES = Runtime.getRuntime().availableProcessors();

  /** A longer gap is one pause, or the time between two ranks. */
  private static final long LONGEST_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private long lookedNanos = System.nanoTime();
  private long wantedNanos;

  /** To be called often, while a rank runs. */
  synchronized void look() {
    long now = System.nanoTime();
    wantedNanos +=
        Math.min(CORES, Background.atWork()) * Math.min(now - lookedNanos, LONGEST_GAP_NANOS);
    lookedNanos = now;
  }

  synchronized Demand total() {
    return new Demand(TimeUnit.NANOSECONDS.toMillis(wantedNanos), Gauges.cpuMillis());
  }
}
