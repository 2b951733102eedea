package org.crosscut.base.files;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.crosscut.base.Aborted;
import org.crosscut.base.codec.FormatException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillTest {
  @TempDir Path folder;

  @Test
  void aValueComesBackUntilTheSpillIsClosedAndThenLeavesNothing() throws IOException {
    Spill spill = new Spill(folder.resolve("spill"), 0);
    int[] values = new Random(1).ints(1000).toArray();
    Supplier<int[]> kept = spill.put(values);
    assertArrayEquals(values, kept.get());
    assertArrayEquals(values, kept.get());
    spill.close();
    assertThrows(Aborted.class, kept::get);
    assertThrows(Aborted.class, () -> spill.put(values));
    assertEquals(List.of(), Disk.list(folder));
  }

  @Test
  void itLeavesTheLastOfTheDiskToOthers() throws IOException {
    try (Spill spill = new Spill(folder.resolve("spill"), Long.MAX_VALUE)) {
      assertThrows(UncheckedIOException.class, () -> spill.put(new byte[1]));
      assertEquals(0, Disk.bytesUnder(folder));
    }
  }

  @Test
  void aDamagedOrLostFileIsAFailureAndNeverAValue() throws IOException {
    try (Spill spill = new Spill(folder.resolve("spill"), 0)) {
      Supplier<long[]> kept = spill.put(new long[100]);
      Path file = Disk.list(folder.resolve("spill")).getFirst();
      byte[] bytes = Files.readAllBytes(file);
      bytes[400] ^= 1;
      Files.write(file, bytes);
      assertThrows(FormatException.class, kept::get);
      Files.delete(file);
      assertThrows(UncheckedIOException.class, kept::get);
    }
  }
}
