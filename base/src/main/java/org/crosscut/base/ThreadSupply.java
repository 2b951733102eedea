package org.crosscut.base;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Gets threads from a host that may be at its limit of tasks, and remembers when it was. */
public final class ThreadSupply {
  private static final Duration RETRY = Duration.ofMillis(20);

  /** Short, since the caller may be what keeps its site in touch. */
  private static final int MOST_TRIES = 25;

  private static final Duration TOLD_FOR = Duration.ofSeconds(10);

  private static volatile long deniedNanos = System.nanoTime() - TOLD_FOR.toNanos();

  private ThreadSupply() {}

  /** Starts one of the threads that are supplied, and throws only if many in a row are denied. */
  public static Thread start(Supplier<Thread> unstarted) {
    for (int tries = 1; ; tries++) {
      Thread thread = unstarted.get();
      if (attempt(thread::start)) return thread;
      if (tries == MOST_TRIES) throw new OutOfMemoryError("unable to create native thread");
      pause();
    }
  }

  /** Runs something that starts a thread, and says whether the host gave it one. */
  public static boolean attempt(Runnable starting) {
    try {
      starting.run();
      return true;
    } catch (OutOfMemoryError e) {
      if (!isDenial(e)) throw e;
      deniedNanos = System.nanoTime();
      return false;
    }
  }

  /** Waits between two attempts. */
  public static void pause() {
    LockSupport.parkNanos(RETRY.toNanos());
  }

  /** For operators, if a thread was denied lately. */
  public static Optional<String> trouble() {
    return System.nanoTime() - deniedNanos < TOLD_FOR.toNanos()
        ? Optional.of("its host denies it new threads; raise the limit of tasks or processes")
        : Optional.empty();
  }

  /** The JVM has no class for this. */
  static boolean isDenial(Throwable failure) {
    return failure instanceof OutOfMemoryError
        && String.valueOf(failure.getMessage()).contains("native thread");
  }
}
