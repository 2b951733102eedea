package org.crosscut.net.rpc;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ThrottleTest {
  @Test
  void aCallWaitsUntilAnEarlierReplyHasLeft() throws Exception {
    Throttle throttle = new Throttle(100, Duration.ofDays(1));
    Throttle.Share first = throttle.share();
    first.set(60, true);
    FutureTask<Boolean> second = waiting(throttle, 60);
    first.close();
    assertTrue(second.get());
  }

  @Test
  void oneThatIsTooLargeGoesAloneAndIsNotOvertaken() throws Exception {
    Throttle throttle = new Throttle(100, Duration.ofDays(1));
    Throttle.Share first = throttle.share();
    first.await(10);
    FutureTask<Boolean> large = waiting(throttle, 1000);
    FutureTask<Boolean> small = waiting(throttle, 10);
    first.close();
    assertTrue(large.get() && small.get());
  }

  @Test
  void callersThatNeverReadHoldNobodyUpForGoodButASlowHandlerDoes() throws Exception {
    Throttle throttle = new Throttle(100, Duration.ofMillis(1));
    for (int call = 0; call < 10; call++) {
      Throttle.Share paused = throttle.share();
      paused.await(60);
      paused.set(60, true);
    }
    Throttle.Share slow = throttle.share();
    slow.await(60);
    FutureTask<Boolean> next = waiting(throttle, 60);
    Thread.sleep(50);
    assertFalse(next.isDone());
    slow.close();
    assertTrue(next.get());
  }

  private static FutureTask<Boolean> waiting(Throttle throttle, long bytes) {
    FutureTask<Boolean> call =
        new FutureTask<>(() -> {
          try (Throttle.Share share = throttle.share()) {
            share.await(bytes);
            return true;
          }
        });
    Thread caller = Thread.ofPlatform().daemon().start(call);
    while (caller.isAlive() && !caller.getState().name().endsWith("WAITING")) Thread.onSpinWait();
    assertFalse(call.isDone());
    return call;
  }
}
