package org.crosscut.client.input;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.crosscut.client.Tasks;

/** Passes items on, in order, to a sink that runs on a second thread. It belongs to one thread. */
final class Relay<T> implements Consumer<T>, AutoCloseable {
  private static final int ITEMS_A_CHUNK = 4096;
  private static final int MOST_WAITING_CHUNKS = 16;

  private final Consumer<T> sink;
  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private final Queue<Future<?>> waiting = new ArrayDeque<>();
  private List<T> chunk = new ArrayList<>(ITEMS_A_CHUNK);

  Relay(Consumer<T> sink) {
    this.sink = sink;
  }

  @Override
  public void accept(T item) {
    chunk.add(item);
    if (chunk.size() == ITEMS_A_CHUNK) {
      handOver(MOST_WAITING_CHUNKS);
    }
  }

  /** Waits until the sink has had every item, and throws what it threw. */
  void finish() {
    handOver(0);
  }

  private void handOver(int mostWaiting) {
    List<T> full = chunk;
    chunk = new ArrayList<>(ITEMS_A_CHUNK);
    waiting.add(thread.submit(() -> full.forEach(sink)));
    while (waiting.size() > mostWaiting) {
      Tasks.result(waiting.remove());
    }
  }

  @Override
  public void close() {
    thread.close();
  }
}
