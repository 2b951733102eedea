package org.crosscut.base.files;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.crosscut.base.Parallel;
import org.crosscut.base.Unavailable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillTest {
  private static byte[] part(int seed) {
    Random random = new Random(seed);
    byte[] bytes = new byte[random.nextInt(5000)];
    random.nextBytes(bytes);
    return bytes;
  }

  @Test
  void whatThreadsAppendAtOnceIsReadAndMappedWhole() {
    long[] offsets = new long[200];
    try (Spill spill = new Spill();
        Arena arena = Arena.ofConfined()) {
      Parallel.forEach(offsets.length, i -> offsets[i] = spill.append(ByteBuffer.wrap(part(i))));
      for (int i = 0; i < offsets.length; i++) {
        byte[] read = new byte[part(i).length];
        spill.read(offsets[i], ByteBuffer.wrap(read));
        assertArrayEquals(part(i), read);
        assertArrayEquals(read, spill.map(offsets[i], read.length, arena).toArray(JAVA_BYTE));
      }
    }
  }

  @Test
  void aLargeOneLeavesTheLogItsRoom(@TempDir Path folder) {
    AtomicLong free = new AtomicLong(Disk.FLOOR_BYTES + (100 << 20));
    ByteBuffer block = ByteBuffer.allocate(1 << 20);
    try (Spill spill = new Spill(folder, free::get)) {
      Unavailable refusal =
          assertThrows(
              Unavailable.class,
              () -> {
                while (free.addAndGet(-block.capacity()) > Disk.FLOOR_BYTES)
                  spill.append(block.clear());
              });
      assertTrue(String.valueOf(refusal.getMessage()).contains("kept for the log"));
      assertTrue(spill.size() > 10 << 20);
    }
  }

  @Test
  void readingPastTheEndFails() {
    try (Spill spill = new Spill()) {
      spill.append(ByteBuffer.allocate(4));
      assertThrows(Unavailable.class, () -> spill.read(2, ByteBuffer.allocate(4)));
    }
  }
}
