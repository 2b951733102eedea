package org.crosscut.site.node;

import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.crosscut.base.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that takes a step whenever it is woken, and often anyway, whatever a step throws. */
final class Loop implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Loop.class);

  private final String name;
  private final LongSupplier tickMillis;
  private final Semaphore wakeups = new Semaphore(0);
  private volatile @Nullable String failure;
  private volatile boolean closed;

  Loop(String name, long tickMillis) {
    this(name, () -> tickMillis);
  }

  Loop(String name, LongSupplier tickMillis) {
    this.name = name;
    this.tickMillis = tickMillis;
  }

  void start(Thread.Builder thread, Runnable step) {
    thread.name(name).start(() -> run(step));
  }

  void wake() {
    wakeups.release();
  }

  /** For operators, while steps fail. */
  Optional<String> trouble() {
    return Optional.ofNullable(failure)
        .map(kind -> "its thread '%s' keeps failing with %s; see its log".formatted(name, kind));
  }

  private void run(Runnable step) {
    while (!closed) {
      try {
        step.run();
        failure = null;
      } catch (RuntimeException | Error e) {
        Errors.outlive(e);
        String kind = e.getClass().getSimpleName();
        if (!kind.equals(failure)) LOG.error("a step failed, and will be tried again", e);
        failure = kind;
      }
      try {
        if (wakeups.tryAcquire(tickMillis.getAsLong(), TimeUnit.MILLISECONDS))
          wakeups.drainPermits();
      } catch (InterruptedException e) {
        LOG.debug("a step left its thread interrupted");
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    wake();
  }
}
