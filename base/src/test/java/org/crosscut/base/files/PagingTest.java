package org.crosscut.base.files;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PagingTest {
  @TempDir Path folder;

  @Test
  void aStretchThatWasAwaitedIsInMemoryBeforeItIsTouched() throws IOException {
    assumeTrue(Libc.AVAILABLE);
    int[] linux =
        Arrays.stream(System.getProperty("os.version").split("\\D+", 3), 0, 2)
            .mapToInt(Integer::parseInt)
            .toArray();
    assumeTrue(Arrays.compare(linux, new int[] {5, 14}) >= 0);
    try (RandomAccessFile file = new RandomAccessFile(folder.resolve("hollow").toFile(), "rw");
        Arena arena = Arena.ofConfined()) {
      file.setLength(1 << 24);
      MemorySegment mapped =
          file.getChannel().map(FileChannel.MapMode.READ_ONLY, 0, 1 << 24, arena);
      assertFalse(mapped.asSlice(5001, 100_000).isLoaded());
      Paging.await(mapped, 5001, 100_000);
      assertTrue(mapped.asSlice(5001, 100_000).isLoaded());
    }
  }
}
