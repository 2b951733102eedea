package org.crosscut.lab.bench;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Makes calls at a fixed rate whether or not earlier ones have returned, and times each from the
 * moment it was due. A stall therefore counts against every call that it delays.
 */
public final class OpenLoop {
  private static final int SIGNIFICANT_DIGITS = 3;

  private OpenLoop() {}

  /** {@code prepare} makes call number i ahead of its time. The first failed call is thrown. */
  public static Histogram run(double callsASecond, Duration length, IntFunction<Runnable> prepare) {
    Histogram micros = new ConcurrentHistogram(SIGNIFICANT_DIGITS);
    AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
    long began = System.nanoTime();
    try (ExecutorService callers = Executors.newCachedThreadPool()) {
      for (int i = 0; i < callsASecond * length.toSeconds() && failure.get() == null; i++) {
        Runnable call = prepare.apply(i);
        long due = began + (long) (i * 1e9 / callsASecond);
        while (System.nanoTime() < due) {
          LockSupport.parkNanos(due - System.nanoTime());
        }
        callers.execute(() -> {
          try {
            call.run();
            micros.recordValue((System.nanoTime() - due) / 1000);
          } catch (RuntimeException e) {
            failure.compareAndSet(null, e);
          }
        });
      }
    }
    if (failure.get() instanceof RuntimeException e) {
      throw e;
    }
    return micros;
  }

  public static String summary(Histogram micros) {
    return "p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, worst %.0f ms, of %,d"
        .formatted(
            micros.getValueAtPercentile(50) / 1e3,
            micros.getValueAtPercentile(99) / 1e3,
            micros.getValueAtPercentile(99.9) / 1e3,
            micros.getMaxValue() / 1e3,
            micros.getTotalCount());
  }
}
