package org.crosscut.ledger;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.crosscut.base.Unavailable;

/** Has batches wait their turn, so that together they hold no more than a part of the heap. */
final class HeapShare {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** The server's threads bound what these take, so a feed never waits for a bulk load. */
  private static final int SMALL_BYTES = 1 << 14;

  /** Gives the bytes back when it is closed. */
  interface Turn extends AutoCloseable {
    @Override
    void close();
  }

  private final Semaphore free;

  /** One part in so many, and at least the largest batch. */
  HeapShare(int parts) {
    long bytes = Runtime.getRuntime().maxMemory() / parts;
    free = new Semaphore(Math.clamp(bytes, Intake.MAX_BATCH_BYTES, Integer.MAX_VALUE), true);
  }

  /**
   * @throws Unavailable if the bytes are not free soon
   */
  Turn take(int bytes) {
    if (bytes <= SMALL_BYTES) return () -> {};
    try {
      if (free.tryAcquire(bytes, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)) {
        return () -> free.release(bytes);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new Unavailable(Intake.BUSY);
  }
}
