package org.crosscut.net.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;

/**
 * As {@link CompletableFuture#orTimeout}, which wakes its timer twice for each future. A timer
 * sleeps on while no new task comes first, so this one always has an empty task that is due soon.
 */
final class Timeouts implements AutoCloseable {
  private static final long SOON_MILLIS = 500;

  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().daemon().name("net-timer").factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  Timeouts() {
    timer.setRemoveOnCancelPolicy(true);
    var _ = timer.scheduleWithFixedDelay(() -> {}, SOON_MILLIS, SOON_MILLIS, MILLISECONDS);
  }

  void limit(CompletableFuture<?> future, Duration timeout) {
    Future<?> alarm =
        timer.schedule(
            () -> future.completeExceptionally(new TimeoutException()),
            timeout.toNanos(),
            NANOSECONDS);
    var _ = future.whenComplete((_, _) -> alarm.cancel(false));
  }

  /** The limits that are set still hold. */
  @Override
  public void close() {
    timer.shutdown();
  }
}
