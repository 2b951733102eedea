package org.crosscut.lab.guarantees;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Weighting;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.ClusterSpec.Size;
import org.crosscut.lab.faults.host.HostFaults;
import org.crosscut.lab.faults.host.HostFaults.Disk;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.NodeConfig.Policy;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A small graph on the paths of a large one: workers compute, and porters carry the uploads. */
class LargeRoundTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Size SITE = new Size(3, 3);

  private static HostFaults hosts;
  private static Scene scene;
  private static Manifest clean;

  @BeforeAll
  static void start(@TempDir Path folder) {
    hosts = new HostFaults(folder);
    Dataset dataset = Scene.payments(3000, 2);
    Policy allLarge = new Policy(7, Weighting.AMOUNT, null, null, 1L, null, true, true, null);
    scene =
        new Scene(
            new ClusterSpec(
                dataset.bankNames(), SITE, SITE, 0, false, false, allLarge, false, Set.of()),
            hosts.jvmOption());
    scene.ingest(dataset, 0);
    clean = scene.round();
  }

  @AfterAll
  static void close() {
    scene.close();
  }

  @Test
  void ranksFetchFromPortersWithinTheBoundOnBytes() {
    assertTrue(logs(workers("hub")).contains("fetching uploads from the porter"));
    assertTrue(clean.bytes().total() < clean.bytes().bound());
  }

  /** The last row strikes after the bank's team has finished, and its result has been logged. */
  @ParameterizedTest
  @CsvSource({"bank0, sample, bank0", "hub, regions, hub", "hub, score, bank1"})
  void aTeamOutlivesItsLeaderAndRepeatsNothing(String heldSite, String stage, String site) {
    String leader = scene.leaderOf(site).node();
    long before = runsBegun(site);
    long round = startAndHoldAt(heldSite, stage);
    try {
      if (!site.equals(heldSite)) {
        assertTrue(Tasks.await(PATIENCE, () -> scene.leaderOf(site).stage().isEmpty()));
      }
      scene.cluster().kill(leader);
      scene.cluster().launch(leader);
      awaitLog(site, "attempt " + round + ".2 goes on with");
    } finally {
      release(heldSite);
    }
    Manifest published = scene.client().awaitRound(round, Reporter.SILENT);
    assertEquals(2, published.attempts());
    assertEquals(clean.vertices(), published.vertices());
    assertEquals(SITE.workers(), runsBegun(site) - before);
    scene.cluster().awaitHealthy(PATIENCE);
  }

  /** The worker is a range, so no team is left to inherit, and the next is smaller. */
  @Test
  void aWorkerLostWithItsLeaderChangesNoUploadAndTheHubDoesNotSolveAgain() {
    String leader = scene.leaderOf("bank0").node();
    String worker = workers("bank0").getLast();
    List<Long> before = Stream.of("bank1", "hub").map(LargeRoundTest::runsBegun).toList();
    long round = startAndHoldAt("hub", "labels");
    try {
      scene.cluster().kill(leader, worker);
      awaitLog("bank0", "attempt " + round + ".2 runs on");
    } finally {
      release("hub");
      Stream.of(leader, worker).forEach(scene.cluster()::launch);
    }
    assertEquals(2, scene.client().awaitRound(round, Reporter.SILENT).attempts());
    assertEquals(before.getFirst() + SITE.workers(), runsBegun("bank1"));
    assertEquals(before.getLast() + SITE.workers(), runsBegun("hub"));
    scene.cluster().awaitHealthy(PATIENCE);
  }

  /** The disk hangs in the outage's twelfth second, when no successor could be in time. */
  @Test
  void aRoundIsRefusedInTimeThoughTheDiskOfTheHubsLeaderHangs() {
    String leader = scene.leaderOf("hub").node();
    Runnable fault =
        () -> {
          scene.cluster().link().cut("bank1");
          Tasks.sleep(Duration.ofSeconds(11));
          hosts.setDisk(leader, Disk.HUNG);
        };
    assertEquals("cannot reach bank1", refusalInTime(fault));
  }

  @Test
  void aRoundIsRefusedInTimeAndWithTheCauseThoughTheHubCanElectNoLeader() {
    String leader = scene.leaderOf("hub").node();
    Runnable fault =
        () -> {
          voters("hub").forEach(node -> hosts.setDisk(node, Disk.FAILING));
          scene.cluster().kill(leader);
        };
    String reason = refusalInTime(fault);
    assertTrue(reason.contains("Input/output error"), reason);
  }

  @Test
  void aClientThatAsksALeaderWhoseDiskHangsHearsOfThePublication() {
    String leader = scene.leaderOf("hub").node();
    long round = startAndHoldAt("hub", "regions");
    hosts.setDisk(leader, Disk.HUNG);
    release("hub");
    try {
      assertTimeoutPreemptively(PATIENCE, () -> scene.client().awaitRound(round, Reporter.SILENT));
    } finally {
      hosts.setDisk(leader, Disk.SOUND);
    }
    scene.cluster().awaitHealthy(PATIENCE);
  }

  /** Strikes a running round, and returns why it was refused, which must stand once all is well. */
  private static String refusalInTime(Runnable fault) {
    long round = startAndHoldAt("hub", "regions");
    String reason;
    try {
      long beganNanos = System.nanoTime();
      fault.run();
      reason = refusalOf(round);
      Duration waited = Duration.ofNanos(System.nanoTime() - beganNanos);
      assertTrue(waited.toSeconds() < 15, "refused after " + waited);
    } finally {
      scene.cluster().link().heal("bank1");
      voters("hub").forEach(node -> hosts.setDisk(node, Disk.SOUND));
      voters("hub").forEach(scene.cluster()::launch);
      release("hub");
    }
    scene.cluster().awaitHealthy(PATIENCE);
    assertTrue(scene.leaderOf("hub").stale());
    assertEquals(reason, refusalOf(round));
    return reason;
  }

  private static String refusalOf(long round) {
    String message =
        assertTimeoutPreemptively(
                PATIENCE,
                () ->
                    assertThrows(
                        Failure.class, () -> scene.client().awaitRound(round, Reporter.SILENT)))
            .getMessage();
    return String.valueOf(message).split("was refused: ", 2)[1];
  }

  private static long startAndHoldAt(String site, String stage) {
    workers(site).forEach(node -> hosts.holdAtStage(node, stage));
    long round = scene.client().startRound(RoundRequest.of(Scene.K));
    assertTrue(
        Tasks.await(
            PATIENCE, () -> workers(site).stream().anyMatch(node -> hosts.isHeldAt(node, stage))));
    return round;
  }

  private static void release(String site) {
    workers(site).forEach(node -> hosts.holdAtStage(node, ""));
  }

  private static void awaitLog(String site, String words) {
    assertTrue(
        Tasks.await(PATIENCE, () -> logs(voters(site)).contains(words)), () -> logs(voters(site)));
  }

  /** How often a rank at the site has begun its program. */
  private static long runsBegun(String site) {
    return logs(workers(site)).lines().filter(line -> line.contains(" stage=start ")).count();
  }

  private static List<String> voters(String site) {
    return IntStream.rangeClosed(1, SITE.voters()).mapToObj(n -> site + "-" + n).toList();
  }

  private static List<String> workers(String site) {
    return IntStream.range(SITE.voters(), SITE.nodes())
        .mapToObj(n -> site + "-" + (n + 1))
        .toList();
  }

  private static String logs(List<String> nodes) {
    return nodes.stream().map(scene::log).collect(Collectors.joining());
  }
}
