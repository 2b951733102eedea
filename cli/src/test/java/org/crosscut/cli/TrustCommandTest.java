package org.crosscut.cli;

import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.crosscut.cluster.ClusterFolder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrustCommandTest {
  @TempDir Path scratch;

  @BeforeEach
  void makeFolders() throws IOException {
    List<String> sites = List.of("north", "south", "hub");
    Path list =
        Files.write(
            scratch.resolve("hosts"), sites.stream().map(site -> site + " localhost").toList());
    for (String site : sites) succeed("hosts", scratch.resolve(site), list, "--site", site);
  }

  @Test
  void aHubsNewKeysListTheBanksThatHaveLeft() throws IOException {
    succeed(
        "trust",
        scratch.resolve("hub"),
        certificate("north"),
        certificate("south"),
        "--left",
        "south");
    succeed("trust", scratch.resolve("hub"), certificate("south"));
    assertEquals("south\n", Files.readString(left()));
  }

  @Test
  void aBankThatWasNamedForWantOfItsCertificateHasItsSayOnceThatComes() throws IOException {
    succeed("trust", scratch.resolve("hub"), certificate("north"), "--left", "south");
    succeed("trust", scratch.resolve("hub"), certificate("south"));
    assertFalse(Files.exists(left()) && Files.readString(left()).contains("south"));
  }

  private Path certificate(String site) {
    return new ClusterFolder(scratch.resolve(site)).certificate(site);
  }

  private Path left() {
    return new ClusterFolder(scratch.resolve("hub")).keys("hub-1").resolve("left");
  }
}
