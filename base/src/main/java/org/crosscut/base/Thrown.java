package org.crosscut.base;

import org.jspecify.annotations.Nullable;

/** Brings what one thread has thrown to another that waits for it. */
public final class Thrown {
  private Thrown() {}

  /**
   * Throws the failure, if there is one. It keeps its type, by which a rank tells a refusal or a
   * full heap from a bug.
   */
  public static void rethrow(@Nullable Throwable failure) {
    switch (failure) {
      case null -> {}
      case RuntimeException e -> throw e;
      case Error e -> throw e;
      default -> throw new IllegalStateException("work on another thread failed", failure);
    }
  }
}
