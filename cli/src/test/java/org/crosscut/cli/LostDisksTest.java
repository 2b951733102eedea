package org.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.cli.Commands.awaitRefusal;
import static org.crosscut.cli.Commands.awaitSuccess;
import static org.crosscut.cli.Commands.refuse;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.client.input.PlainLines;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.ClusterSpec.Size;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.LocalCluster.Lifetime;
import org.crosscut.cluster.TemporaryCluster;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.http.NodeStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The runbook's steps for lost disks, with a worker running and a feed going on. */
class LostDisksTest {
  private static final String BANK = "north";
  private static final String JVM = "-XX:TieredStopAtLevel=1";
  private static final int ROWS = 200;
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  @TempDir Path scratch;

  @Test
  void aSurvivorAndThenABackupBringTheBankBackThoughTheyStartLast() throws IOException {
    try (TemporaryCluster temporary = new TemporaryCluster(JVM)) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(spec(new Size(3, 1)), Reporter.SILENT);
      Path dir = cluster.folder().path();
      feed(cluster, 0, 3);
      assertPublishes(cluster, 3);

      cluster.stop("north-3");
      Path backup = copy(cluster.data("north-3"), scratch.resolve("backup"));
      cluster.start("north-3", Reporter.SILENT);
      feed(cluster, 3, 5);
      assertPublishes(cluster, 5);

      // Most disks are lost. Nothing is sent again, so the survivor's rows must all have stayed.
      cluster.kill("north-1", "north-2", "north-3");
      Stream.of("north-1", "north-2").map(cluster::data).forEach(Folders::delete);
      overruleAndStart(cluster, 5, 7);
      awaitSuccess("accept-loss", dir, BANK);
      assertPublishes(cluster, 7);

      // All disks are lost. Only what came since the backup is sent again.
      cluster.kill("north-1", "north-2", "north-3");
      Stream.of("north-1", "north-2", "north-3").map(cluster::data).forEach(Folders::delete);
      copy(backup, cluster.data("north-3"));
      overruleAndStart(cluster, 7, 9);
      awaitRefusal("accept-loss", "round", dir, "--k", 2);
      feed(cluster, 3, 9);
      awaitSuccess("accept-loss", dir, BANK);
      assertPublishes(cluster, 9);
    }
  }

  @Test
  void startDoesNotWaitForWhatOnlyAnOverruleCanGive() {
    try (TemporaryCluster temporary = new TemporaryCluster(JVM)) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(spec(new Size(3, 0)), Reporter.SILENT);
      feed(cluster, 0, 2);
      cluster.kill("north-1", "north-2", "north-3");
      Stream.of("north-2", "north-3").map(cluster::data).forEach(Folders::delete);

      Stream.of("north-1", "north-2", "north-3")
          .forEach(voter -> cluster.start(voter, Reporter.SILENT));

      assertFalse(saves(cluster, 2));
      succeed("overrule", cluster.folder().path(), BANK, "--accept-loss");
      feed(cluster, 2, 3);
    }
  }

  @Test
  void norForAVoterWithAnotherSitesDisk() throws IOException {
    Path foreign = scratch.resolve("foreign");
    try (TemporaryCluster other = new TemporaryCluster(JVM)) {
      other.cluster().up(spec(new Size(3, 0)), Reporter.SILENT);
      feed(other.cluster(), 0, 2);
      other.cluster().kill("north-1", "north-2", "north-3");
      copy(other.cluster().data("north-3").resolve("log"), foreign);
    }
    try (TemporaryCluster temporary = new TemporaryCluster(JVM)) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(spec(new Size(3, 0)), Reporter.SILENT);
      feed(cluster, 0, 2);
      cluster.kill("north-3");
      Folders.delete(cluster.data("north-3").resolve("log"));
      copy(foreign, cluster.data("north-3").resolve("log"));

      cluster.start("north-3", Reporter.SILENT);

      String status = cluster.client().site(BANK).status("north-3").orElseThrow().log();
      assertTrue(status.contains("Set its data folder aside"), status);
    }
  }

  @Test
  void votersThatMoveToNewDisksInTurnWhileTheHubIsAwayLoseNothing() throws IOException {
    try (TemporaryCluster temporary = new TemporaryCluster(JVM)) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(spec(new Size(3, 0)), Reporter.SILENT);
      feed(cluster, 0, 2);
      assertPublishes(cluster, 2);
      cluster.kill("hub-1");
      // The leader goes first, since it alone has heard from the hub.
      String leader = cluster.client().site(BANK).findLeader().orElse("north-1");
      for (String voter : Stream.of(leader, "north-1", "north-2", "north-3").distinct().toList()) {
        cluster.stop(voter);
        Path moved = copy(cluster.data(voter), scratch.resolve(voter));
        Folders.delete(cluster.data(voter));
        copy(moved, cluster.data(voter));
        cluster.start(voter, Reporter.SILENT);
        assertTrue(
            Tasks.await(
                PATIENCE,
                () ->
                    cluster
                        .client()
                        .site(BANK)
                        .status(voter)
                        .filter(NodeStatus::ready)
                        .isPresent()));
      }
      cluster.start("hub-1", Reporter.SILENT);
      assertPublishes(cluster, 2);
    }
  }

  @Test
  void twoOfFiveAreReplacedAndAMovedFolderIsOverruledWhereItIs() throws IOException {
    Path first = scratch.resolve("first");
    try (LocalCluster cluster = LocalCluster.at(first, Lifetime.OWNED, JVM)) {
      cluster.up(spec(new Size(5, 0)), Reporter.SILENT);
      feed(cluster, 0, 2);
      cluster.kill("north-4", "north-5");
      try {
        awaitSuccess("replace", first, "north-4");
        awaitSuccess("replace", first, "north-5");
        assertPublishes(cluster, 2);
      } finally {
        cluster.down();
      }
    }
    Path moved = Files.move(first, scratch.resolve("moved"));
    succeed("overrule", moved, BANK, "--accept-loss");
    assertFalse(Files.exists(first));
    assertTrue(Files.exists(moved.resolve("nodes/north-1/data/log/overrule")));
  }

  @Test
  void replaceMovesNothingOnRealHosts() throws IOException {
    Path list = Files.writeString(scratch.resolve("hosts"), "hub h\n" + "north n\n".repeat(4));
    Path dir = scratch.resolve("real");
    succeed("hosts", dir, list, "--data", scratch.resolve("var"));
    Path data = Files.createDirectories(scratch.resolve("var/north-4"));
    refuse("nothing was changed", "replace", dir, "north-4");
    assertTrue(Files.exists(data));
  }

  private static ClusterSpec spec(Size bank) {
    return ClusterSpec.of(List.of(BANK), 1).withSizes(bank, new Size(1, 0)).forSmallGraphs();
  }

  /** The two empty voters are offered a batch before the one with the data has started. */
  private static void overruleAndStart(LocalCluster cluster, int fromBatch, int toBatch) {
    succeed("overrule", cluster.folder().path(), BANK, "--accept-loss");
    cluster.start("north-1", Reporter.SILENT);
    cluster.start("north-2", Reporter.SILENT);
    assertFalse(saves(cluster, fromBatch));
    CompletableFuture<Void> feeding =
        CompletableFuture.runAsync(() -> feed(cluster, fromBatch, toBatch));
    cluster.start("north-3", Reporter.SILENT);
    feeding.join();
  }

  private static void feed(LocalCluster cluster, int fromBatch, int toBatch) {
    IntStream.range(fromBatch, toBatch)
        .forEach(batch -> assertTrue(Tasks.await(PATIENCE, () -> saves(cluster, batch))));
  }

  /** Each row of batch b has the amount 2^b, so a sum shows which batches it has. */
  private static boolean saves(LocalCluster cluster, int batch) {
    String rows =
        IntStream.range(0, ROWS)
            .mapToObj(row ->
                "north,a%d,north,a%d,%d".formatted(row, (row + 1 + batch) % ROWS, 1 << batch))
            .collect(Collectors.joining("\n", PlainLines.HEADER + "\n", "\n"));
    Request request = Request.transfers("batch-" + batch, rows.getBytes(UTF_8));
    try {
      return cluster.client().site(BANK).ask("north-1", request).status() == 200;
    } catch (IOException unanswered) {
      return false;
    }
  }

  private static void assertPublishes(LocalCluster cluster, int batches) {
    awaitSuccess("round", cluster.folder().path(), "--k", 2);
    Manifest.Cut cut = cluster.client().manifest(BANK, cluster.client().latestId()).cutOf(BANK);
    assertEquals(batches * ROWS, cut.transfers());
    assertEquals(ROWS * ((1 << batches) - 1), cut.amount().doubleValue());
  }

  private static Path copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) Files.copy(path, to.resolve(from.relativize(path)));
    }
    return to;
  }
}
