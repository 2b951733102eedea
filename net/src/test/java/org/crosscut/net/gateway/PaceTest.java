package org.crosscut.net.gateway;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class PaceTest {
  private final Pace pace = new Pace();
  private long nowMillis;

  @Test
  void aSlowLinkIsFastAgainOnlyAfterMoreThanABufferOfQuickChunks() {
    pass(64, 100);
    assertFalse(pace.isSlow());
    pass(16, 300);
    assertTrue(pace.isSlow());
    assertFalse(pass(64, 0) || pass(64, 300));
    assertTrue(pace.isSlow());
    assertTrue(pass(256, 5));
    assertFalse(pace.isSlow());
  }

  @Test
  void theTimeBetweenRoundsIsNotHeldAgainstALink() {
    for (int round = 0; round < 10; round++) {
      nowMillis += 86_400_000;
      pass(20, 5);
      assertFalse(pace.isSlow());
    }
  }

  private boolean pass(int chunks, long millisAChunk) {
    boolean provedFast = false;
    for (int chunk = 0; chunk < chunks; chunk++) {
      nowMillis += millisAChunk;
      provedFast |= pace.passed(nowMillis);
    }
    return provedFast;
  }
}
