package org.crosscut.site;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DiskTurnTest {
  @Test
  @Timeout(60)
  void oneHangIsWaitedForOnlyOnce() {
    DiskTurn turn = new DiskTurn(Duration.ofMillis(100));
    assertTrue(turn.take());
    assertFalse(
        CompletableFuture.supplyAsync(() -> IntStream.range(0, 10_000).anyMatch(_ -> turn.take()))
            .join());
    turn.end();
    assertTrue(CompletableFuture.supplyAsync(turn::take).join());
  }
}
