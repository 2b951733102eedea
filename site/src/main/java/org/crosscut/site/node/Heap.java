package org.crosscut.site.node;

import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.util.concurrent.atomic.AtomicBoolean;
import org.crosscut.base.Background;
import org.crosscut.base.Parallel;

/**
 * Has the operating system map a round's memory before the round needs it.
 *
 * <p>The first touch of a page is a fault, and on a virtual machine a slow one, taken in the middle
 * of a round's loop or of a pause of the collector. A node's heap never shrinks, so each page costs
 * that once. Java cannot raise a heap's least size while it runs, so this fills it and lets go.
 */
public final class Heap {
  /** Just under one of G1's regions, so that the collector never copies a block. */
  private static final int BLOCK_BYTES = (8 << 20) - 64;

  /** Enough to finish while the hub waits for uploads; faults mostly wait for each other. */
  private static final int THREADS = 4;

  private static final AtomicBoolean BUSY = new AtomicBoolean();
  private static volatile long reservedBytes;

  private Heap() {}

  /**
   * Starts to grow the heap to about this size, and at most to half its limit. An estimate that is
   * too low costs only the faults that it would have saved.
   */
  public static void reserve(long bytes) {
    long wanted = Math.min(bytes, Runtime.getRuntime().maxMemory() / 2);
    // Each filling also writes to all that is mapped already, so small steps would add up.
    boolean worthwhile = wanted > Math.max(reservedBytes * 9 / 8, Gauges.usedBytes());
    if (worthwhile && BUSY.compareAndSet(false, true)) {
      reservedBytes = wanted;
      Background.start("heap", () -> fill(wanted));
    }
  }

  /** The size with which the heap began. */
  public static long initialBytes() {
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getInit();
  }

  private static void fill(long bytes) {
    try {
      // Held softly, so that a round which overtakes this thread cannot run out of memory by it.
      Object[] blocks = new Object[Math.toIntExact(bytes / BLOCK_BYTES)];
      Parallel.forEach(
          THREADS,
          first -> {
            for (int i = first; i < blocks.length && Gauges.usedBytes() < bytes; i += THREADS) {
              blocks[i] = new SoftReference<>(new byte[BLOCK_BYTES]);
            }
          });
      Reference.reachabilityFence(blocks);
    } finally {
      BUSY.set(false);
    }
  }
}
