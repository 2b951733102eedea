package org.crosscut.ledger.store;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a large dictionary a {@link Memo} while a bulk load goes through this node, and takes the
 * memory back soon after. It is at most a twelfth of what the heap may have.
 */
final class MemoKeeper implements AutoCloseable {
  private static final long SPAN_MILLIS = 500;
  private static final int QUIET_SPANS = 10;
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 12;

  /** A larger one begins empty, so it grows seldom and by much. */
  private static final int GROWTH = 4;

  private final int largeRecords;
  private final long busyLookups;
  private final Readers readers;
  private final Supplier<Extent> extent;
  private final AtomicLong lookups = new AtomicLong();
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Tidier thread = Tidier.urgent("ledger-ids-memo", this::keep);
  private volatile @Nullable Memo memo;

  MemoKeeper(int largeRecords, Readers readers, Supplier<Extent> extent) {
    this.largeRecords = largeRecords;
    this.busyLookups = largeRecords / 8 + 1L;
    this.readers = readers;
    this.extent = extent;
  }

  /** For one of the {@link Readers}, which is about to look so many records up. */
  @Nullable Memo lend(int count, Extent among) {
    long all = lookups.addAndGet(count);
    Memo kept = memo;
    if (kept == null && all >= busyLookups && thread.isIdle()) thread.wake();
    return kept != null && kept.holes == among.holes ? kept : null;
  }

  @Override
  public void close() {
    closed.countDown();
    thread.close();
  }

  private void keep() {
    lookups.set(0);
    try {
      for (int left = 1; left > 0 && !closed.await(SPAN_MILLIS, TimeUnit.MILLISECONDS); left--) {
        if (lookups.getAndSet(0) >= busyLookups) {
          fit(extent.get());
          left = 1 + QUIET_SPANS;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      drop();
    }
  }

  private void fit(Extent now) {
    long neededBytes = (long) now.size() * Memo.ENTRY_BYTES;
    Memo kept = memo;
    boolean suffices =
        kept != null
            && kept.holes == now.holes
            && kept.bytes() >= Math.min(neededBytes, MOST_BYTES - Memo.LINE_BYTES);
    if (suffices || now.size() < largeRecords) return;
    drop();
    long bytes = GROWTH * neededBytes;
    try {
      memo = new Memo(2 * bytes > MOST_BYTES ? MOST_BYTES : bytes, now.holes);
    } catch (OutOfMemoryError _) {
      // The system has none to give, and the load goes on without.
    }
  }

  private void drop() {
    Memo kept = memo;
    if (kept == null) return;
    memo = null;
    readers.await();
    kept.close();
  }
}
