package org.crosscut.lab.guarantees;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.lab.faults.host.HostFaults;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.site.NodeConfig;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that answer their leader and get nowhere: at a bank with one worker, and a lone hub. */
@Timeout(value = 150, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StalledRoundsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String BANK = "bank0";
  private static final String FIRST_VOTER = "bank0-1";
  private static final String WORKER = "bank0-4";
  private static final String HUB = "hub-1";

  private static HostFaults hosts;
  private static Scene scene;

  @BeforeAll
  static void start(@TempDir Path folder) {
    hosts = new HostFaults(folder);
    Dataset dataset = Scene.payments(6000, 1);
    ClusterSpec.Size bank = new ClusterSpec.Size(3, 1);
    ClusterSpec.Size hub = new ClusterSpec.Size(1, 0);
    NodeConfig.Policy policy = NodeConfig.Policy.DEFAULT;
    scene =
        new Scene(
            new ClusterSpec(
                dataset.bankNames(), bank, hub, 0, false, false, policy, true, Set.of()),
            "-Xmx384m",
            hosts.jvmOption());
    // Every rank asks the first voter first. If that one led, a small round might call no follower.
    while (scene.leaderOf(BANK).node().equals(FIRST_VOTER)) {
      scene.cluster().stop(FIRST_VOTER);
      scene.cluster().start(FIRST_VOTER, Reporter.SILENT);
      scene.cluster().awaitHealthy(PATIENCE);
    }
    scene.ingest(dataset, 0);
  }

  @AfterAll
  static void close() {
    scene.close();
  }

  @AfterEach
  void heal() {
    hosts.cutFromPort(WORKER, 0);
    List.of(WORKER, HUB).forEach(node -> hosts.holdAtStage(node, ""));
    awaitWorkersTurn();
  }

  @BeforeEach
  void awaitWorkersTurn() {
    scene.cluster().awaitHealthy(PATIENCE);
    do {
      scene.round();
    } while (!scene.leaderOf(BANK).team().contains(WORKER));
  }

  @Test
  void aRankThatCannotCallItsLeaderIsReplacedAndItsNodeAvoided() {
    hosts.cutFromPort(WORKER, rpcPort(scene.leaderOf(BANK).node()));
    scene.round();
    scene.round();
    assertFalse(scene.leaderOf(BANK).team().contains(WORKER));
  }

  @Test
  void aWorkerReadsFromTheVotersThatItCanReach() {
    String leader = scene.leaderOf(BANK).node();
    String follower =
        scene.client().site(BANK).nodes().stream()
            .filter(node -> !node.equals(leader))
            .findFirst()
            .orElseThrow();
    hosts.cutFromPort(WORKER, rpcPort(follower));
    // After another election that may be the second voter, which not every round calls.
    String noticed = follower + " cannot be reached";
    int rounds = 0;
    do {
      assertEquals(1, scene.round().attempts());
      assertTrue(scene.leaderOf(BANK).team().contains(WORKER));
    } while (++rounds < 10 && !scene.log(WORKER).contains(noticed));
    assertTrue(scene.log(WORKER).contains(noticed));
    assertFalse(scene.log(WORKER).contains("did not answer bank."));
  }

  @Test
  void aRankThatHangsIsReplaced() {
    hosts.holdAtStage(WORKER, "sample");
    scene.round();
    assertTrue(hosts.isHeldAt(WORKER, "sample"));
  }

  @Test
  void aRankThatHangsWithNoSpareFailsTheStatusUntilItGoesOn() {
    hosts.holdAtStage(HUB, "merge");
    long round = scene.client().startRound(RoundRequest.of(Scene.K));
    assertTrue(Tasks.await(PATIENCE, () -> !scene.leaderOf("hub").healthy()));
    String said = scene.leaderOf("hub").troubles().toString();
    assertTrue(said.contains("is stalled") && said.contains("hub-1 has made no progress"), said);

    hosts.holdAtStage(HUB, "");
    assertEquals(1, scene.client().awaitRound(round, Reporter.SILENT).attempts());
    assertEquals(List.of(), scene.leaderOf("hub").troubles());
  }

  @Test
  void aCancelledSolverStopsBeforeItsNextStage() {
    // Or the stage could end between two looks.
    hosts.holdAtStage(HUB, "lasting ids");
    long slow = scene.client().startRound(new RoundRequest(500, null, null, "textbook"));
    assertTrue(Tasks.await(PATIENCE, () -> scene.leaderOf("hub").stage().equals("eigenvectors")));
    scene
        .client()
        .hub()
        .send(Request.postJson("/v1/rounds/" + slow + "/cancel", Map.of()))
        .orFail();
    hosts.holdAtStage(HUB, "");
    scene.round();
    assertEquals(List.of(), scene.leaderOf("hub").troubles());
  }

  @Test
  void aRefusalForMemoryFailsTheStatusButOneForTheRequestDoesNot() {
    assertThrows(
        Failure.class, () -> scene.client().round(RoundRequest.of(50_000), Reporter.SILENT));
    assertEquals(List.of(), scene.leaderOf("hub").troubles());

    RoundRequest large = new RoundRequest(3000, null, null, "textbook");
    assertThrows(Failure.class, () -> scene.client().round(large, Reporter.SILENT));
    String said = scene.leaderOf("hub").troubles().toString();
    assertTrue(said.contains("was refused: not enough memory"), said);

    scene.round();
    assertEquals(List.of(), scene.leaderOf("hub").troubles());
  }

  private static int rpcPort(String node) {
    return NodeConfig.read(scene.cluster().folder().config(node)).self().rpcPort();
  }
}
