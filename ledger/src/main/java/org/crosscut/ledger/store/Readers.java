package org.crosscut.ledger.store;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Keeps files mapped while they are being read. Closing an arena under a reader does not only fail
 * the read: the JVM also interrupts its thread, which may be the one that applies the log. A lock
 * would let a background thread hold readers up, so they are only counted.
 */
final class Readers {
  private static final long POLL_NANOS = 200_000;

  private volatile AtomicInteger present = new AtomicInteger();

  /** The reading must find its files afresh, and keep nothing of their mappings. */
  <T> T during(Supplier<T> reading) {
    Runnable leave = enter();
    try {
      return reading.get();
    } finally {
      leave.run();
    }
  }

  /** The same for a reading that lasts until the result is run, once. */
  Runnable enter() {
    while (true) {
      AtomicInteger joined = present;
      joined.incrementAndGet();
      if (joined == present) return joined::decrementAndGet;
      joined.decrementAndGet();
    }
  }

  /** Waits for the readings that have begun. Files that none can find any more may then go. */
  synchronized void await() {
    AtomicInteger earlier = present;
    present = new AtomicInteger();
    while (earlier.get() > 0) {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }
}
