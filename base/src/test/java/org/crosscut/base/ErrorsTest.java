package org.crosscut.base;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class ErrorsTest {
  @Test
  void aShortageThatPassesEndsNoProcess() {
    assertFalse(
        Errors.endsMoreThanItsThread(new OutOfMemoryError("unable to create native thread")));
    assertFalse(Errors.endsMoreThanItsThread(new NoRoom("a round is too large", 1)));
    assertTrue(Errors.endsMoreThanItsThread(new OutOfMemoryError("Metaspace")));
    assertTrue(
        Errors.endsMoreThanItsThread(new NoClassDefFoundError("Could not initialize class")));
  }
}
