package org.crosscut.base;

import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Scratch space for a loop's tasks. It makes no more pieces than are in use at once. */
public final class Pool<T> {
  private final Deque<T> idle = new ConcurrentLinkedDeque<>();
  private final Supplier<T> make;

  public Pool(Supplier<T> make) {
    this.make = make;
  }

  /** Lends the piece that came back last, which is most likely still in this core's cache. */
  public <R> R lend(Function<T, R> task) {
    T found = idle.pollFirst();
    T piece = found == null ? make.get() : found;
    R result = task.apply(piece);
    idle.addFirst(piece);
    return result;
  }

  /** The same for a task with no result. */
  public void use(Consumer<T> task) {
    var _ =
        lend(piece -> {
          task.accept(piece);
          return piece;
        });
  }

  /** All that were made, once none is in use. */
  public List<T> all() {
    return List.copyOf(idle);
  }
}
