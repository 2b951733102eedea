package org.crosscut.ledger.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class MergeRoomTest {
  @Test
  @Timeout(120)
  void aMergeWaitsForRoom(@TempDir Path folder) throws IOException {
    AtomicLong freeBytes = new AtomicLong(20 << 20);
    try (PairStore store = new PairStore(new Scratch(folder.resolve("s"), freeBytes::get), 1)) {
      assertEquals(3, segmentsAfterAdding(3, store));
      freeBytes.set(1 << 30);
      assertEquals(1, segmentsAfterAdding(1, store));
    }
  }

  /** Each row is a segment of its own, and all have one key. */
  private static int segmentsAfterAdding(int rows, PairStore store) {
    for (int row = 0; row < rows; row++) store.add(0, 0, 7, 0, new Decimal().set(1, 0), 1);
    while (!store.compact() && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(1_000_000);
    }
    return store.currentRuns(0).size();
  }
}
