package org.crosscut.net.socket;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * The process's threads for blocking network work. They are platform threads, because the kernel
 * preempts those: on one core, a busy virtual thread would hold up every heartbeat.
 */
public final class Threads {
  /** Grows on demand, and lets idle threads go. Its threads never keep the process alive. */
  public static final ExecutorService POOL =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("net-", 0).factory());

  private Threads() {}
}
