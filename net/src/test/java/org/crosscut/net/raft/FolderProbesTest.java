package org.crosscut.net.raft;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderProbesTest {
  @Test
  @KnownBug("a folder that is deleted under a running voter is no trouble of its disk")
  void aFolderThatWasThereAndIsGoneIsATrouble(@TempDir Path data) throws IOException {
    Path files = Files.createDirectory(data.resolve("files"));
    FolderProbes probes = new FolderProbes();
    probes.add(files, true);
    probes.probeNext();
    Files.delete(files);
    probes.probeNext();
    assertTrue(probes.trouble().isPresent());
  }
}
