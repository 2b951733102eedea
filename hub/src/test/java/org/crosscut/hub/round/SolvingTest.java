package org.crosscut.hub.round;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.base.Refusal;
import org.crosscut.base.Weighting;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.bsp.LastingTeam;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.protocol.wire.EarlierLabels;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.Patch;
import org.crosscut.protocol.wire.Roster;
import org.crosscut.protocol.wire.RosterPage;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader;
import org.crosscut.protocol.wire.UploadTerms;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The hub solves the graph that the indexes name, and no other. */
@Timeout(60)
class SolvingTest {
  private static final RoundSpec SPEC =
      new RoundSpec(1, 2, 0.5, 1, Method.MULTILEVEL, List.of("a"), false, Weighting.AMOUNT);
  private static final int ROWS = 40;
  private static final List<UploadHeader.Peer> PEERS = List.of(new UploadHeader.Peer(1, 0, 0));
  private static final Roster ROSTER = new Roster(1, new int[ROWS], new int[1][0]);
  private static final int SAMPLE = 4;
  private static final int OTHER = 5;

  /** The first stage that only a sample which has passed may reach. */
  private static final String SOLVING = "trees and rings";

  private static final UploadTerms PATCHED = new UploadTerms(UploadTerms.Pages.WHOLE, 1);

  private final Map<String, CompletableFuture<byte[]>> mail = new ConcurrentHashMap<>();
  private final Map<Integer, Rank> ranks = new ConcurrentHashMap<>();
  private final byte[] roster = RosterPage.encode(ROSTER, ROSTER.rows(), ROWS, 0, ROWS);
  private final List<String> stages = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> merging = new CompletableFuture<>();
  private final Courier courier = new Mailbox();

  private record Rank(LastingTeam team, Solving solving) {}

  private final class Mailbox implements Courier {
    @Override
    public void send(int site, String topic, byte[] body) {
      slot(topic).obtrudeValue(body);
    }

    @Override
    public byte[] receive(int site, String topic) {
      try {
        return slot(topic).get();
      } catch (InterruptedException | ExecutionException e) {
        throw new Aborted("called off", e);
      }
    }

    private CompletableFuture<byte[]> slot(String topic) {
      return mail.computeIfAbsent(topic, _ -> new CompletableFuture<>());
    }
  }

  @BeforeEach
  void announce() {
    courier.send(1, UploadHeader.TOPIC, new UploadHeader(ROWS, PEERS, Map.of()).encode());
    courier.send(1, Upload.partTopic(0), Upload.part(1, 0, 1, 0, roster));
  }

  @Test
  void aLaterAttemptOnTheSameUploadsComputesNothingAgain() {
    sendIndex(sendPage(SAMPLE), 0.3);
    assertEquals(entries(SAMPLE), solve());
    assertEquals(entries(SAMPLE), solve());
    assertEquals(1, Collections.frequency(stages, "merge"));
    assertEquals(1, Collections.frequency(stages, SOLVING));
  }

  @Test
  void anotherSampleUnderTheSameHeaderIsMergedAndSolvedAnew() {
    sendIndex(sendPage(SAMPLE), 0.3);
    assertEquals(entries(SAMPLE), solve());
    sendIndex(sendPage(OTHER), 0.3);
    assertEquals(entries(OTHER), solve());
    assertEquals(2, Collections.frequency(stages, SOLVING));
  }

  @Test
  void aSampleThatWasRepairedAfterItWasSentIsNeverSolved() {
    byte[] page = sendPage(OTHER);
    courier.send(1, Upload.resentTopic(1, 2), courier.receive(0, Upload.partTopic(1)));
    sendPage(SAMPLE);
    sendIndex(Upload.TOPIC, page, 0.3, new UploadTerms(UploadTerms.Pages.RESENT, 0));
    assertEquals(entries(OTHER), solve());
    assertEquals(entries(OTHER), solve());
    assertEquals(1, Collections.frequency(stages, SOLVING));
  }

  @Test
  void aMendedSampleIsMergedOnceWhileItIsMeasured() {
    byte[] page = sendPage(SAMPLE);
    sendIndex(Upload.TOPIC, page, Double.NaN, mended(9, true));
    var _ = merging.thenRun(() -> sendIndex(Upload.FINAL_TOPIC, page, 0.3, mended(9, false)));
    assertEquals(entries(SAMPLE) + 2, solve());
    assertEquals(1, Collections.frequency(stages, "merge"));
    assertEquals(1, Collections.frequency(stages, SOLVING));
  }

  @Test
  void aMendedSampleThatFailsGivesWayToTheNext() throws IOException {
    byte[] page = sendPage(OTHER);
    courier.send(1, Upload.resentTopic(1, 2), courier.receive(0, Upload.partTopic(1)));
    sendIndex(Upload.TOPIC, sendPage(SAMPLE), Double.NaN, mended(9, true));
    sendIndex(Upload.FINAL_TOPIC, page, 0.3, new UploadTerms(UploadTerms.Pages.RESENT, 0));
    assertEquals(entries(OTHER), solve());
    Upload passed = Upload.open(courier.receive(0, Upload.FINAL_TOPIC), 1, 0);
    ByteArrayOutputStream audit = new ByteArrayOutputStream();
    AuditGraph.writeCsv(AuditGraph.encode(SPEC, List.of(passed), courier), audit);
    assertEquals(1 + entries(OTHER) / 2, audit.toString(StandardCharsets.UTF_8).lines().count());
  }

  @Test
  void aMendedSampleCountsOnlyOnceItHasPassed() {
    byte[] page = sendPage(SAMPLE);
    sendIndex(Upload.TOPIC, page, 0.3, mended(9, true));
    sendIndex(Upload.FINAL_TOPIC, page, 0.6, mended(9, false));
    assertThrows(Refusal.class, this::solve);
    assertEquals(0, Collections.frequency(stages, SOLVING));
    sendIndex(Upload.FINAL_TOPIC, page, 0.3, mended(9, true));
    assertThrows(FormatException.class, this::solve);
    sendIndex(Upload.FINAL_TOPIC, page, 0.3, UploadTerms.PLAIN);
    assertEquals(entries(SAMPLE), solve());
  }

  @Test
  void aPatchIsAppliedWithoutAnotherMergeAndTheAuditHasIt() throws IOException {
    byte[] page = sendPage(SAMPLE);
    byte[] patch = sendPatch(9, 30);
    var _ = merging.thenRun(() -> sendIndex(Upload.TOPIC, page, 0.3, PATCHED, patch));
    assertEquals(entries(SAMPLE) + 2 + 4, solve());
    assertEquals(entries(SAMPLE) + 2 + 4, solve());
    assertEquals(1, Collections.frequency(stages, "merge"));
    assertEquals(1, Collections.frequency(stages, SOLVING));
    Upload passed = Upload.open(courier.receive(0, Upload.TOPIC), 1, 0);
    ByteArrayOutputStream audit = new ByteArrayOutputStream();
    AuditGraph.writeCsv(AuditGraph.encode(SPEC, List.of(passed), courier), audit);
    List<String> lines = audit.toString(StandardCharsets.UTF_8).lines().toList();
    assertEquals(2 + entries(SAMPLE) / 2, lines.size());
    assertEquals(
        List.of("a,7,a,9,2.0", "a,7,a,30,2.0"),
        lines.stream().filter(line -> line.endsWith(",2.0")).toList());
  }

  @Test
  void aLaterAttemptKeepsNoPatchThatItsIndexDoesNotName() {
    byte[] page = sendPage(SAMPLE);
    sendIndex(Upload.TOPIC, page, 0.3, PATCHED, sendPatch(30));
    assertEquals(entries(SAMPLE) + 4, solve());
    sendIndex(Upload.TOPIC, page, 0.3, PATCHED, sendPatch(9));
    assertEquals(entries(SAMPLE) + 2, solve());
    sendIndex(page, 0.3);
    assertEquals(entries(SAMPLE), solve());
    sendIndex(Upload.TOPIC, page, 0.3, PATCHED, new byte[1]);
    assertThrows(FormatException.class, this::solve);
  }

  @Test
  void aPatchThatJoinsIslandsLeavesNone() {
    int[] rows = IntStream.range(0, ROWS - 1).toArray();
    byte[] patch = new Patch(rows, IntStream.range(1, ROWS).toArray(), new int[ROWS - 1]).encode();
    courier.send(1, Upload.partTopic(2), Upload.part(1, 0, 1, 2, patch));
    sendIndex(Upload.TOPIC, sendPage(0), 0.3, PATCHED, patch);
    assertEquals(entries(1), solve());
  }

  /** Gives these pairs of row 7 the weight two. */
  private byte[] sendPatch(int... targets) {
    int[] rows = IntStream.of(targets).map(_ -> 7).toArray();
    int[] steps = IntStream.of(targets).map(_ -> WeightCode.STEPS_AN_OCTAVE).toArray();
    byte[] body = new Patch(rows, targets, steps).encode();
    courier.send(1, Upload.partTopic(2), Upload.part(1, 0, 1, 2, body));
    return body;
  }

  /** Doubles one weight. */
  private static UploadTerms mended(int target, boolean isProvisional) {
    return new UploadTerms(
        UploadTerms.Pages.WHOLE,
        List.of(new UploadTerms.Mend(7, target, WeightCode.STEPS_AN_OCTAVE)),
        isProvisional,
        0);
  }

  @Test
  void aSampleThatFailsItsMeasurementIsRefused() {
    sendIndex(sendPage(SAMPLE), 0.6);
    Refusal refusal = assertThrows(Refusal.class, this::solve);
    assertTrue(String.valueOf(refusal.getMessage()).contains("measured an error of 0.600"));
  }

  @Test
  void partsThatTheIndexDoesNotNameFail() {
    byte[] page = sendPage(SAMPLE);
    sendIndex(new byte[page.length], 0.3);
    assertThrows(FormatException.class, this::solve);
  }

  /**
   * Makes an attempt, and returns the volume of the solved graph, whose pages have weights of one.
   */
  private long solve() {
    return LocalTeams.run(3, this::attempt).stream().mapToLong(Long::longValue).sum();
  }

  private long attempt(Team team) {

    LastingTeam lasting = new LastingTeam();
    Rank rank =
        ranks.computeIfAbsent(team.rank(), _ -> new Rank(lasting, new Solving(SPEC, lasting)));
    rank.team.renew(team);
    Progress listener = team.rank() == 0 ? this::reach : Progress.NONE;
    Graph graph = rank.solving.run(courier, listener).merged().graph();
    LongAdder volume = new LongAdder();
    graph.forRows((rows, _, _) ->
        IntStream.range(0, rows.size()).forEach(e -> volume.add(Math.round(rows.weight()[e]))));
    return volume.sum();
  }

  private void reach(String stage) {
    // One solve may make several runs.
    if (!stage.equals(SOLVING) || !stages.getLast().equals("refine")) stages.add(stage);
    if (stage.equals("measure at banks")) merging.complete(true);
  }

  private static int entries(int reach) {
    return 2 * reach * ROWS - reach * (reach + 1);
  }

  /** The sample in which each row pays so many of the next. */
  private byte[] sendPage(int reach) {
    int[] start = new int[ROWS + 1];
    Arrays.setAll(start, row -> row == 0 ? 0 : start[row - 1] + Math.min(reach, ROWS - row));
    int[] target =
        IntStream.range(0, ROWS)
            .flatMap(row -> IntStream.range(row + 1, Math.min(ROWS, row + 1 + reach)))
            .toArray();
    byte[] body =
        new EdgePage(0, start, target, new int[target.length]).encode(ROSTER.blockStarts(), ROWS);
    courier.send(1, Upload.partTopic(1), Upload.part(1, 0, 1, 1, body));
    return body;
  }

  private void sendIndex(byte[] page, double error) {
    sendIndex(Upload.TOPIC, page, error, UploadTerms.PLAIN);
  }

  private void sendIndex(
      String topic, byte[] page, double error, UploadTerms terms, byte[]... patch) {
    UploadHeader header = new UploadHeader(ROWS, PEERS, Map.of(UploadHeader.MEASURED, error));
    byte[] entries = Packed.join(Upload.entry(roster), Upload.entry(page));
    for (byte[] part : patch) entries = Packed.join(entries, Upload.entry(part));
    courier.send(1, topic, Upload.index(1, 0, header, entries, terms));
    courier.send(1, EarlierLabels.TOPIC, EarlierLabels.encodeRound(Lineage.NO_ROUND));
  }
}
