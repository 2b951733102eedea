package org.crosscut.site.engine;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Whether threads compute. Their states alone cannot tell, since one that hangs in the kernel looks
 * as if it ran, and so does one that polls and is caught between two waits. Nor can their CPU time,
 * since one that polls may use as much as one that is starved.
 */
final class Exertion {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Polling takes less than one such share of a core. */
  private static final int SHARES = 20;

  /** A share is judged over this long, since on a busy host one poll can cost milliseconds. */
  private static final Duration SPAN = Duration.ofSeconds(2);

  private record Reading(long cpuNanos, long waits) {
    static final Reading NONE = new Reading(0, 0);
  }

  private Map<Long, Reading> readings = Map.of();
  private long spanBeganNanos;
  private long usedNanos;

  Exertion(long nowNanos) {
    spanBeganNanos = nowNanos;
  }

  /** Whether any of the threads has computed since the last call. */
  boolean computed(Collection<Thread> threads, long nowNanos) {
    Map<Long, Reading> before = readings;
    readings = new HashMap<>();
    boolean running = false;
    for (Thread thread : threads) {
      long id = thread.threadId();
      Reading last = before.getOrDefault(id, Reading.NONE);
      long cpuNanos = THREADS.getThreadCpuTime(id);
      ThreadInfo info = cpuNanos > last.cpuNanos ? THREADS.getThreadInfo(id) : null;
      readings.put(id, info == null ? last : new Reading(cpuNanos, info.getWaitedCount()));
      if (info == null) continue;
      usedNanos += cpuNanos - last.cpuNanos;
      running = running || (runsJava(info) && info.getWaitedCount() == last.waits);
    }
    long spanNanos = nowNanos - spanBeganNanos;
    boolean busy = usedNanos * SHARES > Math.max(spanNanos, SPAN.toNanos());
    if (busy || spanNanos >= SPAN.toNanos()) {
      spanBeganNanos = nowNanos;
      usedNanos = 0;
    }
    return running || busy;
  }

  private static boolean runsJava(ThreadInfo info) {
    return info.getThreadState() == Thread.State.RUNNABLE && !info.isInNative();
  }
}
