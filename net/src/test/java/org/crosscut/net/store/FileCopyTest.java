package org.crosscut.net.store;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.crosscut.base.files.ContentName;
import org.crosscut.base.files.Disk;
import org.crosscut.net.TestNetwork;
import org.crosscut.net.rpc.Rpc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileCopyTest {
  @TempDir Path folder;

  /** A failed sync and a failed rename take the same path, and only the rename can be provoked. */
  @Test
  void aCopyThatCouldNotBeMadeDurableIsFetchedAgainWhole() throws IOException {
    byte[] content = TestNetwork.randomBytes(2 * FileCopy.PIECE_BYTES + 1, 1);
    String name = ContentName.of(content);
    Path source = Files.write(folder.resolve("source"), content);
    Path target = folder.resolve("target");
    AtomicInteger pieces = new AtomicInteger();
    FileCopy.Source counted =
        (_, _) -> {
          pieces.incrementAndGet();
          return source;
        };

    List<Rpc> rpcs = new TestNetwork(folder.resolve("keys"), 2).startSite(0, 2);
    try {
      List<FileCopy> ends =
          rpcs.stream().map(rpc -> new FileCopy(rpc, "test", counted, _ -> {})).toList();
      Files.createDirectories(target.resolve("in the way"));
      assertThrows(IOException.class, () -> ends.getLast().fetch("0-0", name, target, () -> false));
      Disk.deleteTree(target);
      pieces.set(0);
      ends.getLast().fetch("0-0", name, target, () -> false);
    } finally {
      rpcs.forEach(Rpc::close);
    }
    assertEquals(3, pieces.get());
    assertArrayEquals(content, Files.readAllBytes(target));
  }
}
