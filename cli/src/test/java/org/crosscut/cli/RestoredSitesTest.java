package org.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.awaitRefusal;
import static org.crosscut.cli.Commands.awaitSuccess;
import static org.crosscut.cli.Commands.refuse;
import static org.crosscut.cli.Commands.succeed;
import static org.crosscut.testing.Trees.copy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosscut.client.Failure;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.input.PlainLines;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import org.crosscut.lab.generate.DatasetFiles;
import org.crosscut.lab.generate.Payments;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The runbook's steps for a hub that has lost everything, and for a bank restored from a backup.
 */
class RestoredSitesTest {
  private static final int K = 4;

  @TempDir Path scratch;

  @Test
  void roundsGoOnAfterALostHubAnAcceptedLossAndACancellation() throws IOException {
    Path input = scratch.resolve("transfers");
    DatasetFiles.write(new Payments(400, 6_000, K, 1).banks(2).build(), input, true);
    try (TemporaryCluster temporary = new TemporaryCluster("-XX:TieredStopAtLevel=1")) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(ClusterSpec.of(List.of("bank0", "bank1"), 1).forSmallGraphs(), Reporter.SILENT);
      Path dir = cluster.folder().path();
      succeed("ingest", dir, input);
      succeed("round", dir, "--k", K);
      refuse("no loss", "accept-loss", dir, "bank0");

      cluster.kill("hub-1");
      Folders.delete(cluster.data("hub-1"));
      succeed("start", dir, "hub-1");
      succeed("export", dir, "--out", scratch.resolve("from the banks"));
      awaitSuccess("round", dir, "--k", K);
      assertEquals(2, cluster.client().latestId());
      Reply first = cluster.client().hub().send(Request.get("/v1/rounds/1"));
      assertEquals("published", first.json().path("state").asString());

      cluster.kill("bank0-1");
      Folders.delete(cluster.data("bank0-1"));
      succeed("start", dir, "bank0-1");
      awaitRefusal("older than clustering 2", "status", dir, "--check");
      awaitRefusal("bank0: its data is older than clustering 2", "round", dir, "--k", K);
      succeed("ingest", dir, input);
      succeed("accept-loss", dir, "bank0");
      succeed("round", dir, "--k", K);
      assertEquals(
          cut(cluster, 2).transfers(), cut(cluster, cluster.client().latestId()).transfers());

      restoreFromAfterTheLastCut(cluster);
      restoreFromBeforeWhatTheHubNeverSaw(cluster);

      refuse("no round is running", "cancel", dir);
      succeed("link", dir, "bank1", "--cut");
      Request keyed =
          Request.postJson("/v1/rounds", RoundRequest.of(K)).withHeader("Idempotency-Key", "once");
      long id = cluster.client().hub().send(keyed).orFail().json().path("id").asLong();
      assertEquals(id, cluster.client().hub().send(keyed).orFail().json().path("id").asLong());
      succeed("cancel", dir);
      Failure end =
          assertThrows(Failure.class, () -> cluster.client().awaitRound(id, Reporter.SILENT));
      assertContains(String.valueOf(end.getMessage()), "cancelled by");
      assertEquals(id, cluster.client().hub().send(keyed).orFail().json().path("id").asLong());
      succeed("link", dir, "bank1", "--heal");
      succeed("round", dir, "--k", K);
      awaitSuccess("status", dir, "--check");
    }
  }

  /** The hub last heard of the bank when it was idle, and stopped in good order. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBankThatGoesBackAfterSavingWhileTheHubWasAwayIsNoticed(boolean inPlace) throws IOException {
    try (TemporaryCluster temporary = new TemporaryCluster("-XX:TieredStopAtLevel=1")) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(ClusterSpec.of(List.of("bank1"), 1).forSmallGraphs(), Reporter.SILENT);
      Path data = cluster.data("bank1-1");
      Path backup = scratch.resolve("backup");
      post(cluster, "kept", "bank1,p,bank1,q,5\nbank1,q,bank1,r,5\nbank1,r,bank1,s,5");
      cluster.stop("bank1-1");
      copy(data, backup);
      // Like a snapshot of the disk, a link keeps the file's inode and its time of birth.
      Path origin = data.resolveSibling("origin");
      Files.createLink(origin, data.resolve("origin"));
      cluster.start("bank1-1", Reporter.SILENT);
      awaitWitness(cluster.data("hub-1").resolve("watermarks"));
      cluster.stop("bank1-1");
      cluster.stop("hub-1");

      cluster.start("bank1-1", Reporter.SILENT);
      post(cluster, "unwitnessed", "bank1,p,bank1,t,5");
      cluster.kill("bank1-1");
      Folders.delete(data);
      copy(backup, data);
      if (inPlace) Files.move(origin, data.resolve("origin"), StandardCopyOption.REPLACE_EXISTING);
      cluster.start("bank1-1", Reporter.SILENT);
      cluster.start("hub-1", Reporter.SILENT);

      Path dir = cluster.folder().path();
      awaitRefusal("its data is an old copy", "status", dir, "--check");
      succeed("accept-loss", dir, "bank1");
      cluster.kill("bank1-1");
      cluster.start("bank1-1", Reporter.SILENT);
      awaitSuccess("round", dir, "--k", 2);
    }
  }

  /** The other bank has heard from it since the snapshot, but of no transfer. */
  @Test
  void soIsOneWhoseLeaderHadYetToHearTheHub() throws IOException {
    try (TemporaryCluster temporary = new TemporaryCluster("-XX:TieredStopAtLevel=1")) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(ClusterSpec.of(List.of("bank1", "bank2"), 1).forSmallGraphs(), Reporter.SILENT);
      Path dir = cluster.folder().path();
      Path data = cluster.data("bank1-1");
      post(cluster, "kept", "bank1,p,bank1,q,5\nbank1,q,bank1,r,5\nbank1,r,bank1,s,5");
      cluster.kill("hub-1", "bank1-1");
      copy(data, scratch.resolve("snapshot"));
      Path origin = Files.createLink(data.resolveSibling("origin"), data.resolve("origin"));
      cluster.start("bank1-1", Reporter.SILENT);
      awaitWitness(cluster.data("bank2-1").resolve("watermarks"));
      cluster.kill("bank2-1");
      post(cluster, "unwitnessed", "bank1,p,bank1,t,5");

      cluster.kill("bank1-1");
      Folders.delete(data);
      copy(scratch.resolve("snapshot"), data);
      Files.move(origin, data.resolve("origin"), StandardCopyOption.REPLACE_EXISTING);
      List.of("bank1-1", "bank2-1", "hub-1").forEach(cluster::launch);
      awaitRefusal("its data is an old copy", "status", dir, "--check");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void whatACrashLeftGoesOnFromNewDisksUnlessTheHubHasHeardALaterRun(int voters)
      throws IOException {
    try (TemporaryCluster temporary = new TemporaryCluster("-XX:TieredStopAtLevel=1")) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(ClusterSpec.of(List.of("bank1"), voters).forSmallGraphs(), Reporter.SILENT);
      Path dir = cluster.folder().path();
      List<String> nodes = cluster.client().site("bank1").nodes();
      post(cluster, "kept", "bank1,p,bank1,q,5\nbank1,q,bank1,r,5\nbank1,r,bank1,s,5");
      succeed("round", dir, "--k", 2);
      cluster.kill(nodes.toArray(String[]::new));
      for (String node : nodes) copy(cluster.data(node), scratch.resolve(node));
      startOnCopies(cluster, nodes);
      awaitSuccess("round", dir, "--k", 2);

      cluster.kill(nodes.toArray(String[]::new));
      for (String node : nodes) {
        Folders.delete(scratch.resolve(node));
        copy(cluster.data(node), scratch.resolve(node));
      }
      nodes.forEach(cluster::launch);
      awaitSuccess("status", dir, "--check");
      post(cluster, "last", "bank1,p,bank1,t,5");
      cluster.kill(nodes.toArray(String[]::new));
      startOnCopies(cluster, nodes);
      awaitRefusal("bank1: its data is", "round", dir, "--k", 2);
    }
  }

  private void startOnCopies(LocalCluster cluster, List<String> nodes) throws IOException {
    for (String node : nodes) {
      Folders.delete(cluster.data(node));
      copy(scratch.resolve(node), cluster.data(node));
    }
    nodes.forEach(cluster::launch);
  }

  @Test
  void exportTakesTheBanksClusteringIfARestoredHubHasAnOlderOne() throws IOException {
    try (TemporaryCluster temporary = new TemporaryCluster("-XX:TieredStopAtLevel=1")) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(ClusterSpec.of(List.of("bank1"), 1).forSmallGraphs(), Reporter.SILENT);
      Path dir = cluster.folder().path();
      post(cluster, "kept", "bank1,p,bank1,q,5\nbank1,q,bank1,r,5\nbank1,r,bank1,s,5");
      succeed("round", dir, "--k", 2);
      cluster.stop("hub-1");
      copy(cluster.data("hub-1"), scratch.resolve("backup"));
      cluster.start("hub-1", Reporter.SILENT);
      awaitSuccess("round", dir, "--k", 2);
      long newest = cluster.client().latestId();
      cluster.kill("hub-1");
      Folders.delete(cluster.data("hub-1"));
      copy(scratch.resolve("backup"), cluster.data("hub-1"));
      cluster.start("hub-1", Reporter.SILENT);

      Path out = scratch.resolve("out");
      succeed("export", dir, "--out", out);
      byte[] manifest = Files.readAllBytes(out.resolve("clustering.json"));
      assertEquals(newest, Json.read(manifest, Manifest.class).id());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHubRestoredInMidRoundDoesNotCallThatRoundRefused(boolean overruled) throws IOException {
    try (TemporaryCluster temporary = new TemporaryCluster("-XX:TieredStopAtLevel=1")) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(ClusterSpec.of(List.of("bank1", "bank2"), 1).forSmallGraphs(), Reporter.SILENT);
      Path dir = cluster.folder().path();
      post(cluster, "kept", "bank1,p,bank1,q,5\nbank1,q,bank1,r,5\nbank1,r,bank1,s,5");
      // One bank logs the round's number, and the other keeps it from ending.
      cluster.pause("bank2-1");
      cluster.client().hub().send(Request.postJson("/v1/rounds", RoundRequest.of(2))).orFail();
      cluster.pause("hub-1");
      copy(cluster.data("hub-1"), scratch.resolve("backup"));
      cluster.resume("bank2-1");
      cluster.resume("hub-1");
      cluster.client().awaitRound(1, Reporter.SILENT);

      cluster.kill("hub-1", "bank1-1", "bank2-1");
      Folders.delete(cluster.data("hub-1"));
      copy(scratch.resolve("backup"), cluster.data("hub-1"));
      if (overruled) succeed("overrule", dir, "hub", "--accept-loss");
      cluster.launch("hub-1");
      String unknown = overruled ? "has no record" : "only the banks can tell";
      assertTrue(
          Tasks.await(Duration.ofSeconds(60), () -> firstRound(cluster).contains(unknown)),
          () -> firstRound(cluster));
      cluster.launch("bank1-1");
      cluster.launch("bank2-1");
      assertTrue(
          Tasks.await(Duration.ofSeconds(60), () -> firstRound(cluster).contains("\"published\"")));
    }
  }

  private static String firstRound(LocalCluster cluster) {
    try {
      return cluster
          .client()
          .hub()
          .send(Request.get("/v1/rounds/1"), Duration.ZERO)
          .json()
          .toString();
    } catch (Failure notYet) {
      return String.valueOf(notYet.getMessage());
    }
  }

  /** The hub restarts too, and the bank has more rows than it lost by the time that they talk. */
  private void restoreFromAfterTheLastCut(LocalCluster cluster) throws IOException {
    Path dir = cluster.folder().path();
    Path backup = scratch.resolve("backup");
    cluster.stop("bank1-1");
    copy(cluster.data("bank1-1"), backup);
    cluster.start("bank1-1", Reporter.SILENT);
    post(cluster, "lost", "bank1,p,bank1,q,5");
    awaitWitness(cluster.data("hub-1").resolve("watermarks"));

    cluster.kill("bank1-1", "hub-1");
    Folders.delete(cluster.data("bank1-1"));
    copy(backup, cluster.data("bank1-1"));
    cluster.start("bank1-1", Reporter.SILENT);
    post(cluster, "later", "bank1,p,bank1,r,1\nbank1,p,bank1,s,1");
    cluster.start("hub-1", Reporter.SILENT);
    awaitRefusal("bank1: its data is an old copy", "round", dir, "--k", K);
    awaitRefusal("It had at least", "status", dir, "--check");
    succeed("accept-loss", dir, "bank1");
    succeed("round", dir, "--k", K);
  }

  /** The bank is cut off, and has stopped in good order only for its backup. */
  private void restoreFromBeforeWhatTheHubNeverSaw(LocalCluster cluster) throws IOException {
    Path dir = cluster.folder().path();
    Path backup = scratch.resolve("later backup");
    cluster.stop("bank1-1");
    copy(cluster.data("bank1-1"), backup);
    succeed("link", dir, "bank1", "--cut");
    cluster.start("bank1-1", Reporter.SILENT);
    post(cluster, "unwitnessed", "bank1,p,bank1,t,5");
    cluster.kill("bank1-1");
    Folders.delete(cluster.data("bank1-1"));
    copy(backup, cluster.data("bank1-1"));
    cluster.start("bank1-1", Reporter.SILENT);
    succeed("link", dir, "bank1", "--heal");

    awaitRefusal("bank1: its data is a copy", "round", dir, "--k", K);
    succeed("accept-loss", dir, "bank1");
    succeed("round", dir, "--k", K);
  }

  /** Each of the two banks may have had a watermark under way, and another one unsaved. */
  static void awaitWitness(Path book) {
    Set<Long> versions = new HashSet<>();
    assertTrue(
        Tasks.await(
            Duration.ofSeconds(60),
            () -> versions.add(book.toFile().lastModified()) && versions.size() > 5));
  }

  private static void post(LocalCluster cluster, String key, String rows) {
    byte[] csv = (PlainLines.HEADER + "\n" + rows).getBytes(UTF_8);
    cluster.client().site("bank1").send(Request.transfers(key, csv)).orFail();
  }

  private static Manifest.Cut cut(LocalCluster cluster, long id) {
    return cluster.client().manifest("hub", id).cutOf("bank0");
  }
}
