package org.crosscut.hub.round;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.crosscut.base.Aborted;
import org.crosscut.base.Background;
import org.crosscut.base.Thrown;
import org.jspecify.annotations.Nullable;

/** Waits on several sources at once, a thread each, and hands their items over as they come. */
final class Feed<T> implements AutoCloseable {
  /** Beyond this the sources wait, so the limits of whatever they read from still apply. */
  private static final int MOST_WAITING = 64;

  /** Gives all its items to the sink, and must end if it is interrupted. */
  @FunctionalInterface
  interface Source<T> {
    void run(Consumer<T> sink);
  }

  private final Queue<T> waiting = new ArrayDeque<>();
  private final List<Thread> threads = new ArrayList<>();
  private int running;
  private @Nullable Throwable failure;

  private Feed(int sources) {
    this.running = sources;
  }

  /**
   * Gives all items to {@code batches}, on this thread. A source's failure is thrown here.
   *
   * @param guard fails as a source may, but is not waited for; it must end if it is interrupted
   */
  static <T> void drain(List<Source<T>> sources, Runnable guard, Consumer<List<T>> batches) {
    try (Feed<T> feed = new Feed<>(sources.size())) {
      feed.start(guard);
      for (Source<T> source : sources) {
        feed.start(() -> {
          source.run(feed::put);
          feed.end();
        });
      }
      for (List<T> batch = feed.take(); !batch.isEmpty(); batch = feed.take()) {
        batches.accept(batch);
      }
    }
  }

  private void start(Runnable work) {
    Runnable reporting =
        () -> {
          try {
            work.run();
          } catch (RuntimeException | Error e) {
            fail(e);
          }
        };
    threads.add(Background.start("feed", reporting));
  }

  private synchronized void put(T item) {
    while (waiting.size() >= MOST_WAITING) {
      await();
    }
    waiting.add(item);
    notifyAll();
  }

  private synchronized void end() {
    running--;
    notifyAll();
  }

  private synchronized void fail(Throwable cause) {
    failure = failure == null ? cause : failure;
    notifyAll();
  }

  private synchronized List<T> take() {
    while (failure == null && waiting.isEmpty() && running > 0) {
      await();
    }
    Thrown.rethrow(failure);
    List<T> batch = List.copyOf(waiting);
    waiting.clear();
    notifyAll();
    return batch;
  }

  @SuppressWarnings("WaitNotInLoop")
  private synchronized void await() {
    try {
      wait();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted", e);
    }
  }

  /** It waits, or a source could take a message of the next attempt. */
  @Override
  public void close() {
    Background.stop(threads);
  }
}
