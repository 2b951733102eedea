package org.crosscut.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/** Waiting, and work that mostly waits, with unchecked failures. */
public final class Tasks {
  private static final Duration POLL = Duration.ofMillis(50);

  /** Work on one item. */
  @FunctionalInterface
  public interface Task<T, R> {
    R run(T item) throws IOException;
  }

  private Tasks() {}

  /** Runs the task on all items at once. The first failure interrupts the rest and is thrown. */
  public static <T, R> List<R> map(List<T> items, Task<T, R> task) {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      var finished = new ExecutorCompletionService<R>(threads);
      List<Future<R>> results = new ArrayList<>();
      items.forEach(item -> results.add(finished.submit(() -> task.run(item))));
      try {
        for (int left = items.size(); left > 0; left--) {
          result(finished.take());
        }
      } catch (InterruptedException e) {
        throw interrupted(e);
      } finally {
        threads.shutdownNow();
      }
      return results.stream().map(Future::resultNow).toList();
    }
  }

  /** Waits for a result, and throws its failure as it was thrown. */
  public static <R> R result(Future<R> future) {
    try {
      return future.get();
    } catch (InterruptedException e) {
      throw interrupted(e);
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case RuntimeException unchecked -> throw unchecked;
        case Error error -> throw error;
        case IOException io -> throw new UncheckedIOException(io);
        case null, default -> throw new IllegalStateException(e);
      }
    }
  }

  /** Polls until the condition holds, and returns whether it did in time. */
  public static boolean await(Duration patience, BooleanSupplier condition) {
    long deadline = System.nanoTime() + patience.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      sleep(POLL);
    }
    return true;
  }

  public static void sleep(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      throw interrupted(e);
    }
  }

  /** Restores the thread's flag, and returns the failure to throw. */
  public static Failure interrupted(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new Failure("interrupted.", cause);
  }
}
