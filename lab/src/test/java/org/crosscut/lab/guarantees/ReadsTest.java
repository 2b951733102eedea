package org.crosscut.lab.guarantees;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.crosscut.base.codec.Envelope;
import org.crosscut.client.Folders;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.site.http.NodeStatus;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a voter answers while it is behind the rest of its site. */
class ReadsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Request LABELS = Request.get("/v1/clusterings/latest/labels");
  private static final Request CLUSTERS = Request.get("/v1/clusterings/latest/clusters?limit=2");

  private static Scene scene;
  private static LocalCluster cluster;
  private static SiteClient bank;

  private String leader;
  private String follower;
  private String third;

  @BeforeAll
  static void start() {
    Dataset dataset = Scene.payments(2000, 2);
    scene = new Scene(ClusterSpec.of(dataset.bankNames(), 3));
    cluster = scene.cluster();
    bank = scene.client().site("bank0");
    scene.ingest(dataset, 0);
  }

  @AfterAll
  static void close() {
    scene.close();
  }

  @BeforeEach
  void healAndPublish() {
    bank.nodes().forEach(cluster::launch);
    cluster.awaitHealthy(PATIENCE);
    scene.round();
    leader = bank.findLeader().orElseThrow();
    List<String> others = bank.nodes().stream().filter(node -> !node.equals(leader)).toList();
    follower = others.getFirst();
    third = others.getLast();
  }

  @Test
  void aFollowerThatCannotGetTheNewFilesServesTheClusteringBeforeAsStale() throws IOException {
    Reply before = bank.ask(follower, LABELS).orFail();
    Path files = cluster.data(follower).resolve("files");
    Path aside = Files.move(files, files.resolveSibling("aside"));
    // A file in its place keeps the folder from being made again.
    Files.createFile(files);
    long round;
    try {
      round = scene.round().id();
    } finally {
      cluster.kill(leader, third);
      cluster.pause(follower);
      Files.move(aside, files, StandardCopyOption.REPLACE_EXISTING);
      cluster.resume(follower);
    }

    Reply after = bank.ask(follower, LABELS).orFail();
    assertEquals(round - 1, clustering(after));
    assertEquals(before.text(), after.text());
    assertTrue(isStale(after));
    assertEquals(round - 1, clustering(bank.ask(follower, CLUSTERS).orFail()));
    assertEquals(503, bank.ask(follower, Request.get("/v1/clusterings/" + (round + 1))).status());
  }

  @Test
  void aRestartedVoterIsNotReadyUntilItHoldsTheFiles() throws IOException {
    String published = bank.ask(leader, LABELS).orFail().text();
    cluster.kill(follower);
    Path files = cluster.data(follower).resolve("files");
    Folders.delete(files);
    // A folder in the place of each unfinished copy makes that copy fail.
    for (Path file : Scene.files(cluster.data(leader).resolve("files"))) {
      Files.createDirectories(files.resolve(file.getFileName() + ".part"));
    }
    cluster.launch(follower);
    assertTrue(
        Tasks.await(
            PATIENCE,
            () ->
                bank.status(follower)
                    .filter(status -> status.log().startsWith("following"))
                    .isPresent()));
    assertFalse(Tasks.await(Duration.ofSeconds(2), () -> isReady(follower)));
    assertEquals(published, bank.ask(follower, LABELS).orFail().text());

    Files.move(files, files.resolveSibling("blocked"));
    Files.createDirectory(files);
    assertTrue(Tasks.await(PATIENCE, () -> isReady(follower)));
    cluster.kill(leader, third);
    assertEquals(published, bank.ask(follower, LABELS).orFail().text());
  }

  @Test
  void aVoterThatCannotCatchUpRelaysReadsAndNeverAnswersFromItsDisk() throws IOException {
    cluster.kill(follower);
    long round = scene.round().id();
    // With the third voter down, it cannot compare logs.
    cluster.kill(third);
    cluster.launch(follower);
    assertTrue(Tasks.await(PATIENCE, () -> bank.status(follower).isPresent()));

    assertEquals(round, clustering(bank.ask(follower, CLUSTERS).orFail()));
    assertEquals(bank.ask(leader, LABELS).text(), bank.ask(follower, LABELS).orFail().text());
    Reply missing = bank.ask(follower, Request.get("/v1/clusterings/latest/accounts/no%2Fbody"));
    assertEquals(404, missing.status());
    assertEquals(round, clustering(missing));
    assertFalse(isReady(follower));

    cluster.kill(leader);
    assertEquals(503, bank.ask(follower, CLUSTERS).status());
  }

  @Test
  void aRestartedVoterPassesOnNoOlderClusteringThanItHasServed() throws IOException {
    cluster.pause(third);
    try {
      long round = scene.round().id();
      Path served = cluster.data(follower).resolve("served");
      assertEquals(round, clustering(bank.ask(follower, CLUSTERS).orFail()));
      assertTrue(Tasks.await(PATIENCE, () -> savedId(served) == round));
      cluster.kill(leader, follower);
      cluster.launch(follower);
      assertTrue(Tasks.await(PATIENCE, () -> bank.status(follower).isPresent()));
      cluster.resume(third);
      Reply own = bank.ask(third, CLUSTERS).orFail();
      assertTrue(own.mayBeBehind());
      Reply relayed = bank.ask(follower, CLUSTERS);
      assertTrue(relayed.status() == 503 || clustering(relayed) == round);
    } finally {
      cluster.resume(third);
    }
  }

  @Test
  void theFirstVoterBackFromAPowerCutServesItsLastClusteringAsStale() throws IOException {
    Reply before = bank.ask(follower, LABELS).orFail();
    cluster.kill(leader, follower, third);
    cluster.launch(follower);
    assertTrue(Tasks.await(PATIENCE, () -> bank.status(follower).isPresent()));
    assertEquals(200, bank.ask(follower, CLUSTERS).status());
    Reply after = bank.ask(follower, LABELS).orFail();
    assertEquals(before.text(), after.text());
    assertTrue(isStale(after));
    assertEquals(
        503,
        bank.ask(follower, Request.get("/v1/clusterings/" + (clustering(after) + 1))).status());
  }

  @Test
  void aRequestForARoundWaitsForAnElectionAtTheHub() throws IOException {
    SiteClient hub = scene.client().hub();
    String leading = hub.findLeader().orElseThrow();
    List<String> others = hub.nodes().stream().filter(node -> !node.equals(leading)).toList();
    String asked = others.getFirst();
    List<String> paused = List.of(leading, others.getLast());
    paused.forEach(cluster::pause);
    assertTrue(
        Tasks.await(
            PATIENCE,
            () ->
                hub.status(asked)
                    .filter(status -> !status.log().startsWith("following"))
                    .isPresent()));
    long beganNanos = System.nanoTime();
    CompletableFuture<Void> resumed =
        CompletableFuture.runAsync(
            () -> paused.forEach(cluster::resume),
            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
    Reply reply = hub.ask(asked, Request.postJson("/v1/rounds", RoundRequest.of(0)));
    Duration waited = Duration.ofNanos(System.nanoTime() - beganNanos);
    resumed.join();
    // Only a leader looks at k. On a starved machine the election may outlast the wait.
    assertTrue(reply.status() == 400 || waited.toSeconds() >= 7, reply.text());
  }

  @Test
  void aVoterThatIsCutOffFromItsSiteSoonStopsCallingARoundRunning() {
    SiteClient hub = scene.client().hub();
    String leading = hub.findLeader().orElseThrow();
    String asked =
        hub.nodes().stream().filter(node -> !node.equals(leading)).findFirst().orElseThrow();
    bank.nodes().forEach(cluster::pause);
    try {
      Request round =
          Request.get("/v1/rounds/" + scene.client().startRound(RoundRequest.of(Scene.K)));
      assertTrue(Tasks.await(PATIENCE, () -> statusOf(hub, asked, round) == 200));
      hub.nodes().stream().filter(node -> !node.equals(asked)).forEach(cluster::kill);
      assertTrue(Tasks.await(Duration.ofSeconds(25), () -> statusOf(hub, asked, round) == 503));
    } finally {
      bank.nodes().forEach(cluster::resume);
      hub.nodes().forEach(cluster::launch);
    }
    assertTrue(
        Tasks.await(
            PATIENCE,
            () ->
                !hub.send(Request.get("/v1/rounds"), PATIENCE)
                    .orFail()
                    .text()
                    .contains("\"running\"")));
  }

  private static int statusOf(SiteClient site, String node, Request request) {
    try {
      return site.ask(node, request).status();
    } catch (IOException e) {
      return 0;
    }
  }

  private static long savedId(Path file) {
    try {
      return Envelope.read("crosscut.served", 1, Files.readAllBytes(file)).readVarLong();
    } catch (IOException notYet) {
      return 0;
    }
  }

  @Test
  void aFollowerThatSleptThroughAPublicationWakesStale() throws IOException {
    cluster.pause(follower);
    // Long enough to be left out of the team, and too short to have lost touch by its own clock.
    Tasks.sleep(Duration.ofMillis(1300));
    long round;
    try {
      round = scene.round().id();
    } finally {
      // All that it can hear now is what waited in its sockets.
      cluster.kill(leader, third);
      cluster.resume(follower);
    }
    for (int read = 0; read < 20; read++) {
      Reply reply = bank.ask(follower, CLUSTERS).orFail();
      assertTrue(clustering(reply) == round || isStale(reply));
      Tasks.sleep(Duration.ofMillis(50));
    }
  }

  private static boolean isReady(String node) {
    return bank.status(node).filter(NodeStatus::ready).isPresent();
  }

  private static long clustering(Reply reply) {
    return reply.headers().firstValueAsLong("Crosscut-Clustering").orElseThrow();
  }

  private static boolean isStale(Reply reply) {
    return Boolean.parseBoolean(reply.headers().firstValue("Crosscut-Stale").orElseThrow());
  }
}
