package org.crosscut.bank.round.build;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Supplier;

/** Lends out scratch space, so that a parallel loop makes one for each thread and not each task. */
public final class Spares<T> {
  private final Queue<T> idle = new ConcurrentLinkedQueue<>();
  private final Supplier<T> maker;

  public Spares(Supplier<T> maker) {
    this.maker = maker;
  }

  public <R> R lend(Function<T, R> user) {
    T spare = idle.poll();
    T lent = spare == null ? maker.get() : spare;
    R result = user.apply(lent);
    idle.add(lent);
    return result;
  }

  /** All that were made, once none is in use. */
  List<T> all() {
    return List.copyOf(idle);
  }
}
