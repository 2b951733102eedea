package org.crosscut.cli;

import static org.crosscut.cli.Commands.awaitRefusal;
import static org.crosscut.cli.Commands.awaitSuccess;
import static org.crosscut.cli.Commands.succeed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkersTroublesTest {
  @Test
  void itsLeaderTellsAWorkersTroubleForAsLongAsItLasts(@TempDir Path dir) throws IOException {
    succeed(
        "up",
        dir,
        "--banks=a",
        "--nodes-per-bank=1",
        "--hub-nodes=1",
        "--workers-per-bank=1",
        "--small");
    try {
      Path certificate = dir.resolve("nodes/a-2/keys/node.pem");
      String sound = Files.readString(certificate);
      Files.writeString(certificate, sound.substring(0, 100));
      awaitRefusal("a-2: still uses its old certificate", "status", dir, "--check");
      Files.writeString(certificate, sound);
      awaitSuccess("status", dir, "--check");
    } finally {
      succeed("down", dir);
    }
  }
}
