package org.crosscut.lab.faults;

import static org.crosscut.lab.faults.HonestRun.PLAN;
import static org.crosscut.lab.faults.HonestRun.assertCaught;
import static org.crosscut.lab.faults.HonestRun.broken;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosscut.lab.faults.check.Promise;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.History;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Proves that the fault test catches wrong replies among those that a real cluster gave. */
@ExtendWith(HonestRun.Shared.class)
class PlantedRepliesTest {
  private final HonestRun run;
  private final History honest;
  private final long last;

  PlantedRepliesTest(HonestRun run) {
    this.run = run;
    honest = run.history();
    last = run.last();
  }

  @Test
  void aReplayWithAnotherPositionIsCaught() throws IOException {
    Call first =
        honest.calls(Call.Kind.TRANSFERS).filter(Call::succeeded).findFirst().orElseThrow();
    Call replay = like(first, 0, first.reply().replace("\"position\":", "\"position\":1"));
    assertCaught(
        brokenWith(List.of(replay), List.of()), Promise.SAME_KEY_SAME_REPLY, "but earlier");
  }

  @Test
  void aReadThatMixesTwoClusteringsIsCaught() throws IOException {
    Call read = anyRead();
    String labels =
        Files.readString(run.exported(1, "labels.csv"))
            .lines()
            .filter(line -> !line.startsWith("south,"))
            .collect(Collectors.joining("\n"));
    Call mixed =
        new Call(
            Call.Kind.READ_LABELS,
            "north",
            "north-1",
            0,
            read.sentMillis(),
            read.answeredMillis(),
            200,
            last,
            false,
            null,
            labels);
    assertCaught(brokenWith(List.of(mixed), List.of()), Promise.ONE_SNAPSHOT, "differs");
  }

  @Test
  void aReadOfAnUnpublishedClusteringIsCaught() throws IOException {
    Call read = anyRead();
    assertCaught(
        brokenWith(List.of(like(read, last + 1, read.reply())), List.of()),
        Promise.STALE_NEVER_PARTIAL,
        "unpublished");
  }

  @Test
  void aSecondHubThatOpensEndsOrServesTheSameRoundInAnotherWayIsCaught() throws IOException {
    long at = end();
    String round = "{\"id\":%d,\"state\":\"refused\",\"vertices\":1}".formatted(last);
    Map<Call.Kind, String> breaches =
        Map.of(
            Call.Kind.ASK_ROUND, "and then opened by standby",
            Call.Kind.RECALL_ROUND, "was published, and then refused",
            Call.Kind.READ_NUMBERED, "with 1 vertices");
    Call served =
        new Call(
            Call.Kind.READ_NUMBERED,
            "hub",
            "hub-1",
            (int) last,
            at,
            at,
            200,
            last,
            false,
            null,
            Files.readString(run.exported(last, "clustering.json")));
    for (var breach : breaches.entrySet()) {
      Call second =
          new Call(
              breach.getKey(),
              "standby",
              "standby-1",
              (int) last,
              at,
              at,
              200,
              0,
              false,
              null,
              round);
      assertCaught(
          brokenWith(List.of(served, second), List.of()), Promise.ONE_HUB, breach.getValue());
    }
  }

  @Test
  void aMissingStaleMarkIsCaught() throws IOException {
    Call read = anyRead();
    long end = read.answeredMillis() + 1;
    Fault unnoticed =
        new Fault(
            Fault.Kind.LONG_CUT,
            "south",
            List.of(),
            read.sentMillis() - 10_001,
            end,
            end,
            null,
            null);
    assertCaught(
        brokenWith(List.of(), List.of(unnoticed)), Promise.STALE_NEVER_PARTIAL, "not marked stale");
  }

  @Test
  void aRefusedReadIsCaughtUnlessTheWholeSiteWasStruck() throws IOException {
    long at = end();
    List<Call> reads = List.of(readAt("north-1", at, 503, 0), readAt("north-2", at, 0, 0));
    assertCaught(
        brokenWith(reads, List.of(killed(at, "north-1"))),
        Promise.STALE_NEVER_PARTIAL,
        "no clustering was served");
    assertFalse(
        brokenWith(reads, List.of(killed(at, "north-1", "north-2")))
            .containsKey(Promise.STALE_NEVER_PARTIAL));
  }

  @Test
  void aNodeThatIsRestartedMayRefuseAReadOnlyAsItStops() throws IOException {
    long at = end();
    List<Fault> restart =
        List.of(
            new Fault(
                Fault.Kind.RESTART, "north", List.of("north-1"), at, at + 1, at + 9, null, null));
    Call beside = readAt("north-2", at, 0, 0);
    assertFalse(
        brokenWith(List.of(readAt("north-1", at, 503, 0), beside), restart)
            .containsKey(Promise.STALE_NEVER_PARTIAL));
    assertCaught(
        brokenWith(List.of(readAt("north-1", at + 2, 503, 0), beside), restart),
        Promise.STALE_NEVER_PARTIAL,
        "no clustering was served");
  }

  @Test
  void aNodeThatFallsSilentOrGoesBackIsCaught() throws IOException {
    long at = end();
    Map<Promise, List<String>> broken =
        brokenWith(
            List.of(
                readAt("north-1", at, 0, 0),
                readAt("north-1", at + 10_000, 0, 0),
                readAt("north-1", at + 10_001, 200, 1)),
            List.of(killed(at, "south-1")));
    assertCaught(broken, Promise.STALE_NEVER_PARTIAL, "answered no read");
    assertCaught(broken, Promise.STALE_NEVER_PARTIAL, "went back");
  }

  @Test
  void aDeniedClusteringAndAMarkThatNeverClearsAreCaught() throws IOException {
    long at = end();
    Call denial =
        new Call(
            Call.Kind.READ_NUMBERED,
            "north",
            "north-1",
            (int) last,
            at,
            at,
            404,
            0,
            false,
            null,
            "");
    Map<Promise, List<String>> broken =
        brokenWith(List.of(denial, readAt("north-2", at, 200, last)), List.of());
    assertCaught(broken, Promise.STALE_NEVER_PARTIAL, "was denied");
    assertCaught(broken, Promise.RECOVERY, "north-2 never served");
  }

  @Test
  void aRoundThatIsTurnedAwayForAHealthyBankIsCaught() throws IOException {
    long at = end();
    List<Fault> atNorth = List.of(killed(at, "north-1"));
    assertCaught(
        brokenWith(List.of(turnedAway(at, "south")), atNorth),
        Promise.ROUNDS_SURVIVE,
        "turned away");
    assertEquals(Map.of(), brokenWith(List.of(turnedAway(at, "north")), atNorth));
  }

  @Test
  void aRepeatThatPassesForNewIsCaught() throws IOException {
    Call first =
        honest.calls(Call.Kind.TRANSFERS).filter(Call::succeeded).findFirst().orElseThrow();
    long at = end();
    Call repeat =
        new Call(
            first.kind(),
            first.site(),
            first.node(),
            first.subject(),
            at,
            at,
            200,
            0,
            false,
            false,
            first.reply());
    assertCaught(
        brokenWith(List.of(repeat), List.of()), Promise.SAME_KEY_SAME_REPLY, "being a repeat");
  }

  @Test
  void aBadBatchThatIsAcceptedOrBlamedOnAnotherLineIsCaught() throws IOException {
    String line = "line %d: no number";
    assertEquals(
        Map.of(),
        brokenWith(List.of(badBatch(400, line.formatted(PLAN.batchRows() + 2))), List.of()));
    for (Call wrong : List.of(badBatch(200, "{}"), badBatch(400, line.formatted(2)))) {
      assertCaught(brokenWith(List.of(wrong), List.of()), Promise.SAVED, "a bad row");
    }
  }

  @Test
  void ringsFromAnotherClusteringAreCaught() throws IOException {
    String page =
        "{\"clustering\":%d,\"stale\":true,\"total\":999,\"candidates\":[]}".formatted(last);
    for (Call read :
        List.of(
            new Call(
                Call.Kind.READ_CANDIDATES,
                "hub",
                "hub-1",
                0,
                end(),
                end(),
                200,
                last,
                true,
                null,
                page),
            new Call(
                Call.Kind.READ_MEMBERS,
                "north",
                "north-1",
                0,
                end(),
                end(),
                200,
                last,
                true,
                null,
                "\nnorth,stranger,1"))) {
      assertCaught(brokenWith(List.of(read), List.of()), Promise.ONE_SNAPSHOT, "differs");
    }
  }

  private Call badBatch(int status, String reply) {
    return new Call(
        Call.Kind.BAD_BATCH, "north", "north-1", 0, end(), end(), status, 0, false, null, reply);
  }

  private long end() {
    return honest.calls().getLast().answeredMillis() + 1000;
  }

  /** A read of the latest manifest, whose reply is marked stale. */
  private Call readAt(String node, long millis, int status, long clustering) throws IOException {
    String reply =
        clustering == 0 ? "" : Files.readString(run.exported(clustering, "clustering.json"));
    return new Call(
        Call.Kind.READ_MANIFEST,
        "north",
        node,
        0,
        millis,
        millis,
        status,
        clustering,
        true,
        null,
        reply);
  }

  private Call anyRead() {
    return honest.calls().stream()
        .filter(call -> call.clustering() > 0 && !call.stale())
        .findFirst()
        .orElseThrow();
  }

  private Map<Promise, List<String>> brokenWith(List<Call> moreCalls, List<Fault> faults)
      throws IOException {
    return broken(
        new History(
            honest.folder(),
            PLAN,
            Stream.concat(honest.calls().stream(), moreCalls.stream()).toList(),
            faults));
  }

  private static Call turnedAway(long millis, String bank) {
    String reply = "{\"detail\":\"cannot reach %s\"}".formatted(bank);
    return new Call(
        Call.Kind.ASK_ROUND, "hub", "hub-1", 0, millis, millis, 503, 0, false, null, reply);
  }

  private static Fault killed(long millis, String... nodes) {
    return new Fault(
        Fault.Kind.KILL_FOLLOWER, "north", List.of(nodes), millis, millis, millis, null, null);
  }

  private static Call like(Call call, long clustering, String reply) {
    return new Call(
        call.kind(),
        call.site(),
        call.node(),
        call.subject(),
        call.sentMillis(),
        call.answeredMillis(),
        call.status(),
        clustering,
        call.stale(),
        call.replayed(),
        reply);
  }
}
