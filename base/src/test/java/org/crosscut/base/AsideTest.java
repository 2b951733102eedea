package org.crosscut.base;

import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.api.Test;

class AsideTest {
  /** A rank tells a full heap from a bug by the type, and refuses the round with that cause. */
  @Test
  void theCallerGetsTheVeryErrorThatEndedTheWork() {
    OutOfMemoryError full = new OutOfMemoryError("planted");
    try (Aside<Void> work =
        new Aside<>(
            "test",
            () -> {
              throw full;
            })) {
      assertSame(full, assertThrows(Throwable.class, work::await));
    }
  }
}
