package org.crosscut.bank.node;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.crosscut.base.Aborted;
import org.crosscut.base.Depot;
import org.crosscut.base.files.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DepotsTest {
  private static final long HEAP_BYTES = 3L << 30;
  private static final int LARGE = 100_000_000;

  @TempDir Path folder;

  @Test
  void onlyALargeBankUsesTheDiskAndOnlyUntilItsRoundIsOver() throws IOException {
    Depots depots = new Depots(folder, HEAP_BYTES, 0);
    assertSame(Depot.HEAP, depots.of(1, 1_000_000));
    Supplier<int[]> kept = depots.of(2, LARGE).put(new int[] {7});
    assertSame(depots.of(2, LARGE), depots.of(2, LARGE));
    depots.end(1);
    assertNotEquals(0, Disk.bytesUnder(folder));
    assertArrayEquals(new int[] {7}, kept.get());
    depots.end(2);
    assertEquals(List.of(), Disk.list(folder));
    assertThrows(Aborted.class, () -> depots.of(2, LARGE));
  }

  @Test
  void aRestartErasesWhatACrashLeft() throws IOException {
    Supplier<int[]> kept = new Depots(folder, HEAP_BYTES, 0).of(1, LARGE).put(new int[1]);
    new Depots(folder, HEAP_BYTES, 0).of(1, LARGE);
    assertEquals(0, Disk.bytesUnder(folder));
    assertThrows(UncheckedIOException.class, kept::get);
  }
}
