package org.crosscut.base;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A task that repeats on a thread of its own until it is closed, whatever it throws. A scheduled
 * executor would end the schedule at the first exception, and tell nobody.
 */
public final class Periodic implements AutoCloseable {
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Thread thread;

  /** Starts at once, with a pause before each run. */
  public Periodic(String name, Duration pause, Runnable task, Consumer<Throwable> onFailure) {
    this(name, () -> pause, task, onFailure);
  }

  /** The same, asking for each pause. */
  public Periodic(
      String name, Supplier<Duration> pause, Runnable task, Consumer<Throwable> onFailure) {
    thread =
        ThreadSupply.start(() ->
            Thread.ofPlatform()
                .daemon()
                .name(name)
                .unstarted(() -> repeat(pause, task, onFailure)));
  }

  private void repeat(Supplier<Duration> pause, Runnable task, Consumer<Throwable> onFailure) {
    while (closed.getCount() > 0) {
      try {
        if (!closed.await(pause.get().toNanos(), TimeUnit.NANOSECONDS)) task.run();
      } catch (InterruptedException | RuntimeException | Error e) {
        Errors.outlive(e);
        if (closed.getCount() > 0) onFailure.accept(e);
      }
    }
  }

  /** Interrupts a run that is under way, and does not wait for it. */
  @Override
  public void close() {
    closed.countDown();
    thread.interrupt();
  }

  /** Waits, after {@link #close}, until the last run has ended or the caller is interrupted. */
  public void awaitEnd() {
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
