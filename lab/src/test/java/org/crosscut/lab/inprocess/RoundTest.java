package org.crosscut.lab.inprocess;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.hub.round.AuditGraph;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.DatasetFiles;
import org.crosscut.lab.generate.HardGraph;
import org.crosscut.lab.generate.Payments;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.ledger.Snapshot;
import org.crosscut.ledger.store.BlockFile;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.InProcessRound.Result;
import org.crosscut.node.inprocess.Rehearsal;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.node.inprocess.Switchboard.Message;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Candidate;
import org.crosscut.protocol.outcome.Cluster;
import org.crosscut.protocol.outcome.Outcome;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The data path of a round, held against the transfers themselves. */
@Timeout(300)
class RoundTest {
  private static final int K = 8;
  private static final Dataset PAYMENTS = new Payments(3000, 40_000, K, 1).banks(3).build();
  private static final int HUB = 3;

  @TempDir Path folder;

  private final List<LocalLedger> ledgers = new ArrayList<>();

  @AfterEach
  void closeLedgers() {
    ledgers.forEach(LocalLedger::close);
  }

  @ParameterizedTest
  @EnumSource(
      names = {"WIDE_AMOUNTS", "IDLE_BANK", "RECEIVE_ONLY", "TINY_COMPONENTS", "HASHED_BANKS"})
  void theClusterTableIsThatOfTheTransfers(HardGraph graph) {
    Dataset data = graph.build(3000, 1);
    assertTableIsTrue(data, round(data, true, 1).attempt(new Switchboard(), site -> 1 + site % 3));
  }

  @Test
  void oneBankWithManyPagesAndMoreRanksThanWork() {
    Dataset data = new Payments(70_000, 200_000, K, 1).banks(1).build();
    assertTableIsTrue(data, round(data, true, 1).attempt(new Switchboard(), _ -> 4));
  }

  /** Each bank has several slices and parts, and pays more ghosts than fit one message. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void listsOfManyPiecesReachTheirRanks(int groupSize) {
    Dataset data = new Payments(500_000, 1_300_000, K, 1).banks(2).away(0.5).build();
    List<Snapshot> snapshots = snapshots(data, groupSize == 1);
    RoundSpec spec =
        new RoundSpec(
            1, K, 0.5, 1, Method.MULTILEVEL, groupSize, data.bankNames(), false, Weighting.AMOUNT);
    Switchboard links = new Switchboard();
    Result result =
        new InProcessRound(spec, snapshots, _ -> Progress.NONE).attempt(links, site -> 5 - site);
    assertTableIsTrue(data, result);
    List<String> topics = links.messages().stream().map(Message::topic).toList();
    assertTrue(topics.containsAll(List.of("align/offer/2", "label-changes/1")));
    assertTrue(topics.contains(groupSize == 1 ? "ghost-classes/1" : "ghost-groups/1"));
    assertEquals(5, result.banks().getFirst().labelTable().size());
  }

  @Test
  void mirrorsSpareTheMendingOfEveryBankInALargeConsortium() {
    Dataset data = new Payments(2000, 20_000, K, 1).banks(34).build();
    Switchboard links = new Switchboard();
    assertTableIsTrue(data, round(data, true, 1).attempt(links, site -> site == 33 ? 2 : 1));
    assertFalse(links.messages().stream().anyMatch(m -> m.topic().startsWith("align/reply")));
  }

  @Test
  void aLargeSharesPartsLeaveBeforeItsErrorIsKnown() {
    Dataset data = new Payments(70_000, 1_000_000, K, 1).banks(1).build();
    Switchboard links = new Switchboard();
    assertTableIsTrue(data, round(data, true, 1).attempt(links, _ -> 2));
    List<String> topics =
        links.messages().stream().filter(RoundTest::isUpload).map(Message::topic).toList();
    assertEquals("upload", topics.getLast());
    assertEquals(
        List.of("upload", "upload/0", "upload/1", "upload/2", "upload/3"),
        topics.stream().sorted().toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aLargeRoundSendsItsPairsBeforeTheirWeights(int ranks) {
    Switchboard links = new Switchboard();
    Result result = round(PAYMENTS, true, 1).calledLarge().attempt(links, _ -> ranks);
    assertTableIsTrue(PAYMENTS, result);
    for (int bank = 0; bank < HUB; bank++) {
      int sender = bank;
      Map<String, ByteBuffer> sent = bodies(links, m -> m.from() == sender && isUpload(m));
      List<Integer> bytes =
          Stream.of("", "/1", "/2")
              .map(layer ->
                  Objects.requireNonNull(sent.get(sender + ">3 upload/1" + layer)).remaining())
              .toList();
      assertTrue(bytes.get(0) > bytes.get(1) && bytes.get(0) > bytes.get(2), bytes.toString());
    }
    Result plain = round(PAYMENTS, true, 1).attempt(new Switchboard(), _ -> ranks);
    assertEquals(meanConductance(plain), meanConductance(result), 0.01);
  }

  private static double meanConductance(Result result) {
    return Outcome.decode(result.hub().outcome()).clusters().stream()
        .mapToDouble(cluster -> cluster.cut() / cluster.volume())
        .average()
        .orElseThrow();
  }

  @Test
  void aLaterRoundStoresTheSameBytesWithOrWithoutMirrors() {
    Dataset data = HardGraph.RECEIVE_ONLY.build(3000, 3);
    IntUnaryOperator ranks = site -> site == 0 ? 11 : 1 + site % 2;
    Result first = round(data, true, 1).attempt(new Switchboard(), _ -> 1);
    Result expected = round(data, true, 2).after(first).attempt(new Switchboard(), ranks);
    // Stored blocks go by a ledger's own ids, so each ledger has its own first round.
    Result firstWithout = round(data, false, 1).attempt(new Switchboard(), _ -> 1);
    Result found = round(data, false, 2).after(firstWithout).attempt(new Switchboard(), ranks);
    assertArrayEquals(expected.hub().outcome(), found.hub().outcome());
    assertEquals(stored(expected), stored(found));
    Result again = round(data, false, 2).after(firstWithout).attempt(new Switchboard(), ranks);
    assertEquals(indexes(found), indexes(again));
    assertEquals(headers(expected), headers(found));
  }

  private static List<ByteBuffer> indexes(Result result) {
    return result.banks().stream()
        .map(bank -> ByteBuffer.wrap(bank.labelTable().getFirst()))
        .toList();
  }

  /** Each index's last block. The others are rings. */
  private static List<ByteBuffer> headers(Result result) {
    return indexes(result).stream()
        .map(index -> new BlockFile("crosscut.labels", 4, MemorySegment.ofBuffer(index)))
        .map(blocks -> ByteBuffer.wrap(blocks.block(blocks.count() - 1)))
        .toList();
  }

  /** All but what rings' members received, which is evidence that only mirrors give. */
  private static List<Object> stored(Result result) {
    List<Object> stored = new ArrayList<>();
    for (InProcessRound.BankFiles bank : result.banks()) {
      bank.labelTable().stream().skip(1).map(ByteBuffer::wrap).forEach(stored::add);
      stored.add(ByteBuffer.wrap(bank.pseudonymsCsv()));
      LabelTable table = LabelTable.of(bank.labelTable());
      for (Candidate candidate : Outcome.decode(result.hub().outcome()).candidates()) {
        var ring = table.ring(candidate.group());
        stored.add(ring.members());
        stored.add(ring.pairs());
        ring.flows().stream()
            .filter(flow -> flow.paid().transfers() != 0)
            .forEach(flow -> stored.add(List.of(flow.member(), flow.bank(), flow.paid())));
      }
    }
    return stored;
  }

  @Test
  void aLaterRoundOnAnotherTeamBuildsOnTheBlocksOfTheFirst() {
    List<Snapshot> snapshots = snapshots(PAYMENTS, true);
    Result first =
        new InProcessRound(spec(PAYMENTS, 1, 1), snapshots, _ -> Progress.NONE)
            .attempt(new Switchboard(), _ -> 3);
    Result later =
        new InProcessRound(spec(PAYMENTS, 2, 1), snapshots, _ -> Progress.NONE)
            .after(first)
            .attempt(new Switchboard(), site -> 1 + site);
    assertTableIsTrue(PAYMENTS, later);
    for (int bank = 0; bank < first.banks().size(); bank++) {
      assertEquals(3, first.banks().get(bank).blocks().size());
      assertArrayEquals(
          first.banks().get(bank).blocks().toArray(), later.banks().get(bank).blocks().toArray());
    }
  }

  @Test
  void mirrorsChangeNoUploadAndNoLabel() {
    Dataset data = HardGraph.RECEIVE_ONLY.build(3000, 2);
    Switchboard with = new Switchboard();
    Switchboard without = new Switchboard();
    assertArrayEquals(
        labels(data, round(data, true, 1).attempt(with, _ -> 1)),
        labels(data, round(data, false, 1).attempt(without, _ -> 1)));
    assertEquals(bodies(with, RoundTest::isUpload), bodies(without, RoundTest::isUpload));
  }

  @Test
  void theHubHearsNoAccountAndSeesOtherPseudonymsEachRound() throws IOException {
    Switchboard links = new Switchboard();
    Result first = round(PAYMENTS, false, 1).attempt(links, _ -> 1);
    String heard =
        links.messages().stream()
            .filter(message -> message.to() == HUB)
            .map(message -> new String(message.body(), ISO_8859_1))
            .collect(Collectors.joining());
    for (int account = 0; account < PAYMENTS.accounts(); account++) {
      assertFalse(heard.contains(Dataset.accountName(account)));
    }
    List<String> before = pseudonyms(first, 0);
    List<String> after =
        pseudonyms(round(PAYMENTS, false, 2).attempt(new Switchboard(), _ -> 1), 0);
    assertTrue(
        IntStream.range(0, before.size()).filter(i -> before.get(i).equals(after.get(i))).count()
            < 30);
  }

  @Test
  void theAuditShowsEachBoundaryEdgeOnceAtItsPayer() throws IOException {
    List<String> banks = List.of("a", "b");
    List<Snapshot> snapshots = new ArrayList<>();
    for (int bank = 0; bank < 2; bank++) {
      LocalLedger ledger = ledger(banks, bank);
      ledger.add("a", "x", "b", "y", "100");
      ledger.add("b", "y", "a", "x", "7");
      ledger.add("b", "y", "a", "receives, only", "3");
      snapshots.add(ledger.cut());
    }
    RoundSpec spec =
        new RoundSpec(1, 1, 0.5, 1, Method.MULTILEVEL, 1, banks, true, Weighting.AMOUNT);
    Result result =
        new InProcessRound(spec, snapshots, _ -> Progress.NONE).attempt(new Switchboard(), _ -> 2);
    ByteArrayOutputStream csv = new ByteArrayOutputStream();
    AuditGraph.writeCsv(Objects.requireNonNull(result.hub().auditGraph()), csv);
    Map<String, Float> edges = new HashMap<>();
    for (String line : csv.toString(UTF_8).lines().skip(1).toList()) {
      String[] field = line.split(",", -1);
      String payer = pseudonyms(result, banks.indexOf(field[0])).get(Integer.parseInt(field[1]));
      String payee = pseudonyms(result, banks.indexOf(field[2])).get(Integer.parseInt(field[3]));
      assertNull(edges.put(payer + ">" + payee, Float.valueOf(field[4])));
    }
    assertEquals(
        Map.of(
            "x>y",
            WeightCode.round(100),
            "y>x",
            WeightCode.round(7),
            "y>\"receives, only\"",
            WeightCode.round(3)),
        edges);
  }

  /** In so large a team, rank 0 owns no vertex. */
  @ParameterizedTest
  @CsvSource({"MULTILEVEL, 1", "MULTILEVEL, 2", "TEXTBOOK, 1"})
  void aHubOfSeventeenRanksRunsAFirstAndALaterRound(Method method, int groupSize) {
    List<Snapshot> snapshots = snapshots(PAYMENTS, true);
    List<Result> results = new ArrayList<>();
    for (int number = 1; number <= 2; number++) {
      RoundSpec spec =
          new RoundSpec(
              number, K, 0.5, 1, method, groupSize, PAYMENTS.bankNames(), false, Weighting.AMOUNT);
      InProcessRound round = new InProcessRound(spec, snapshots, _ -> Progress.NONE);
      results.forEach(round::after);
      results.add(round.attempt(new Switchboard(), site -> site == HUB ? 17 : 1));
      assertTableIsTrue(PAYMENTS, results.getLast());
    }
    int[] first = labels(PAYMENTS, results.getFirst());
    int[] later = labels(PAYMENTS, results.getLast());
    long kept = IntStream.range(0, first.length).filter(i -> first[i] == later[i]).count();
    // The textbook method only matches ids, and each round draws another sample.
    double least = method == Method.TEXTBOOK ? 0.7 : 0.9;
    assertTrue(kept > least * first.length, kept + " of " + first.length + " kept their cluster");
  }

  @Test
  void aMessageFromAnotherCutOrSampleFailsTheAttempt() {
    List<Snapshot> snapshots = snapshots(PAYMENTS, true);
    Switchboard otherSample = new Switchboard();
    new InProcessRound(spec(PAYMENTS, 1, 2), snapshots, _ -> Progress.NONE)
        .attempt(otherSample, _ -> 1);
    Switchboard otherCut = new Switchboard();
    List<Snapshot> later = ledgers.stream().map(LocalLedger::cut).toList();
    new InProcessRound(spec(PAYMENTS, 1, 1), later, _ -> Progress.NONE).attempt(otherCut, _ -> 1);

    InProcessRound round = new InProcessRound(spec(PAYMENTS, 1, 1), snapshots, _ -> Progress.NONE);
    assertSpliceFails(round, otherSample, message -> message.topic().equals("upload/1"));
    assertSpliceFails(round, otherCut, message -> message.topic().equals("upload/1"));
    assertSpliceFails(round, otherCut, RoundTest::isUpload);
    assertSpliceFails(round, otherCut, message -> message.topic().equals("ghost-classes/0"));
  }

  @Test
  void aReplacedWorkerChangesNoUploadAndTheHubDoesNotSolveAgain() {
    List<String> hubStages = new CopyOnWriteArrayList<>();
    InProcessRound round =
        new InProcessRound(
            spec(PAYMENTS, 1, 1),
            snapshots(PAYMENTS, true),
            site -> site == HUB ? hubStages::add : Progress.NONE);
    Switchboard first = failingAt("cluster-sums");
    assertThrows(Aborted.class, () -> round.attempt(first, _ -> 3));
    assertTrue(hubStages.contains("components"));

    hubStages.clear();
    Switchboard second = new Switchboard();
    IntStream.range(0, HUB).forEach(bank -> round.restart(bank, bank));
    assertTableIsTrue(PAYMENTS, round.attempt(second, _ -> 3));
    assertEquals(bodies(first, RoundTest::isUpload), bodies(second, RoundTest::isUpload));
    assertFalse(hubStages.contains("components"), hubStages.toString());

    // A smaller team draws another sample, of which the hub must take nothing for the old one.
    Switchboard third = new Switchboard();
    assertTableIsTrue(PAYMENTS, round.attempt(third, site -> site == 0 ? 2 : 3));
    assertEquals(
        !bodies(first, RoundTest::isUpload).equals(bodies(third, RoundTest::isUpload)),
        hubStages.contains("components"));
  }

  @Test
  void anAttemptBrokenAtAnyMessageWithAnyNodeLostEndsInTheSameLabels() {
    List<Snapshot> snapshots = snapshots(PAYMENTS, true);
    Switchboard links = new Switchboard();
    RoundSpec spec = spec(PAYMENTS, 1, 1);
    int[] expected =
        labels(
            PAYMENTS,
            new InProcessRound(spec, snapshots, _ -> Progress.NONE).attempt(links, _ -> 2));
    int node = 0;
    for (String kind : links.bytesByKind().keySet()) {
      InProcessRound round = new InProcessRound(spec, snapshots, _ -> Progress.NONE);
      assertThrows(Aborted.class, () -> round.attempt(failingAt(kind), _ -> 2));
      round.restart(node / 2 % (HUB + 1), node++ % 2);
      assertArrayEquals(expected, labels(PAYMENTS, round.attempt(new Switchboard(), _ -> 2)), kind);
    }
  }

  @Test
  void aRehearsalLeavesNothingBehind() {
    new Rehearsal(false, true).run(folder.resolve("rehearsal"));
    assertFalse(Files.exists(folder.resolve("rehearsal")));
  }

  @Test
  void anInterruptedRehearsalStopsAndLeavesNothingBehind() {
    Path scratch = folder.resolve("rehearsal");
    Thread.currentThread().interrupt();
    assertThrows(RuntimeException.class, () -> new Rehearsal(true, false).run(scratch));
    assertTrue(Thread.interrupted());
    assertFalse(Files.exists(scratch));
  }

  private static void assertTableIsTrue(Dataset data, Result result) {
    int[] label = labels(data, result);
    List<Cluster> table = Outcome.decode(result.hub().outcome()).clusters();
    double[] volume = new double[table.size()];
    double[] cut = new double[table.size()];
    for (int chunk = 0; chunk < data.chunks(); chunk++) {
      data.transfers(
          chunk,
          (payer, payee, amount) -> {
            for (int end : payer == payee ? new int[0] : new int[] {payer, payee}) {
              volume[label[end]] += amount;
              cut[label[end]] += label[payer] == label[payee] ? 0 : amount;
            }
          });
    }
    for (Cluster row : table) {
      int c = row.cluster();
      double rest =
          IntStream.range(0, volume.length).mapToDouble(d -> d == c ? 0 : volume[d]).sum();
      double conductance = cut[c] / Math.min(volume[c], rest);
      assertEquals(conductance, row.conductance(), 0.01 * conductance, "cluster " + c);
      assertEquals(Arrays.stream(label).filter(found -> found == c).count(), row.accounts());
      assertNotEquals(0, row.accounts());
    }
  }

  /** Bank 0's chosen messages are swapped for those of another run. */
  private static void assertSpliceFails(
      InProcessRound round, Switchboard other, Predicate<Message> chosen) {
    Switchboard spliced =
        new Switchboard(message ->
            message.from() != 0 || !chosen.test(message)
                ? message
                : other.messages().stream()
                    .filter(found -> address(found).equals(address(message)))
                    .findFirst()
                    .orElseThrow());
    assertThrows(FormatException.class, () -> round.attempt(spliced, _ -> 2));
  }

  private static Switchboard failingAt(String kind) {
    return new Switchboard(message -> {
      if (message.kind().equals(kind)) {
        throw new Aborted("the link broke");
      }
      return message;
    });
  }

  private static boolean isUpload(Message message) {
    return message.kind().equals("upload");
  }

  private static String address(Message message) {
    return message.from() + ">" + message.to() + " " + message.topic();
  }

  private static Map<String, ByteBuffer> bodies(Switchboard links, Predicate<Message> chosen) {
    return links.messages().stream()
        .filter(chosen)
        .collect(Collectors.toMap(RoundTest::address, message -> ByteBuffer.wrap(message.body())));
  }

  private static List<String> pseudonyms(Result result, int bank) {
    return new String(result.banks().get(bank).pseudonymsCsv(), UTF_8)
        .lines()
        .skip(1)
        .map(line -> line.split(",", 2)[1])
        .toList();
  }

  private static int[] labels(Dataset data, Result result) {
    List<LabelTable> tables =
        result.banks().stream().map(bank -> LabelTable.of(bank.labelTable())).toList();
    return IntStream.range(0, data.accounts())
        .map(account ->
            tables
                .get(data.bankOf()[account])
                .clusterOf(Dataset.accountName(account).getBytes(UTF_8)))
        .toArray();
  }

  private InProcessRound round(Dataset data, boolean mirrors, long round) {
    return new InProcessRound(spec(data, round, 1), snapshots(data, mirrors), _ -> Progress.NONE);
  }

  private static RoundSpec spec(Dataset data, long round, long seed) {
    return new RoundSpec(
        round, K, 0.5, seed, Method.MULTILEVEL, 1, data.bankNames(), true, Weighting.AMOUNT);
  }

  private List<Snapshot> snapshots(Dataset data, boolean mirrors) {
    List<Snapshot> snapshots = new ArrayList<>();
    for (int bank = 0; bank < data.banks(); bank++) {
      LocalLedger ledger = ledger(data.bankNames(), bank);
      for (int chunk = 0; chunk < data.chunks(); chunk++) {
        ledger.addCsv(DatasetFiles.batch(data, chunk, bank, mirrors));
      }
      snapshots.add(ledger.cut());
    }
    return snapshots;
  }

  private LocalLedger ledger(List<String> banks, int bank) {
    ledgers.add(new LocalLedger(folder.resolve("ledger" + ledgers.size()), banks, bank));
    return ledgers.getLast();
  }
}
