package org.crosscut.site.node;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LoopTest {
  @Test
  void aStepThatThrowsIsATroubleUntilOneSucceeds() {
    AtomicBoolean failing = new AtomicBoolean(true);
    try (Loop loop = new Loop("test", 1)) {
      loop.start(
          Thread.ofPlatform().daemon(),
          () -> {
            if (failing.get()) throw new InternalError("as from a mapped file");
          });
      while (loop.trouble().isEmpty()) Thread.yield();
      assertTrue(loop.trouble().orElseThrow().contains("InternalError"));
      failing.set(false);
      while (loop.trouble().isPresent()) Thread.yield();
    }
  }
}
