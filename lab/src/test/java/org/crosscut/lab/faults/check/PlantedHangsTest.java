package org.crosscut.lab.faults.check;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.DoubleUnaryOperator;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.lab.faults.FaultRun;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.Fault.Kind;
import org.crosscut.lab.faults.history.History;
import org.crosscut.lab.faults.history.HistoryWriter;
import org.crosscut.lab.faults.history.Plan;
import org.crosscut.lab.faults.history.Workload;
import org.crosscut.lab.faults.nemesis.Testbed;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.Manifest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Proves that the rules on hangs, and on what a failure may cost or leak, can fail. A real hang
 * takes over a minute, so all but one are planted in histories that are written here. Times are in
 * seconds.
 */
class PlantedHangsTest {
  private static final Plan PLAN = new Plan(3, List.of("north", "south"), 2000, 6, 4000);
  private static final String RUNNING = "{\"state\":\"running\"}";
  private static final String PUBLISHED = "{\"state\":\"published\"}";

  @TempDir Path folder;
  private HistoryWriter writer;

  @BeforeEach
  void begin() throws IOException {
    writer = new HistoryWriter(folder, PLAN);
  }

  @Test
  void aRankThatHangsInARealClusterIsCaught(@TempDir Path real) throws IOException {
    History history;
    try (Testbed bed = Testbed.at(real)) {
      bed.cluster()
          .up(ClusterSpec.of(PLAN.banks(), 1).withAudit(true).forSmallGraphs(), Reporter.SILENT);
      history =
          new FaultRun(PLAN, real, Reporter.SILENT)
              .record(
                  bed,
                  _ -> {
                    bed.hosts().holdAtStage("south-1", "sample");
                    assertTrue(
                        Tasks.await(
                            Duration.ofMinutes(4),
                            () -> bed.hosts().isHeldAt("south-1", "sample")));
                    Tasks.sleep(Duration.ofSeconds(75));
                    bed.hosts().holdAtStage("south-1", "");
                  });
    }
    restateOthers(history, seconds -> Math.min(seconds, 6));
    Map<Promise, List<String>> broken = Checker.check(history, Reporter.SILENT).broken();
    assertEquals(List.of(Promise.NEVER_STUCK), List.copyOf(broken.keySet()), broken::toString);
    assertTrue(hasHang(broken), broken::toString);

    restateOthers(history, _ -> 600);
    assertFalse(hasHang(Checker.check(history, Reporter.SILENT).broken()));
  }

  private static boolean hasHang(Map<Promise, List<String>> broken) {
    return broken.getOrDefault(Promise.NEVER_STUCK, List.of()).stream()
        .anyMatch(evidence -> evidence.matches("(?s)round [2-9] hung.*"));
  }

  /**
   * A hang must also outlast ten usual rounds, and on a slow machine the planted one would not. The
   * round that was held keeps its true time, which must not raise its own limit.
   */
  private static void restateOthers(History history, DoubleUnaryOperator seconds)
      throws IOException {
    List<Manifest> others = new ArrayList<>(new Rounds(history).manifests());
    others.stream()
        .filter(manifest -> manifest.id() > 1)
        .max(Comparator.comparingDouble(manifest -> manifest.seconds().total()))
        .ifPresent(others::remove);
    for (Manifest manifest : others) {
      Manifest.Seconds restated =
          new Manifest.Seconds(
              seconds.applyAsDouble(manifest.seconds().total()), manifest.seconds().stages());
      Files.write(
          History.export(history.folder(), manifest.id()).resolve("clustering.json"),
          Json.write(
              manifest.finished(
                  manifest.bytes(), restated, Objects.requireNonNull(manifest.finishedAt()))));
    }
  }

  @Test
  void aRoundThatNeverEndsIsCaught() throws IOException {
    poll(0, RUNNING);
    assertCaught("round 1 hung");
  }

  @Test
  void aRoundThatHangsForAMinuteIsCaughtUnlessFaultsKeptComing() throws IOException {
    poll(0, RUNNING);
    poll(61, RUNNING);
    poll(62, PUBLISHED);
    assertCaught("round 1 hung");
    fault(Kind.KILL_LEADER, "north", 30, 31, "north-1");
    assertClean();
  }

  @Test
  void aRoundThatStandsStillIsCaughtUnlessAStatusFails() throws IOException {
    poll(0, RUNNING);
    poll(50, RUNNING);
    poll(51, PUBLISHED);
    atStage("north-1", 1, true, "sample");
    atStage("north-1", 45, true, "sample");
    assertClean();
    atStage("north-1", 46, true, "sample");
    assertCaught("nothing moved in round 1");
  }

  @ParameterizedTest
  @CsvSource({"false, sample", "true, refine"})
  void aLongRoundPassesIfAStatusFailsOrAStageChanges(boolean ready, String stage)
      throws IOException {
    poll(0, RUNNING);
    poll(50, RUNNING);
    poll(51, PUBLISHED);
    atStage("north-1", 1, true, "sample");
    atStage("north-1", 30, ready, stage);
    atStage("north-1", 46, true, stage);
    assertClean();
  }

  @Test
  void aRoundThatWaitsForAPausedWorkerIsCaught() throws IOException {
    fault(Kind.PAUSE_WORKER, "north", 1, 100, "north-4");
    poll(0, RUNNING);
    poll(99, RUNNING);
    poll(101, PUBLISHED);
    assertCaught("round 1 hung");
  }

  @Test
  void aRoundThatEndsInTwoWaysIsCaughtUnlessTheHubWasLost() throws IOException {
    poll(0, PUBLISHED);
    call(Call.Kind.RECALL_ROUND, "hub-2", 1, 200, RUNNING);
    assertClean();
    call(Call.Kind.RECALL_ROUND, "hub-2", 9, 200, "{\"state\":\"refused\"}");
    assertCaught("round 1 had been published");
    fault(Kind.LOST_HUB, "hub", 2, 3, "hub-1", "hub-2");
    assertClean();
  }

  @Test
  void aRefusalThatBlamesTheWrongBankIsCaught() throws IOException {
    poll(0, RUNNING);
    poll(14, "{\"state\":\"refused\",\"reason\":\"cannot reach south\"}");
    fault(Kind.LONG_CUT, "north", 1, 20);
    assertCaught("false cause");
    fault(Kind.STALL_IN, "south", 1, 20);
    assertClean();
  }

  @Test
  void ingestThatStopsForAHungDiskIsCaughtUnlessTheQuorumIsGone() throws IOException {
    fault(Kind.HUNG_DISK, "north", 0, 14, "north-1");
    call(Call.Kind.TRANSFERS, "north-2", 0, 503, "");
    call(Call.Kind.TRANSFERS, "north-2", 10, 503, "");
    assertClean();
    call(Call.Kind.TRANSFERS, "north-3", 11, 503, "");
    assertCaught("saved nothing");
    fault(Kind.KILL_MAJORITY, "north", 9, 12, "north-1", "north-2");
    assertClean();
  }

  @Test
  void aHungLeaderThatStaysOrLooksHealthyIsCaught() throws IOException {
    fault(Kind.HUNG_DISK, "hub", 0, 14, "hub-1");
    healthy("hub-1", 9);
    healthy("hub-2", 9);
    assertClean();
    healthy("hub-1", 10);
    healthy("hub-2", 10);
    assertCaught("no trouble is shown");
    assertCaught("has not given way");
  }

  @Test
  void aStalledLinkThatLooksHealthyIsCaught() throws IOException {
    fault(Kind.STALL_IN, "north", 0, 20);
    healthy("hub-1", 11);
    assertCaught("called healthy");
  }

  @Test
  void workThatIsRepeatedForAnotherSitesFailureIsCaught() throws IOException {
    poll(0, RUNNING);
    poll(5, PUBLISHED);
    fault(Kind.KILL_LEADER, "north", 1, 2, "north-1");
    begunTwice("north-2");
    assertClean();
    begunTwice("south-4");
    assertCaught("south began round 1 2 times");
    fault(Kind.BRIEF_PAUSE, "south", 1, 3, "south-4");
    assertCaught("south began round 1 2 times");
  }

  @Test
  void workThatIsRepeatedForAPorterOrASlowWorkerIsCaught() throws IOException {
    poll(0, RUNNING);
    poll(5, PUBLISHED);
    fault(Kind.KILL_PORTER, "hub", 1, 2, "hub-2");
    fault(Kind.SLOW_WORKER, "north", 1, 2, "north-4");
    begunTwice("hub-4");
    begunTwice("north-4");
    assertCaught("hub began round 1 2 times");
    assertCaught("north began round 1 2 times");
  }

  @Test
  void aHubThatLeavesRequestsForARoundUnansweredIsCaughtUnlessItWasStruck() throws IOException {
    fault(Kind.LONG_CUT, "north", 0, 20);
    call(Call.Kind.ASK_ROUND, "hub-1", 1, Call.NO_REPLY, "");
    call(Call.Kind.ASK_ROUND, "hub-2", 16, Call.NO_REPLY, "");
    assertClean();
    call(Call.Kind.ASK_ROUND, "hub-3", 17, Call.NO_REPLY, "");
    assertCaught("no request for a round was answered");
    fault(Kind.KILL_LEADER, "hub", 15, 16, "hub-2");
    assertClean();
  }

  @ParameterizedTest
  @CsvSource({
    "ADMISSION, the hub has yet to catch up with the banks, false",
    "ADMISSION, cannot reach guest, false",
    "ADMISSION, cannot reach south, true",
    "ADMISSION, the hub has no leader, true",
    "DEPARTURE, cannot reach guest, true"
  })
  void aChangeOfTheMembersExcusesOnlyTheRefusalThatItCauses(
      Kind kind, String detail, boolean caught) throws IOException {
    fault(kind, "guest", 1, 3);
    call(Call.Kind.ASK_ROUND, "hub-1", 2, 503, "{\"detail\":\"%s\"}".formatted(detail));
    History history = History.read(folder);
    Findings findings = new Findings();

    new RecoveryCheck(history, new Receipts(history), new Rounds(history), findings).run();

    assertEquals(caught, findings.broken().containsKey(Promise.ROUNDS_SURVIVE));
  }

  @Test
  void aLevelThatLeavesANodeBehindIsCaught() throws IOException {
    String status =
        "{\"ready\":true,\"troubles\":[],\"level\":{\"site\":%1$d,\"offered\":{\"oldest\":1,\"newest\":%1$d}}}";
    call(Call.Kind.STATUS, "north-2", 1, 200, status.formatted(1));
    call(Call.Kind.STATUS, "north-1", 2, 200, status.formatted(2));
    call(Call.Kind.STATUS, "south-1", 3, 200, status.formatted(1));
    assertClean();

    call(Call.Kind.STATUS, "north-3", 3, 200, status.formatted(1));
    assertCaught("before all nodes could take it");
  }

  @Test
  void anAccountIdInTheHubsRepliesOrFilesIsCaught() throws IOException {
    Workload workload = new Workload(PLAN);
    Files.writeString(folder.resolve("north-1.log"), "no such account: " + workload.name(7));
    assertClean();
    Files.copy(folder.resolve("north-1.log"), folder.resolve("hub-2.log"));
    assertCaught("hub-2.log");
    poll(
        0,
        "{\"state\":\"refused\",\"reason\":\"%s\"}".formatted(workload.name(2 * PLAN.accounts())));
    assertCaught("reached the hub: Call");
  }

  @Test
  void aRefusedRoundThatPassesTheBoundIsCaught() throws IOException {
    call(Call.Kind.COUNT_BYTES, "link", 0, 200, Integer.toString(256 << 10));
    assertClean();
    call(Call.Kind.COUNT_BYTES, "link", 0, 200, Integer.toString((256 << 10) + 1));
    assertCaught("its bound is");
  }

  @Test
  void aNotedFaultLastsUntilAllItsVotersAreReady() throws IOException {
    healthy("north-1", 0);
    healthy("north-2", 0);
    healthy("north-1", 5);
    healthy("north-2", 7);
    healthy("north-1", 8);
    Files.writeString(folder.resolve("faults.txt"), "# noted\nKILL_SITE north 1 2.5\n");
    assertEquals(
        List.of(
            new Fault(
                Kind.KILL_SITE,
                "north",
                List.of("north-1", "north-2"),
                1000,
                2500,
                8000,
                null,
                null)),
        History.read(folder).faults());
    Files.writeString(folder.resolve("faults.txt"), "KILL_SITE north 1000 2500\n");
    assertThrows(Failure.class, () -> History.read(folder));
  }

  private void begunTwice(String node) throws IOException {
    Files.writeString(
        folder.resolve(node + ".log"),
        "attempt 1.1 runs on [%s]\nattempt 1.2 runs on [%s]\n".formatted(node, node));
  }

  private void poll(int second, String reply) {
    call(Call.Kind.POLL_ROUND, "hub-1", second, 200, reply);
  }

  private void healthy(String node, int second) {
    String status =
        "{\"ready\":true,\"stale\":false,\"node\":\"%s\",\"leader\":\"%s-1\",\"unreachable\":[],\"down\":[],\"troubles\":[]}";
    call(Call.Kind.STATUS, node, second, 200, status.formatted(node, History.siteOf(node)));
  }

  private void atStage(String node, int second, boolean ready, String stage) {
    String status =
        "{\"ready\":%b,\"stale\":false,\"stage\":\"%s\",\"unreachable\":[],\"down\":[],\"troubles\":[]}";
    call(Call.Kind.STATUS, node, second, 200, status.formatted(ready, stage));
  }

  private void call(Call.Kind kind, String node, int second, int status, String reply) {
    long millis = 1000L * second;
    writer.add(
        new Call(
            kind, History.siteOf(node), node, 1, millis, millis, status, 0, false, null, reply));
  }

  private void fault(Kind kind, String site, int began, int undone, String... nodes) {
    long endMillis = 1000L * undone;
    writer.add(
        new Fault(kind, site, List.of(nodes), 1000L * began, endMillis, endMillis, null, null));
  }

  private Map<Promise, List<String>> broken() throws IOException {
    History history = History.read(folder);
    Rounds rounds = new Rounds(history);
    Findings findings = new Findings();
    new StuckCheck(history, rounds, findings).run();
    new ContainmentCheck(history, rounds, findings).run();
    new ReleasesCheck(history, rounds, findings).run();
    new MeterCheck(history, rounds, findings).run();
    new StaleCheck(history, rounds, findings).run();
    new PrivacyCheck(history, findings).run();
    return findings.broken();
  }

  private void assertClean() throws IOException {
    assertEquals(Map.of(), broken());
  }

  private void assertCaught(String clue) throws IOException {
    String evidence = broken().toString();
    assertTrue(evidence.contains(clue), evidence);
  }
}
