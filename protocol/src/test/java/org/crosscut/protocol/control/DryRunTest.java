package org.crosscut.protocol.control;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DryRunTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aRoundReachesItsEndWithoutWaitingForAnyHeartbeat() {
    assertTrue(DryRun.run().finished());
  }
}
