package org.crosscut.base;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class PeriodicTest {
  @Test
  void aTaskThatThrowsIsReportedAndRunsAgain() throws InterruptedException {
    AtomicInteger runs = new AtomicInteger();
    BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    Runnable task =
        () -> {
          if (runs.incrementAndGet() == 1) throw new IllegalStateException("first");
          throw new StackOverflowError("later");
        };
    try (Periodic _ = new Periodic("test", Duration.ofMillis(1), task, failures::add)) {
      assertEquals("first", failures.take().getMessage());
      assertEquals("later", failures.take().getMessage());
      assertEquals("later", failures.take().getMessage());
    }
  }
}
