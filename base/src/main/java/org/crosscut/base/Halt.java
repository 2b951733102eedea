package org.crosscut.base;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends work that is no longer wanted, with the loops and background threads that it has started. An
 * interrupt would do that too, but it closes any file that the thread is using, even a voter's.
 */
public final class Halt {
  private static final ThreadLocal<@Nullable Halt> OWN = new ThreadLocal<>();

  private volatile @Nullable String reason;

  /** Runs work that this can end. */
  public <T> T govern(Supplier<T> work) {
    Halt outer = OWN.get();
    OWN.set(this);
    try {
      return work.get();
    } finally {
      OWN.set(outer);
    }
  }

  /** From now on, {@link #check} throws in that work. */
  public void call(String why) {
    reason = why;
  }

  /**
   * {@link Parallel} does this before each task, so only a long loop of one thread needs to.
   *
   * @throws Aborted if the calling thread's work has been halted
   */
  public static void check() {
    Halt own = OWN.get();
    String why = own == null ? null : own.reason;
    if (why != null) throw new Aborted(why);
  }

  /** Whether the calling thread does work that can be halted. */
  public static boolean governs() {
    return OWN.get() != null;
  }

  /** The task, as part of the calling thread's work on whichever thread it runs. */
  static Runnable passOn(Runnable task) {
    Halt own = OWN.get();
    if (own == null) return task;
    return () ->
        own.govern(() -> {
          task.run();
          return true;
        });
  }
}
