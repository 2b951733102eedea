package org.crosscut.base;

import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;

/** Work on a {@link Background} thread of its own, for a caller that has other things to do. */
public final class Aside<T> implements AutoCloseable {
  private final FutureTask<T> task;
  private final Thread thread;

  /** Starts the work. It must not use a {@code Team}, which belongs to the caller's thread. */
  public Aside(String name, Supplier<T> work) {
    task = new FutureTask<>(work::get);
    thread = Background.start(name, task);
  }

  /** The result, or else what the work threw. */
  public T await() {
    try {
      return task.get();
    } catch (ExecutionException e) {
      Thrown.rethrow(e.getCause());
      throw new AssertionError("a task failed with no cause", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted", e);
    }
  }

  /** Interrupts work that is still running, and waits until it has ended. */
  public void stop() {
    Background.stop(List.of(thread));
  }

  /** Interrupts work that is still running. */
  @Override
  public void close() {
    task.cancel(true);
  }
}
