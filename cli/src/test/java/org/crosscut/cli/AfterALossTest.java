package org.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.awaitRefusal;
import static org.crosscut.cli.Commands.awaitSuccess;
import static org.crosscut.cli.Commands.refuse;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.crosscut.base.files.Disk;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import org.crosscut.site.NodeConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a bank knows of the history that it has lost. */
class AfterALossTest {
  private static final String QUICK = "-XX:TieredStopAtLevel=1";
  private static final String HELD =
      "from_bank,from_account,to_bank,to_account,amount,status\nnorth,1,north,2,5,HELD\n";

  @TempDir Path scratch;

  @Test
  void aRestoreTakesOnlyItsOwnBackupAndReusesNoPositionOrOldProfile() throws IOException {
    try (TemporaryCluster temporary = new TemporaryCluster(QUICK)) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(ClusterSpec.of(List.of("north"), 1).forSmallGraphs(), Reporter.SILENT);
      Path dir = cluster.folder().path();
      Path backup = scratch.resolve("monday");
      SiteClient north = cluster.client().site("north");
      Request batch = Request.transfers("held", HELD.getBytes(UTF_8));
      declareHeld(north, "none");
      succeed("backup", dir, "north", "--out", backup);
      refuseAtAnotherCluster(backup);
      declareHeld(north, "payment");
      long position = north.send(batch).orFail().json().path("position").asLong();
      RestoredSitesTest.awaitWitness(cluster.data("hub-1").resolve("watermarks"));

      cluster.kill("north-1");
      Folders.delete(cluster.data("north-1"));
      succeed("start", dir, "north-1");
      awaitRefusal("had at least 1 rows", "status", dir, "--check");
      RestoredSitesTest.awaitWitness(cluster.data("hub-1").resolve("watermarks"));
      cluster.kill("north-1");
      Folders.delete(cluster.data("north-1"));
      succeed("restore", backup, dir);
      succeed("start", dir, "north-1");
      awaitRefusal("had at least 1 rows", "status", dir, "--check");

      Request ofAnother =
          batch
              .withHeader("Source", "cards")
              .withHeader("Dry-Run", "true")
              .withHeader("Profile", "{\"statuses\":{\"HELD\":\"none\"}}");
      north.ask("north-1", ofAnother).orFail();
      Reply misread = north.ask("north-1", batch);
      assertEquals(503, misread.status(), misread.text());
      assertContains(misread.text(), "Declare the source default again");
      assertTrue(
          Tasks.await(
              Duration.ofMinutes(1),
              () -> {
                declareHeld(north, "none");
                return assertDoesNotThrow(() -> north.ask("north-1", batch)).succeeded();
              }));
      declareHeld(north, "payment");
      Reply saved = north.send(batch).orFail();
      assertEquals(saved.text(), north.send(batch).orFail().text());
      assertEquals(1, saved.json().path("owned").asInt());
      assertTrue(saved.json().path("position").asLong() > position + 1_000_000, saved.text());
      succeed("accept-loss", dir, "north");
      moveOneDiskOfTwo(cluster);
    }
  }

  @Test
  void aNewSourceStopsNoOtherAndAReplayCountsNoRowTwice() throws IOException {
    try (TemporaryCluster temporary = new TemporaryCluster(QUICK)) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(ClusterSpec.of(List.of("north"), 1).forSmallGraphs(), Reporter.SILENT);
      Path dir = cluster.folder().path();
      SiteClient north = cluster.client().site("north");
      Reply skipped = skipThenSaveUnderAnotherKey(north, "before");
      RestoredSitesTest.awaitWitness(cluster.data("hub-1").resolve("watermarks"));
      succeed("backup", dir, "north", "--out", scratch.resolve("monday"));
      north.send(held("lost")).orFail();
      RestoredSitesTest.awaitWitness(cluster.data("hub-1").resolve("watermarks"));
      cluster.kill("north-1");
      Folders.delete(cluster.data("north-1"));
      succeed("restore", scratch.resolve("monday"), dir);
      succeed("start", dir, "north-1");
      awaitRefusal("had at least 2 rows", "status", dir, "--check");

      north.send(Request.putJson("/v1/sources/archive", "{}")).orFail();
      Reply lost = north.ask("north-1", held("lost"));
      assertEquals(200, lost.status(), lost.text());
      assertEquals(skipped.text(), north.ask("north-1", held("before")).text());

      var _ = skipThenSaveUnderAnotherKey(north, "after");
      Reply unknowable = north.ask("north-1", held("after"));
      assertEquals(409, unknowable.status(), unknowable.text());
      Reply twice = north.ask("north-1", held("its second sending"));
      assertEquals("order", twice.json().path("cause").asString(), twice.text());
      awaitRefusal("and has 3", "status", dir, "--check");
    }
  }

  private static Reply skipThenSaveUnderAnotherKey(SiteClient bank, String key) {
    declareHeld(bank, "none");
    Reply skipped = bank.send(held(key)).orFail();
    declareHeld(bank, "payment");
    bank.send(held(key + " again")).orFail();
    return skipped;
  }

  private static Request held(String key) {
    return Request.transfers(key, HELD.getBytes(UTF_8));
  }

  private static void moveOneDiskOfTwo(LocalCluster cluster) throws IOException {
    Path dir = cluster.folder().path();
    succeed("add-voter", dir, "north");
    cluster.stop("north-2");
    cluster.stop("north-1");
    Path origin = cluster.data("north-2").resolve("origin");
    Disk.write(origin, Files.readAllBytes(origin));
    succeed("up", dir);
    awaitSuccess("status", dir, "--check");
  }

  private void refuseAtAnotherCluster(Path backup) throws IOException {
    Path other = scratch.resolve("other");
    succeed(
        "hosts",
        other,
        Files.writeString(scratch.resolve("hosts"), "hub localhost\nnorth localhost\n"));
    Path config = other.resolve("nodes/north-1/node.json");
    Path data = Path.of(NodeConfig.read(config).data());
    refuse("another cluster's", "restore", backup, "--config", config);
    assertFalse(Files.exists(data));
    succeed("restore", backup, "--config", config, "--new-keys");
  }

  private static void declareHeld(SiteClient bank, String meaning) {
    bank.send(
            Request.putJson(
                "/v1/sources/default", "{\"statuses\": {\"HELD\": \"" + meaning + "\"}}"))
        .orFail();
  }

  @Test
  void aFeedThatGoesOnBeforeTheLostBatchesAreSentAgainKeepsItsUpdate() {
    try (TemporaryCluster temporary = new TemporaryCluster(QUICK)) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(ClusterSpec.of(List.of("north"), 1).forSmallGraphs(), Reporter.SILENT);
      Path dir = cluster.folder().path();
      SiteClient north = cluster.client().site("north");
      update(north, 100);
      succeed("backup", dir, "north", "--out", scratch.resolve("monday"));
      update(north, 200);
      cluster.kill("north-1");
      Folders.delete(cluster.data("north-1"));
      succeed("restore", scratch.resolve("monday"), dir);
      succeed("start", dir, "north-1");
      update(north, 300);
      Reply older = north.send(correction("to 200", 200));
      assertEquals(409, older.status(), older.text());
      assertContains(older.text(), "In-Order: true");
      for (int amount : List.of(200, 300)) {
        north.send(correction("to " + amount, amount).withHeader("In-Order", "true")).orFail();
      }
      Reply again = north.send(correction("probe", 300)).orFail();
      assertEquals(1, again.json().path("repeated").asInt(), again.text());
    }
  }

  private static void update(SiteClient bank, int amount) {
    bank.send(correction("to " + amount, amount)).orFail();
  }

  private static Request correction(String key, int amount) {
    return Request.transfers(key, updateTo(amount)).withHeader("Correct", "true");
  }

  private static byte[] updateTo(int amount) {
    return ("from_bank,from_account,to_bank,to_account,transaction_id,amount\nnorth,1,north,2,T1,"
            + amount)
        .getBytes(UTF_8);
  }

  /** The log is idle, so only its folders' ages tell a snapshot from the present. */
  @Test
  void threeVotersThatGoBackToBeforeTheHubLastHeardThemAreNoticed() throws IOException {
    try (TemporaryCluster temporary = new TemporaryCluster(QUICK)) {
      LocalCluster cluster = temporary.cluster();
      ClusterSpec three = ClusterSpec.of(List.of("north"), 3).forSmallGraphs();
      cluster.up(three.withSizes(three.bank(), new ClusterSpec.Size(1, 0)), Reporter.SILENT);
      Path dir = cluster.folder().path();
      List<String> nodes = cluster.client().site("north").nodes();
      awaitSuccess("status", dir, "--check");
      for (String node : nodes)
        Files.createLink(
            cluster.data(node).resolveSibling("origin"), cluster.data(node).resolve("origin"));
      for (int turn = 0; turn < 3; turn++)
        RestoredSitesTest.awaitWitness(cluster.data("hub-1").resolve("watermarks"));
      cluster.kill(nodes.toArray(String[]::new));
      for (String node : nodes) {
        Files.move(
            cluster.data(node).resolveSibling("origin"),
            cluster.data(node).resolve("origin"),
            StandardCopyOption.REPLACE_EXISTING);
      }
      nodes.forEach(cluster::launch);
      awaitRefusal("its data is an old copy", "status", dir, "--check");
    }
  }
}
