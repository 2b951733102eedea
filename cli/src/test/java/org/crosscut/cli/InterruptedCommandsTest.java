package org.crosscut.cli;

import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.crosscut.base.files.Disk;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.Link;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Commands that meet a killed or a running twin, or a cluster that is partly down. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class InterruptedCommandsTest {
  private final TemporaryCluster temporary = new TemporaryCluster("-XX:TieredStopAtLevel=1");
  private final LocalCluster cluster = temporary.cluster();
  private final Path dir = cluster.folder().path();

  @BeforeAll
  void publish() throws IOException {
    cluster.up(ClusterSpec.of(List.of("north"), 1).forSmallGraphs(), Reporter.SILENT);
    String rows = "from_account,to_account,amount\n1,2,9\n2,3,1\n";
    succeed("ingest", dir, Files.writeString(temporary.scratch("north.csv"), rows));
    succeed("round", dir, "--k", 1);
  }

  @AfterAll
  void stop() {
    temporary.close();
  }

  @Test
  void anExportWaitsForAnotherAndRemovesWhatAKilledOneLeft() throws Exception {
    Path out = temporary.scratch("busy");
    Files.writeString(
        Files.createDirectories(out.resolve(".crosscut-export")).resolve("labels.csv"), "ids");
    Files.writeString(out.resolve(".export-1"), "the user's own");
    Path lock = out.resolve(".crosscut-export.lock");
    Process second;
    try (FileChannel first =
            FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var _ = first.lock()) {
      second =
          new ProcessBuilder(Commands.inOwnJvm(List.of(), "export", dir, "--out", out)).start();
      assertFalse(second.waitFor(5, TimeUnit.SECONDS));
      Files.delete(lock);
    }
    assertEquals(0, second.waitFor());
    assertEquals(
        List.of(
            ".export-1",
            "candidates.csv",
            "clustering.json",
            "clusters.csv",
            "labels.csv",
            "members.csv"),
        Disk.list(out).stream().map(file -> file.getFileName().toString()).toList());
  }

  @Test
  void anExportNeedsNeitherTheHubNorTheLink() throws IOException {
    Path out = temporary.scratch("alone");
    cluster.kill("hub-1");
    cluster.pause(Link.NAME);
    try {
      succeed("export", dir, "--out", out);
    } finally {
      cluster.resume(Link.NAME);
      succeed("start", dir, "hub-1");
    }
    assertContains(Files.readString(out.resolve("labels.csv")), "north,3,0");
  }

  @Test
  void addingAWorkerAgainCompletesACommandThatWasKilled() throws IOException {
    byte[] before = Files.readAllBytes(dir.resolve("local.json"));
    succeed("add-workers", dir, "north");
    cluster.kill("north-2");
    Files.write(dir.resolve("local.json"), before);

    succeed("add-workers", dir, "north");

    assertEquals(
        List.of("north-2"),
        ClusterFile.read(dir).site("north").workers().stream()
            .map(ClusterFile.Node::name)
            .toList());
  }
}
