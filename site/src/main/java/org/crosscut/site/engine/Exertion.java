package org.crosscut.site.engine;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Whether threads compute. Their states alone cannot tell, since one that hangs in the kernel looks
 * as if it ran. Nor can their CPU time, since one that polls may use as much as one that is
 * starved.
 */
final class Exertion {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Polling takes less than one such share of a core. */
  private static final int SHARES = 20;

  private Map<Long, Long> cpuNanos = Map.of();
  private long askedNanos = System.nanoTime();

  /** Whether any of the threads has computed since the last call. */
  boolean computed(Collection<Thread> threads) {
    Map<Long, Long> before = cpuNanos;
    cpuNanos = new HashMap<>();
    long sinceNanos = askedNanos;
    askedNanos = System.nanoTime();
    long usedNanos = 0;
    boolean running = false;
    for (Thread thread : threads) {
      long id = thread.threadId();
      long nanos = THREADS.getThreadCpuTime(id);
      cpuNanos.put(id, nanos);
      long gained = Math.max(0, nanos - before.getOrDefault(id, 0L));
      usedNanos += gained;
      running = running || (gained > 0 && runsJava(id));
    }
    return running || usedNanos * SHARES > askedNanos - sinceNanos;
  }

  private static boolean runsJava(long id) {
    ThreadInfo info = THREADS.getThreadInfo(id);
    return info != null && info.getThreadState() == Thread.State.RUNNABLE && !info.isInNative();
  }
}
