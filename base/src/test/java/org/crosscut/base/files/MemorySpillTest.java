package org.crosscut.base.files;

import static org.crosscut.base.files.SpareMemory.LOAN_BYTES;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.lang.foreign.MemorySegment;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.crosscut.base.Parallel;
import org.crosscut.base.Unavailable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class MemorySpillTest {
  private static final int PARTS = 40;

  private final AtomicLong spareBytes = new AtomicLong(3L * LOAN_BYTES);
  private final SpareMemory memory = new SpareMemory(spareBytes::get);
  private final long[] offsets = new long[PARTS];

  private static int[] part(int number, int version) {
    int length = new SplittableRandom(number).nextInt(200_000);
    return new SplittableRandom(PARTS * version + number).ints(length).toArray();
  }

  private void fill(MemorySpill spill) {
    Parallel.forEach(
        PARTS,
        i -> {
          offsets[i] = spill.reserve(4L * part(i, 0).length);
          spill.write(offsets[i], MemorySegment.ofArray(part(i, 0)));
        });
  }

  private void check(MemorySpill spill, int number, int version) {
    int[] read = new int[part(number, version).length];
    spill.read(offsets[number], MemorySegment.ofArray(read));
    assertArrayEquals(part(number, version), read);
  }

  private void awaitAtMost(long bytes) throws InterruptedException {
    while (memory.heldBytes() > bytes) Thread.sleep(5);
  }

  @Test
  void noByteIsLostWhileLoansComeAndGo() throws InterruptedException {
    try (MemorySpill spill = new MemorySpill(memory)) {
      try (var _ = memory.open()) {
        fill(spill);
        assertEquals(3L * LOAN_BYTES, memory.heldBytes());
        for (int turn = 0; turn < 20; turn++) {
          int version = turn;
          spareBytes.set(turn * 7L % 10 * LOAN_BYTES);
          memory.open().close();
          Parallel.forEach(
              PARTS,
              i -> {
                check(spill, i, version);
                spill.write(offsets[i], MemorySegment.ofArray(part(i, version + 1)));
              });
          awaitAtMost(spareBytes.get());
        }
      }
      awaitAtMost(0);
      Parallel.forEach(PARTS, i -> check(spill, i, 20));
    }
  }

  @Test
  void whatIsCutOffOrClosedIsFreedAndCannotBeRead() throws InterruptedException {
    MemorySegment word = MemorySegment.ofArray(new int[1]);
    try (var _ = memory.open()) {
      MemorySpill spill = new MemorySpill(memory);
      fill(spill);
      spill.truncate(0);
      awaitAtMost(0);
      assertThrows(Unavailable.class, () -> spill.read(0, word));
      spill.write(0, word);
      spill.close();
      assertThrows(Unavailable.class, () -> spill.write(0, word));
      awaitAtMost(0);
    }
  }

  @Test
  void aBlockThatTheDiskDidNotTakeIsNeverReadAsZeros() throws InterruptedException {
    MemorySegment word = MemorySegment.ofArray(new int[] {7});
    spareBytes.set(LOAN_BYTES);
    try (MemorySpill spill = new MemorySpill(memory)) {
      try (var _ = memory.open()) {
        spill.write(0, word);
        // An interrupt breaks the file.
        Thread.currentThread().interrupt();
        assertThrows(Unavailable.class, () -> spill.write(LOAN_BYTES, word));
        var _ = Thread.interrupted();
      }
      awaitAtMost(0);
      assertThrows(Unavailable.class, () -> spill.read(0, word));
    }
  }
}
