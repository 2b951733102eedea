package org.crosscut.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class EngineHeapTest {
  private static final long GIB = 1L << 30;

  @Test
  void inOneBudgetBothHeapsMayBeFullAtOnce() {
    for (long limit = 2 * GIB; limit <= 64 * GIB; limit *= 2) {
      long both = limit / 4 + JvmOptions.engineHeapBytes(limit, limit / 4, true);
      assertTrue(both <= limit - GIB && both > limit / 3);
    }
    assertThrows(
        IllegalArgumentException.class, () -> JvmOptions.engineHeapBytes(8 * GIB, 7 * GIB, true));
    assertEquals(6 * GIB, JvmOptions.engineHeapBytes(8 * GIB, 6 * GIB, false));
  }
}
