package org.crosscut.net.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.crosscut.base.files.ContentName;
import org.crosscut.base.files.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShelfTest {
  @Test
  void anUnwantedFileGetsItsGraceOnlyIfItIsIntact(@TempDir Path folder) throws IOException {
    Path intact = Files.write(folder.resolve(ContentName.of(new byte[1])), new byte[1]);
    Files.write(folder.resolve(ContentName.of(new byte[2])), new byte[] {0, 1});
    Shelf shelf = new Shelf(folder, Duration.ofDays(1));
    shelf.sweep(_ -> false);
    assertEquals(2, Disk.list(folder).size());
    shelf.release(shelf.arrivals());
    shelf.sweep(_ -> false);
    assertEquals(List.of(intact), Disk.list(folder));
  }
}
