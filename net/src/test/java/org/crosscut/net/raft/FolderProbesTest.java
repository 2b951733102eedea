package org.crosscut.net.raft;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderProbesTest {
  @Test
  void aFolderThatWasThereAndIsGoneIsATrouble(@TempDir Path data) throws IOException {
    Path files = Files.createDirectory(data.resolve("files"));
    FolderProbes probes = new FolderProbes();
    probes.add(files, FolderUse.SYNCED);
    probes.probeNext();
    Files.delete(files);
    probes.probeNext();
    assertTrue(probes.trouble().isPresent());
  }

  @Test
  void butNotIfItsOwnerMakesItAgain(@TempDir Path data) throws IOException {
    FolderProbes probes = new FolderProbes();
    probes.add(data.resolve("files"), FolderUse.REMADE);
    probes.probeNext();
    assertTrue(probes.trouble().isEmpty());
    Files.createFile(data.resolve("files"));
    probes.probeNext();
    assertTrue(probes.trouble().isPresent());
  }
}
