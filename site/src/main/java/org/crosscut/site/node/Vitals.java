package org.crosscut.site.node;

import org.crosscut.site.team.Absence;

/** Whether a node that runs a rank gets its cores, and has heap left. */
final class Vitals {
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** With this much of the heap left after a collection, a death may be for lack of memory. */
  private static final double TIGHT = 0.7;

  private final Absence absence = new Absence();
  private long tickMillis = Node.monotonicMillis();
  private long cpuMillis = Gauges.cpuMillis();
  private long collectingMillis = Gauges.collectingMillis();
  private long collections = Gauges.collections();
  private volatile boolean tight;

  /** To be called from one thread, as often as {@link Absence#TICK_MILLIS} says. */
  void tick(StageLog stages) {
    long now = Node.monotonicMillis();
    long cpu = Gauges.cpuMillis();
    long collecting = Gauges.collectingMillis();
    absence.tick(
        now - tickMillis, Math.max(collecting - collectingMillis, (cpu - cpuMillis) / CORES));
    tickMillis = now;
    cpuMillis = cpu;
    collectingMillis = collecting;

    long all = Gauges.collections();
    long usedBytes = Gauges.usedBytes();
    stages.noteHeap(usedBytes, all != collections);
    if (all != collections) tight = usedBytes > TIGHT * HEAP_BYTES;
    collections = all;
  }

  long absentMillis() {
    return absence.millis();
  }

  boolean tight() {
    return tight;
  }
}
