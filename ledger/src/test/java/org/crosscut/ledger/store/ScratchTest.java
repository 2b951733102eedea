package org.crosscut.ledger.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.crosscut.base.Unavailable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchTest {
  private static final int PAGE = 1 << 16;

  @Test
  void aBadMappedPageIsReportedFromCompiledCodeToo(@TempDir Path folder) throws IOException {
    List<Throwable> reported = new ArrayList<>();
    Scratch scratch = new Scratch(folder.resolve("scratch")).reportingTo(reported::add);
    try (RandomAccessFile file = new RandomAccessFile(folder.resolve("file").toFile(), "rw");
        Arena arena = Arena.ofConfined()) {
      MemorySegment mapped = file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, PAGE, arena);
      LongSupplier read = () -> scratch.checked(() -> mapped.get(ValueLayout.JAVA_LONG, 0));
      for (int round = 0; round < 20; round++) {
        file.setLength(PAGE);
        for (int warming = 0; warming < 100_000; warming++) assertEquals(0, read.getAsLong());
        file.setLength(0);
        assertThrows(Unavailable.class, read::getAsLong);
      }
    }
    assertEquals(20, reported.size());
  }
}
