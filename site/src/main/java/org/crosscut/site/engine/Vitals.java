package org.crosscut.site.engine;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.crosscut.base.Periodic;
import org.crosscut.net.socket.Threads;
import org.crosscut.site.team.Absence;

/** Watches whether this process gets its cores, and has heap left, until it is closed. */
public final class Vitals implements AutoCloseable {
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** With this much of the heap left after a collection, a death may be for lack of memory. */
  private static final double TIGHT = 0.7;

  /** Hears each reading of the heap. */
  interface HeapListener {
    void note(long usedBytes, boolean justCollected);
  }

  private final Absence absence = new Absence();
  private final Periodic watch;
  private long tickNanos = System.nanoTime();
  private long cpuMillis = Gauges.cpuMillis();
  private long collectingMillis = Gauges.collectingMillis();
  private long collections = Gauges.collections();
  private volatile boolean tight;

  public Vitals() {
    this((_, _) -> {});
  }

  Vitals(HeapListener listener) {
    watch = Threads.repeat("watch", Duration.ofMillis(Absence.TICK_MILLIS), () -> tick(listener));
  }

  private void tick(HeapListener listener) {
    long now = System.nanoTime();
    long cpu = Gauges.cpuMillis();
    long collecting = Gauges.collectingMillis();
    absence.tick(
        TimeUnit.NANOSECONDS.toMillis(now - tickNanos),
        Math.max(collecting - collectingMillis, (cpu - cpuMillis) / CORES));
    tickNanos = now;
    cpuMillis = cpu;
    collectingMillis = collecting;

    long all = Gauges.collections();
    long usedBytes = Gauges.usedBytes();
    listener.note(usedBytes, all != collections);
    if (all != collections) tight = usedBytes > TIGHT * HEAP_BYTES;
    collections = all;
  }

  public long absentMillis() {
    return absence.millis();
  }

  boolean tight() {
    return tight;
  }

  @Override
  public void close() {
    watch.close();
  }
}
