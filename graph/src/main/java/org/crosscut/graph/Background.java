package org.crosscut.graph;

/**
 * Threads that give way to those that answer clients.
 *
 * <p>A low priority is not enough: a thread that wakes on a core where one is running may wait for
 * the next tick, several times in one request. A thread in Linux's {@code SCHED_IDLE} class loses
 * its core at once. Where {@link Scheduler} does nothing, these are ordinary threads.
 *
 * <p>The class is inherited and cannot be left without privileges, so a background thread must not
 * start one that will serve clients.
 */
public final class Background {
  private Background() {}

  /** Starts a daemon thread in the background. */
  public static Thread start(String name, Runnable task) {
    Thread thread = unstarted(name, task);
    thread.start();
    return thread;
  }

  /** A daemon thread that will run in the background. */
  public static Thread unstarted(String name, Runnable task) {
    return Thread.ofPlatform()
        .daemon()
        .name(name)
        .unstarted(() -> {
          Scheduler.runOnlyWhenIdle();
          task.run();
        });
  }
}
