package org.crosscut.base;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HaltTest {
  private final Halt halt = new Halt();

  @Test
  void nestedLoopsEndOnEveryThreadAndOtherWorkGoesOn() {
    AtomicInteger turns = new AtomicInteger();
    Runnable endless =
        () -> {
          while (true) {
            Parallel.forEach(
                2,
                _ -> {
                  if (turns.incrementAndGet() == 10_000) halt.call("cancelled");
                });
          }
        };
    Aborted thrown =
        assertThrows(
            Aborted.class,
            () ->
                halt.govern(() ->
                    new Aside<>(
                            "loops",
                            () ->
                                Parallel.map(
                                    8,
                                    _ -> {
                                      endless.run();
                                      return 0;
                                    }))
                        .await()));
    assertEquals("cancelled", thrown.getMessage());
    assertEquals(1000, Parallel.sum(1000, 1, (_, _) -> Parallel.sum(1, 1, (_, _) -> 1)));
  }
}
