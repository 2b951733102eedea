package org.crosscut.base;

import java.util.function.Consumer;

/**
 * Tells the errors that cost one piece of work from those that no process outlives. A class whose
 * initializer has failed, if only for want of a thread, stays unusable for good. Whoever catches an
 * {@link Error} passes it through here.
 */
public final class Errors {
  private static volatile Consumer<Throwable> onFatal = _ -> {};

  private Errors() {}

  /**
   * Has the process end after such an error, and after one that ends a thread: whatever that thread
   * did might never be done again.
   */
  public static void endProcessWith(Consumer<Throwable> ending) {
    onFatal = ending;
    Thread.setDefaultUncaughtExceptionHandler((thread, cause) -> {
      System.err.println("The thread " + thread.getName() + " has failed");
      cause.printStackTrace(System.err);
      if (endsMoreThanItsThread(cause)) ending.accept(cause);
    });
  }

  /**
   * A thread that is meant to last catches these two. So they only end one that a pool replaces, or
   * one of passing work such as a rehearsal.
   */
  static boolean endsMoreThanItsThread(Throwable cause) {
    return cause instanceof Error && !(cause instanceof NoRoom) && !ThreadSupply.isDenial(cause);
  }

  /** Returns only if the process can go on after this. */
  public static void outlive(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof NoClassDefFoundError || cause instanceof ExceptionInInitializerError) {
        onFatal.accept(cause);
      }
    }
  }

  /** The end of a sentence about a node. It may leave the site, so it quotes no message. */
  public static String describe(Throwable failure) {
    return ThreadSupply.isDenial(failure)
        ? "could not start a thread"
        : "failed with " + failure.getClass().getSimpleName();
  }
}
