package org.crosscut.net.socket;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.crosscut.base.Errors;
import org.crosscut.base.Periodic;
import org.crosscut.base.ThreadSupply;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The process's threads for blocking network work. They are platform threads, because the kernel
 * preempts those: on one core, a busy virtual thread would hold up every heartbeat.
 */
public final class Threads {
  /** Grows on demand, and lets idle threads go. Its threads never keep the process alive. */
  public static final ExecutorService POOL =
      new Pool(
          Thread.ofPlatform()
              .daemon()
              .name("net-", 0)
              .uncaughtExceptionHandler(Threads::loseTask)
              .factory());

  /**
   * Virtual threads, for connections that are many and mostly silent. Each must yield between large
   * pieces of work.
   */
  public static final ExecutorService LIGHT =
      Executors.newThreadPerTaskExecutor(
          Thread.ofVirtual()
              .name("light-", 0)
              .uncaughtExceptionHandler(Threads::loseTask)
              .factory());

  private Threads() {}

  /** Starts a task that repeats, and logs whatever it throws. */
  public static Periodic repeat(String name, Duration pause, Runnable task) {
    return repeat(name, () -> pause, task);
  }

  /** The same for a task that is seldom urgent, and says before each pause how long that is. */
  public static Periodic repeat(String name, Supplier<Duration> pause, Runnable task) {
    Logger log = LoggerFactory.getLogger(Threads.class);
    return new Periodic(
        name, pause, task, e -> log.error("{} failed, and will run again", name, e));
  }

  /** The pool replaces the thread. */
  private static void loseTask(Thread thread, Throwable cause) {
    LoggerFactory.getLogger(Threads.class).error("a task of {} failed", thread.getName(), cause);
    Errors.outlive(cause);
  }

  /**
   * A new thread inherits its starter's priority. A round's {@link org.crosscut.base.Background}
   * threads use this pool as the log does, so one thread of ordinary priority starts them all.
   */
  static final class Pool extends ThreadPoolExecutor {
    private static final long IDLE_SECONDS = 60;

    private final Executor starter = starter();

    Pool(ThreadFactory threads) {
      super(
          0, Integer.MAX_VALUE, IDLE_SECONDS, TimeUnit.SECONDS, new SynchronousQueue<>(), threads);
    }

    @Override
    public void execute(Runnable task) {
      if (!getQueue().offer(task)) {
        starter.execute(() -> hand(task));
      }
    }

    /**
     * If the system has no thread to give, the task waits for one, since its caller has gone on.
     */
    private void hand(Runnable task) {
      while (!ThreadSupply.attempt(() -> super.execute(task))) ThreadSupply.pause();
    }

    private static Executor starter() {
      ThreadPoolExecutor single =
          new ThreadPoolExecutor(
              1,
              1,
              0,
              TimeUnit.SECONDS,
              new LinkedBlockingQueue<>(),
              Thread.ofPlatform().daemon().name("net-starter").factory());
      single.prestartCoreThread();
      return single;
    }
  }
}
