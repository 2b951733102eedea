package org.crosscut.bank.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ThrottleTest {
  private static final byte[] BODY = new byte[60];

  @Test
  void aCallWaitsUntilAnEarlierReplyHasLeft() throws Exception {
    Throttle throttle = new Throttle((_, body) -> body.clone(), 100, Duration.ofDays(1));
    byte[] first = throttle.handle("a", BODY);
    throttle.handle("b", BODY);
    FutureTask<byte[]> third = new FutureTask<>(() -> throttle.handle("c", BODY));
    Thread caller = Thread.ofPlatform().daemon().start(third);
    while (caller.isAlive() && caller.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }
    assertFalse(third.isDone());
    throttle.replied(first);
    assertEquals(BODY.length, third.get().length);
  }

  @Test
  void callersThatNeverReadHoldNobodyUpForGood() throws Exception {
    Throttle throttle = new Throttle((_, body) -> body.clone(), 100, Duration.ofMillis(1));
    for (int call = 0; call < 10; call++) {
      assertEquals(BODY.length, throttle.handle("paused", BODY).length);
    }
  }
}
