package org.crosscut.lab.inprocess;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.HardGraph;
import org.crosscut.lab.generate.Payments;
import org.crosscut.lab.verify.Heirs;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.Snapshot;
import org.crosscut.ledger.store.BlockFile;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.InProcessRound.Result;
import org.crosscut.node.inprocess.Rehearsal;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.node.inprocess.Switchboard.Message;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Candidate;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.wire.PageBundles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The data path of a round, held against the transfers themselves. */
class RoundTest extends Rounds {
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
  @Test
  void listsOfManyPiecesReachTheirRanks() {
    Dataset data = new Payments(500_000, 1_300_000, K, 1).banks(2).away(0.5).build();
    List<Snapshot> snapshots = snapshots(data, true);
    RoundSpec spec =
        new RoundSpec(1, K, 0.5, 1, Method.MULTILEVEL, data.bankNames(), false, Weighting.AMOUNT);
    Switchboard links = new Switchboard();
    Result result =
        new InProcessRound(spec, snapshots, _ -> Progress.NONE).attempt(links, site -> 5 - site);
    assertTableIsTrue(data, result);
    for (String topic : List.of("align/request0/0", "ghost-classes/0", "label-changes/0")) {
      assertTrue(
          links.messages().stream()
              .filter(m -> m.topic().equals(topic) && m.from() + m.to() == 1)
              .anyMatch(
                  m -> PageBundles.decode(m.body()).size() > (topic.startsWith("align") ? 2 : 1)),
          topic);
    }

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
        links.messages().stream().filter(Rounds::isUpload).map(Message::topic).toList();
    assertEquals("upload", topics.getLast());
    // The roster, and two parts for each of three pages.
    assertEquals(
        List.of(
            "upload",
            "upload/0",
            "upload/1",
            "upload/2",
            "upload/3",
            "upload/4",
            "upload/5",
            "upload/6"),
        topics.stream().sorted().toList());
  }

  @Test
  void noMessageAndNoStoredFileDependsOnTheBanksTeams() {
    List<Snapshot> snapshots = snapshots(PAYMENTS, true);
    List<Object> alone = twoRounds(snapshots, _ -> 1);
    assertTrue(alone.equals(twoRounds(snapshots, site -> site == HUB ? 1 : 2 + 3 * site)));
  }

  private static List<Object> twoRounds(List<Snapshot> snapshots, IntUnaryOperator ranks) {
    List<Object> all = new ArrayList<>();
    Result last = null;
    for (int number = 1; number <= 2; number++) {
      var round = new InProcessRound(spec(PAYMENTS, number, 1), snapshots, _ -> Progress.NONE);
      Switchboard links = new Switchboard();
      last = (last == null ? round : round.after(last)).attempt(links, ranks);
      all.addAll(List.of(bodies(links, _ -> true), stored(last), indexes(last)));
    }
    return all;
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
        .map(index -> new BlockFile("crosscut.labels", 6, MemorySegment.ofBuffer(index)))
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
  void aLaterRoundMayRunOnAnotherTeam() {
    List<Snapshot> snapshots = snapshots(PAYMENTS, true);
    Result first =
        new InProcessRound(spec(PAYMENTS, 1, 1), snapshots, _ -> Progress.NONE)
            .attempt(new Switchboard(), _ -> 3);
    Result later =
        new InProcessRound(spec(PAYMENTS, 2, 1), snapshots, _ -> Progress.NONE)
            .after(first)
            .attempt(new Switchboard(), site -> 1 + site);
    assertTableIsTrue(PAYMENTS, later);
  }

  @Test
  void mirrorsChangeNoUploadAndNoLabel() {
    Dataset data = HardGraph.RECEIVE_ONLY.build(3000, 2);
    Switchboard with = new Switchboard();
    Switchboard without = new Switchboard();
    assertArrayEquals(
        labels(data, round(data, true, 1).attempt(with, _ -> 1)),
        labels(data, round(data, false, 1).attempt(without, _ -> 1)));
    assertEquals(bodies(with, Rounds::isUpload), bodies(without, Rounds::isUpload));
  }

  /** In so large a team, rank 0 owns no vertex. */
  @ParameterizedTest
  @EnumSource
  void aHubOfSeventeenRanksRunsAFirstAndALaterRound(Method method) {
    double kept = keptIds(snapshots(PAYMENTS, true), method, 1, 17);
    assertTrue(kept > (method == Method.TEXTBOOK ? 0.6 : 0.9), "kept their cluster: " + kept);
  }

  /**
   * That method only matches ids, and each round draws another sample. So what a later round keeps
   * lies anywhere from two thirds to all, and about one in 24 keeps under 70%.
   */
  @Test
  void mostAccountsKeepTheirIdUnderTheTextbookMethod() {
    List<Snapshot> snapshots = snapshots(PAYMENTS, true);
    double[] kept =
        IntStream.rangeClosed(1, 24)
            .mapToDouble(seed -> keptIds(snapshots, Method.TEXTBOOK, seed, 1))
            .sorted()
            .toArray();
    assertTrue(
        kept[0] > 0.6 && kept[2] > 0.7 && Arrays.stream(kept).average().orElseThrow() > 0.75,
        "kept their cluster: " + Arrays.toString(kept));
  }

  /** The share of the accounts that have one id in two rounds. */
  private double keptIds(List<Snapshot> snapshots, Method method, int seed, int hubRanks) {
    List<Result> results = new ArrayList<>();
    for (int number = 1; number <= 2; number++) {
      RoundSpec spec =
          new RoundSpec(
              number, K, 0.5, seed, method, PAYMENTS.bankNames(), false, Weighting.AMOUNT);
      InProcessRound round = new InProcessRound(spec, snapshots, _ -> Progress.NONE);
      results.forEach(round::after);
      results.add(round.attempt(new Switchboard(), site -> site == HUB ? hubRanks : 1));
      assertTableIsTrue(PAYMENTS, results.getLast());
    }
    int[] first = labels(PAYMENTS, results.getFirst());
    int[] later = labels(PAYMENTS, results.getLast());
    Heirs.assertHaveTheIds(first, later, K);
    long kept = IntStream.range(0, first.length).filter(i -> first[i] == later[i]).count();
    return (double) kept / first.length;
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
}
