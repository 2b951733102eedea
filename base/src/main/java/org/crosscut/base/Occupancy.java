package org.crosscut.base;

/** How much of the heap is taken: by objects, and by arrays on their way. */
final class Occupancy {
  static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** G1's, as a node sets it. No array crosses their borders unless it has whole ones to itself. */
  private static final long REGION_BYTES = 8 << 20;

  private static final long HEADER_BYTES = 16;

  /** Up to here, dead objects may count as live. The rest is for the collector and for clients. */
  private static final long AMPLE_BYTES = HEAP_BYTES - Math.max(3 * REGION_BYTES, HEAP_BYTES / 16);

  /** For what is live. It is lower, so that work near it does not pay a collection at each step. */
  static final long LIMIT_BYTES = AMPLE_BYTES - Math.max(REGION_BYTES, HEAP_BYTES / 32);

  private static final long PROMISE_NANOS = 2_000_000_000;

  private long promisedBytes;

  /** What an array takes among others of its size. */
  static long footprint(long bytes) {
    long whole = bytes + HEADER_BYTES;
    return whole > REGION_BYTES / 2
        ? Math.ceilDiv(whole, REGION_BYTES) * REGION_BYTES
        : REGION_BYTES / (REGION_BYTES / whole);
  }

  synchronized boolean hasAmple(long bytes) {
    return takenBytes() + bytes <= AMPLE_BYTES;
  }

  /** Whether the JVM would survive it. */
  synchronized boolean canHold(long bytes) {
    return takenBytes() + bytes <= HEAP_BYTES - 2 * REGION_BYTES;
  }

  synchronized boolean tryPromise(long bytes) {
    boolean ample = hasAmple(bytes);
    if (ample) promise(bytes);
    return ample;
  }

  synchronized void promise(long bytes) {
    promisedBytes += bytes;
  }

  /** By how much these bytes would pass the limit. Only a full collection tells what is live. */
  synchronized long lackingAfterCollection(long bytes) {
    System.gc();
    // An array counts twice between its allocation and the news of it.
    long deadlineNanos = System.nanoTime() + PROMISE_NANOS;
    try {
      while (promisedBytes > 0
          && takenBytes() + bytes > LIMIT_BYTES
          && deadlineNanos - System.nanoTime() > 0) {
        wait(1);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return takenBytes() + bytes - LIMIT_BYTES;
  }

  synchronized boolean canHoldAfterCollection(long bytes) {
    System.gc();
    return canHold(bytes);
  }

  private long takenBytes() {
    Runtime runtime = Runtime.getRuntime();
    long committedBytes;
    long freeBytes;
    do {
      committedBytes = runtime.totalMemory();
      freeBytes = runtime.freeMemory();
    } while (committedBytes != runtime.totalMemory());
    return committedBytes - freeBytes + promisedBytes;
  }
}
