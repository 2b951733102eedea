package org.crosscut.cli;

import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.crosscut.base.files.Disk;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.ClusterSpec.Size;
import org.crosscut.cluster.Link;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.LocalCluster.Lifetime;
import org.crosscut.cluster.SiteKeys;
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
            "group_members.csv",
            "groups.csv",
            "labels.csv",
            "members.csv",
            "payments.csv"),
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

  @Test
  void alsoIfItsWorkerWasRetiredInBetween() throws IOException {
    try (TemporaryCluster other = new TemporaryCluster("-XX:TieredStopAtLevel=1")) {
      other.cluster().up(ClusterSpec.of(List.of("north"), 1).forSmallGraphs(), Reporter.SILENT);
      Path folder = other.cluster().folder().path();
      byte[] before = Files.readAllBytes(folder.resolve("local.json"));
      succeed("add-workers", folder, "north");
      other.cluster().kill("north-2");
      Files.write(folder.resolve("local.json"), before);
      succeed("retire", folder, "north-2");

      assertContains(succeed("add-workers", folder, "north"), "north-3 joined");
    }
  }

  @Test
  void aFirstUpThatWasKilledIsBegunAgain() throws IOException {
    Path folder = temporary.scratch("killed");
    Files.createDirectories(folder.resolve("authorities/south"));
    Files.copy(dir.resolve(ClusterFile.NAME), folder.resolve(ClusterFile.NAME));
    Files.createFile(folder.resolve("local.json.draft"));
    try (LocalCluster again = LocalCluster.at(folder, Lifetime.OWNED, "-XX:TieredStopAtLevel=1")) {
      ClusterSpec spec = ClusterSpec.of(List.of("north"), 1).forSmallGraphs();

      Path foreign = Files.writeString(folder.resolve("notes.txt"), "the user's own");
      assertThrows(Failure.class, () -> again.up(spec, Reporter.SILENT));
      Files.delete(foreign);
      again.up(spec, Reporter.SILENT);
      assertEquals(2, Disk.list(folder.resolve("authorities")).size());

      again.down();
      Files.delete(folder.resolve("local.json"));
      assertThrows(Failure.class, () -> again.up(spec, Reporter.SILENT));
      assertTrue(Files.exists(folder.resolve("nodes/north-1/data")));
    }
  }

  @Test
  void upCompletesARetirementThatWasKilled() throws IOException {
    try (TemporaryCluster other = new TemporaryCluster("-XX:TieredStopAtLevel=1")) {
      ClusterSpec spec =
          ClusterSpec.of(List.of("north"), 1)
              .withSizes(new Size(1, 1), new Size(1, 0))
              .forSmallGraphs();
      other.cluster().up(spec, Reporter.SILENT);
      other.cluster().down();
      Files.writeString(SiteKeys.retiredFile(other.cluster().folder(), "north"), "north-2\n");

      other.cluster().up(spec, Reporter.SILENT);

      assertEquals(Set.of("hub-1", "north-1"), Set.copyOf(other.cluster().nodes()));
      assertContains(
          Files.readString(other.cluster().folder().keys("north-1").resolve("retired")), "north-2");
    }
  }
}
