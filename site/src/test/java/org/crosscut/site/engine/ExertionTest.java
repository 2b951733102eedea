package org.crosscut.site.engine;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A thread that is always found running, and is looked at so seldom that its share is nothing. */
@Timeout(60)
class ExertionTest {
  private final Exertion exertion = new Exertion(0);
  private final AtomicLong turns = new AtomicLong();
  private final AtomicLong waitsDue = new AtomicLong();
  private final Thread thread = Thread.ofPlatform().daemon().start(this::spin);
  private long nowNanos;

  @AfterEach
  void stop() {
    thread.interrupt();
  }

  @Test
  void aThreadThatPollsDoesNotComputeThoughItIsCaughtBetweenTwoWaits() {
    for (int look = 0; look < 5; look++) {
      waitsDue.set(1);
      while (waitsDue.get() > 0) Thread.onSpinWait();
      assertFalse(look());
    }
  }

  @Test
  void aStarvedThreadComputes() {
    assertTrue(IntStream.range(0, 3).anyMatch(_ -> look()));
  }

  private boolean look() {
    long seen = turns.get();
    while (turns.get() < seen + 100_000) Thread.onSpinWait();
    nowNanos += Duration.ofHours(1).toNanos();
    return exertion.computed(List.of(thread), nowNanos);
  }

  private void spin() {
    while (!Thread.currentThread().isInterrupted()) {
      if (waitsDue.get() > 0) {
        LockSupport.parkNanos(1000);
        waitsDue.decrementAndGet();
      }
      turns.incrementAndGet();
    }
  }
}
