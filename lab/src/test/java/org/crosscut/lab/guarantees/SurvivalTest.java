package org.crosscut.lab.guarantees;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.lab.faults.host.HostFaults;
import org.crosscut.lab.generate.Dataset;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Single faults, each placed where it matters, on two banks and a hub of three nodes each. */
class SurvivalTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Request LABELS = Request.get("/v1/clusterings/latest/labels");

  private static HostFaults hosts;
  private static Scene scene;
  private static LocalCluster cluster;

  @BeforeAll
  static void publish(@TempDir Path folder) {
    hosts = new HostFaults(folder);
    Dataset dataset = Scene.payments(2000, 2);
    scene =
        new Scene(
            ClusterSpec.of(dataset.bankNames(), 3).withHalfApart(0),
            hosts.jvmOption(),
            "-Dcrosscut.newDealAccounts=1");
    cluster = scene.cluster();
    scene.ingest(dataset, 0);
    scene.round();
  }

  @AfterAll
  static void close() {
    scene.close();
  }

  @Test
  void aRoundOutlastsAShortOutageWithNoSecondAttempt() {
    cluster.link().cut("bank1");
    long round = scene.client().startRound(RoundRequest.of(Scene.K));
    Tasks.sleep(Duration.ofSeconds(4));
    cluster.link().heal("bank1");
    assertEquals(1, scene.client().awaitRound(round, Reporter.SILENT).attempts());
  }

  @Test
  void aPausedLeaderIsLeftBehindAndServesTheSameWhenItWakes() throws IOException {
    SiteClient bank = scene.client().site("bank0");
    String sleeper = bank.findLeader().orElseThrow();
    long round = scene.client().startRound(RoundRequest.of(Scene.K));
    cluster.pause(sleeper);
    try {
      Request patient = Request.get("/v1/status").withTimeout(Duration.ofDays(1));
      assertNotEquals(
          sleeper, assertTimeoutPreemptively(PATIENCE, () -> bank.send(patient)).node());
      scene.client().awaitRound(round, Reporter.SILENT);
    } finally {
      cluster.resume(sleeper);
    }
    cluster.awaitHealthy(PATIENCE);
    Request labels = Request.get("/v1/clusterings/" + round + "/labels");
    Set<String> served = new HashSet<>();
    for (String node : bank.nodes()) {
      served.add(bank.ask(node, labels).orFail().text());
    }
    assertEquals(1, served.size());
  }

  @Test
  void aFollowerComputesForItsMachineAndAnotherTakesOverFromIt() {
    scene.round();
    List<String> before = scene.leaderOf("bank1").team();
    assertEquals(1, before.size());
    assertNotEquals(scene.leaderOf("bank1").node(), before.getFirst());
    assertEquals(1, scene.leaderOf("bank0").team().size());
    assertNotEquals(List.of(scene.leaderOf("bank0").node()), scene.leaderOf("bank0").team());
    assertEquals(3, scene.leaderOf("hub").team().size());

    // With its bank cut off from a peer, the round cannot end before the captain is paused.
    cluster.link().cut("bank0");
    long round = scene.client().startRound(RoundRequest.of(Scene.K));
    try {
      assertTrue(Tasks.await(PATIENCE, () -> scene.leaderOf("bank1").stage().equals("align")));
      cluster.pause(before.getFirst());
    } finally {
      cluster.link().heal("bank0");
    }
    try {
      assertEquals(1, scene.client().awaitRound(round, Reporter.SILENT).attempts());
    } finally {
      cluster.resume(before.getFirst());
    }
    assertNotEquals(before, scene.leaderOf("bank1").team());
    cluster.awaitHealthy(PATIENCE);
  }

  @Test
  void anotherFollowerTakesOverFromOneThatHasBuiltItsShareAndIsAligningIt() {
    scene.round();
    String first = scene.leaderOf("bank1").team().getFirst();
    hosts.holdAtStage(first, "resistances");
    long round = scene.client().startRound(RoundRequest.of(Scene.K));
    try {
      assertTrue(Tasks.await(PATIENCE, () -> hosts.isHeldAt(first, "resistances")));
      cluster.pause(first);
      assertEquals(1, scene.client().awaitRound(round, Reporter.SILENT).attempts());
    } finally {
      hosts.holdAtStage(first, "");
      cluster.resume(first);
    }
    assertNotEquals(List.of(first), scene.leaderOf("bank1").team());
    cluster.awaitHealthy(PATIENCE);
  }

  @Test
  void aHubThatLosesAVoterEarlyDealsItsWorkOutOverTheOthers() {
    String leader = scene.leaderOf("hub").node();
    String follower =
        scene.client().hub().nodes().stream()
            .filter(n -> !n.equals(leader))
            .findAny()
            .orElseThrow();
    String story = killAtHub(follower, "merge");
    assertTrue(story.contains("rank=1/2 stage=labels"), story);
  }

  @Test
  void aHubThatLosesItsLeaderLateRunsOnlyThatRankAgain() {
    String story = killAtHub(scene.leaderOf("hub").node(), "refine at banks");
    assertTrue(story.contains("runs rank 0 again"), story);
    assertFalse(story.contains(".2 runs on"), story);
  }

  /** Returns what all nodes have logged of that round. */
  private static String killAtHub(String node, String stage) {
    Map<String, Integer> logged =
        cluster.nodes().stream().collect(toMap(each -> each, each -> scene.log(each).length()));
    hosts.holdAtStage(node, stage);
    long round = scene.client().startRound(RoundRequest.of(Scene.K));
    try {
      assertTrue(Tasks.await(PATIENCE, () -> hosts.isHeldAt(node, stage)));
      cluster.kill(node);
      scene.client().awaitRound(round, Reporter.SILENT);
    } finally {
      hosts.holdAtStage(node, "");
      cluster.launch(node);
    }
    cluster.awaitHealthy(PATIENCE);
    return logged.entrySet().stream()
        .map(each -> scene.log(each.getKey()).substring(each.getValue()))
        .collect(joining());
  }

  @Test
  void labelsOutliveEachDiskInTurnAndAreServedWithTheHubGone() throws IOException {
    SiteClient bank = scene.client().site("bank0");
    String leader = bank.findLeader().orElseThrow();
    scene.round();
    String published = bank.ask(leader, LABELS).orFail().text();
    List<String> hub = scene.client().hub().nodes();
    cluster.kill(hub.toArray(String[]::new));
    for (String lost :
        bank.nodes().stream().sorted(Comparator.comparing(node -> !node.equals(leader))).toList()) {
      cluster.kill(lost);
      Folders.delete(cluster.data(lost));
      for (String survivor : bank.nodes()) {
        assertTrue(
            survivor.equals(lost) || bank.ask(survivor, LABELS).orFail().text().equals(published),
            survivor);
      }
      cluster.start(lost, Reporter.SILENT);
      assertEquals(published, bank.ask(lost, LABELS).orFail().text());
    }
    hub.forEach(cluster::launch);
    cluster.awaitHealthy(PATIENCE);
  }
}
