package org.crosscut.lab.guarantees;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.ClusterSpec.Size;
import org.crosscut.lab.faults.host.HostFaults;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.wire.GhostClasses;
import org.crosscut.protocol.wire.Topics;
import org.crosscut.site.node.Node;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Small banks that are divided as large ones are: the leader speaks, and followers are ranges. */
class DividedRoundTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String BANK = "bank0";
  private static final List<String> VOTERS = List.of("bank0-1", "bank0-2", "bank0-3");

  private static HostFaults hosts;
  private static Scene scene;
  private static Dataset dataset;
  private static Manifest clean;

  @BeforeAll
  static void start(@TempDir Path folder) {
    hosts = new HostFaults(folder);
    dataset = Scene.payments(3000, 2);
    ClusterSpec spec =
        ClusterSpec.of(dataset.bankNames(), 1).withSizes(new Size(3, 0), new Size(1, 0));
    scene = new Scene(spec, hosts.jvmOption(), "-D" + Node.DIVIDED_PROPERTY + "=1");
    scene.ingest(dataset, 0);
    clean = scene.round();
  }

  @AfterAll
  static void close() {
    scene.close();
  }

  @Test
  void followersPrepareUnaskedAndFoldWhatCameSince() {
    awaitPrepared();
    long transfers = scene.round().cutOf(BANK).transfers();
    scene.ingest(dataset, 1);
    List<Long> before = folds();
    Manifest published = scene.round();

    assertEquals(2 * transfers, published.cutOf(BANK).transfers());
    assertEquals(clean.vertices(), published.vertices());
    List<String> team = scene.leaderOf(BANK).team();
    assertEquals(scene.leaderOf(BANK).node(), team.getFirst());
    assertEquals(Set.copyOf(VOTERS), Set.copyOf(team));
    for (String range : team.subList(1, 3)) {
      int voter = VOTERS.indexOf(range);
      assertEquals(before.get(voter) + 1, folds().get(voter), scene.log(range));
    }
  }

  @ParameterizedTest
  @CsvSource({"resistances, 1", "measure, 2", "refine, 1"})
  void aRangeThatIsLeftAloneRepeatsOnlyItsStep(String stage, int rank) {
    awaitPrepared();
    long round = startAndHoldAt(stage);
    List<String> team = scene.leaderOf(BANK).team();
    String survivor = team.get(3 - rank);
    int logged = scene.log(survivor).length();
    scene.cluster().kill(team.get(rank));
    Manifest published = finish(round, team.get(rank));

    assertEquals(1, published.attempts());
    String story = scene.log(survivor).substring(logged);
    assertTrue(story.contains("and 1 go on") && story.contains("stage=fold"), story);
    assertEquals(stage.equals("resistances"), story.contains("stage=resistances"), story);
    assertEquals(!stage.equals("refine"), story.contains("stage=measure"), story);
  }

  /** The other range then waits for a peer, which waits for the list that never left. */
  @ParameterizedTest
  @ValueSource(strings = {GhostClasses.SUPPORT_TOPIC, GhostClasses.TOPIC})
  void aRangeMayBeLostWhileTheBanksSwap(String topic) {
    String piece = Topics.piece(topic, 0);
    VOTERS.forEach(node -> hosts.holdAtStage(node, piece));
    long round = scene.client().startRound(RoundRequest.of(Scene.K));
    Predicate<String> isHeld = node -> hosts.isHeldAt(node, piece);
    assertTrue(Tasks.await(PATIENCE, () -> VOTERS.stream().anyMatch(isHeld)));
    String sender = VOTERS.stream().filter(isHeld).findAny().orElseThrow();
    scene.cluster().kill(sender);

    assertEquals(1, finish(round, sender).attempts());
  }

  /** Either may give way: the range, or the leader. */
  @Test
  void aRoundOutlastsAPartingOfTheLeaderAndOneRange() {
    long round = startAndHoldAt("sample");
    List<String> ends = scene.leaderOf(BANK).team().subList(0, 2);
    hosts.cutFromPort(ends.getFirst(), scene.rpcPort(ends.getLast()));
    hosts.cutFromPort(ends.getLast(), scene.rpcPort(ends.getFirst()));
    VOTERS.forEach(node -> hosts.holdAtStage(node, ""));
    try {
      assertEquals(clean.vertices(), scene.client().awaitRound(round, Reporter.SILENT).vertices());
    } finally {
      ends.forEach(node -> hosts.cutFromPort(node, 0));
      scene.cluster().awaitHealthy(PATIENCE);
    }
  }

  @Test
  void rangesOutliveTheLeaderAndItsSpeaker() {
    long round = startAndHoldAt("sample");
    String leader = scene.leaderOf(BANK).node();
    List<String> ranges = VOTERS.stream().filter(node -> !node.equals(leader)).toList();
    List<Long> begun = ranges.stream().map(node -> count(node, "stage=names")).toList();
    scene.cluster().kill(leader);
    assertTrue(
        Tasks.await(
            PATIENCE,
            () -> ranges.stream().anyMatch(n -> count(n, round + ".2 goes on with") > 0)));

    assertEquals(2, finish(round, leader).attempts());
    assertEquals(begun, ranges.stream().map(node -> count(node, "stage=names")).toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"sample", "refine"})
  void aSpeakerThatDiesAloneIsRunAgainInTheSameAttempt(String stage) {
    String leader = scene.leaderOf(BANK).node();
    long before = count(leader, "again, since");
    long round = startAndHoldAt(stage);
    ProcessHandle node = scene.cluster().process(leader).orElseThrow();
    node.children().forEach(ProcessHandle::destroyForcibly);
    assertTrue(
        Tasks.await(PATIENCE, () -> count(leader, "again, since") > before),
        () -> scene.log(leader));

    assertEquals(1, finish(round, leader).attempts());
  }

  private static void awaitPrepared() {
    SiteClient bank = scene.client().site(BANK);
    Predicate<String> isReady =
        node ->
            bank.status(node)
                .filter(
                    status -> status.leads() || "2 of 2 districts ready".equals(status.standing()))
                .isPresent();
    assertTrue(
        Tasks.await(PATIENCE, () -> VOTERS.stream().allMatch(isReady)),
        () -> VOTERS.stream().map(scene::log).collect(Collectors.joining()));
  }

  private static long startAndHoldAt(String stage) {
    VOTERS.forEach(node -> hosts.holdAtStage(node, stage));
    long round = scene.client().startRound(RoundRequest.of(Scene.K));
    assertTrue(
        Tasks.await(
            PATIENCE, () -> VOTERS.stream().filter(n -> hosts.isHeldAt(n, stage)).count() == 2));
    return round;
  }

  private static Manifest finish(long round, String killed) {
    VOTERS.forEach(node -> hosts.holdAtStage(node, ""));
    try {
      Manifest published = scene.client().awaitRound(round, Reporter.SILENT);
      assertEquals(clean.vertices(), published.vertices());
      return published;
    } finally {
      scene.cluster().launch(killed);
      scene.cluster().awaitHealthy(PATIENCE);
    }
  }

  private static List<Long> folds() {
    return VOTERS.stream()
        .map(node -> count(node, "stage=fold") - count(node, "stage=read"))
        .toList();
  }

  private static long count(String node, String words) {
    return scene.log(node).lines().filter(line -> line.contains(words)).count();
  }
}
