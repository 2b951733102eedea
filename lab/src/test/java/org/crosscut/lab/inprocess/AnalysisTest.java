package org.crosscut.lab.inprocess;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.DatasetFiles;
import org.crosscut.lab.generate.HardGraph;
import org.crosscut.lab.generate.Payments;
import org.crosscut.lab.generate.RingShape;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.ledger.Ring.Flow;
import org.crosscut.ledger.Ring.Pair;
import org.crosscut.ledger.Ring.Sum;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.InProcessRound.Result;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Candidate;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.outcome.Trail;
import org.crosscut.protocol.wire.TallySums;
import org.crosscut.protocol.wire.Watchlist;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Ring candidates and lasting ids, through whole rounds. */
@Timeout(300)
class AnalysisTest {
  private static final int K = 10;

  @TempDir Path folder;
  private final List<LocalLedger> ledgers = new ArrayList<>();
  private List<String> banks = List.of();

  @AfterEach
  void closeLedgers() {
    ledgers.forEach(LocalLedger::close);
  }

  @Test
  void ringsOfEveryShapeAreRankedFirstThoughKIsTooSmallForThem() {
    int rings = 30;
    Dataset data =
        new Payments(15_000, 225_000, K, 3)
            .banks(4)
            .rings(rings)
            .shapes(List.of(RingShape.values()))
            .build();
    load(data);
    Result result = round(1, K).attempt(new Switchboard(), site -> 1 + site % 3);
    List<Candidate> top = outcome(result).candidates().subList(0, rings);
    List<LabelTable> tables = tables(result);
    int[] group = new int[data.accounts()];
    for (int account = 0; account < group.length; account++) {
      group[account] =
          tables
              .get(data.bankOf()[account])
              .find(Dataset.accountName(account))
              .orElseThrow()
              .candidate();
    }
    Map<RingShape, Integer> found = new EnumMap<>(RingShape.class);
    for (Candidate candidate : top) {
      assertSumsAreTrue(data, group, candidate);
      data.rings()
          .forEach((ring, shape) -> {
            int[] inEither =
                IntStream.range(0, group.length)
                    .map(a ->
                        (group[a] == candidate.group() ? 1 : 0)
                            + (data.clusterOf().applyAsInt(a) == ring ? 1 : 0))
                    .filter(count -> count > 0)
                    .toArray();
            if (IntStream.of(inEither).filter(count -> count == 2).count()
                >= 0.8 * inEither.length) {
              found.merge(shape, 1, Integer::sum);
            }
          });
    }
    assertEquals(Set.of(RingShape.values()), found.keySet());
    assertTrue(
        found.values().stream().mapToInt(count -> count).sum() >= 0.9 * rings, found::toString);
    assertTrue(top.stream().anyMatch(candidate -> candidate.foundAs() == Candidate.FoundAs.HIDDEN));
  }

  @Test
  void aBankKeepsItsOwnMembersAndAnOutsiderLearnsNoNumber() {
    open(List.of("a", "b", "c"));
    pay("a:x", "a:y", 1000);
    pay("a:y", "a:x", 7);
    pay("a:y", "b:z", 1000);
    pay("b:z", "a:x", 1000);
    pay("c:0", "b:z", 10);
    for (int account = 0; account < 8; account++) {
      pay("c:" + account, "c:" + (account + 1) % 8, 500);
    }
    Switchboard links = new Switchboard();
    Result result = round(1, 2).attempt(links, _ -> 2);

    assertEquals(1, outcome(result).candidates().size());
    Candidate ring = outcome(result).candidates().getFirst();
    assertEquals(List.of(2L, 1L, 0L), ring.accountsByBank());
    assertEquals(Candidate.FoundAs.CLUSTER, ring.foundAs());
    assertEquals(2 / 3.0, ring.crossBankShare(), 0.01);
    assertEquals(
        List.of(new Pair(0, 1, 1000, once(1000)), new Pair(1, 0, 7, once(7))),
        tables(result).getFirst().ring(ring.group()).pairs());
    assertEquals(
        List.of(new Flow(0, 1, Sum.ZERO, once(1000)), new Flow(1, 1, once(1000), Sum.ZERO)),
        tables(result).getFirst().ring(ring.group()).flows());
    assertEquals(List.of(), tables(result).getLast().ring(ring.group()).members());

    Watchlist outsiders = Watchlist.decode(body(links, 2, Watchlist.TOPIC), 9);
    assertEquals(List.of(0, 1), List.of(outsiders.groups().length, outsiders.tallies()));
    TallySums onePair = new TallySums(1);
    onePair.add(body(links, 2, TallySums.TOPIC), new int[] {0});
    assertEquals(WeightCode.round(10), onePair.cut(0), 1e-3);
  }

  /** Its collector pays nobody, so its bank's share lacks it. */
  @Test
  void aRingKeepsItsIdWhileItsRankAndMembersChange() {
    load(new Payments(3000, 45_000, K, 8).banks(3).rings(6).build());
    IntStream.range(0, 6).forEach(n -> pay("bank0:mule" + n, "bank1:collector", 20_000));
    Result first = round(1, K).attempt(new Switchboard(), _ -> 2);
    Trail begun = trailOf(first, 1, "collector");
    assertEquals("R1-" + rankOf(first, 1, "collector"), begun.id());

    pay("bank0:mule0", "bank1:collector", -20_000);
    pay("bank2:late1", "bank1:collector", 90_000);
    pay("bank2:late2", "bank1:collector", 90_000);
    IntStream.range(0, 5).forEach(n -> pay("bank2:new" + n, "bank0:sink", 9_000_000));
    Result second = round(2, K).after(first).attempt(new Switchboard(), site -> 1 + site % 3);
    assertEquals(begun.next(begun.firstRank(), 2, 1), trailOf(second, 1, "collector"));
    assertEquals("R2-1", trailOf(second, 0, "sink").id());
    assertEquals(
        List.of(
            new Flow(0, 0, Sum.ZERO, new Sum(BigDecimal.valueOf(100_000), 5)),
            new Flow(0, 2, Sum.ZERO, new Sum(BigDecimal.valueOf(180_000), 2))),
        tables(second)
            .get(1)
            .ring(tables(second).get(1).find("collector").orElseThrow().candidate())
            .flows());

    Result third =
        round(3, K)
            .after(outcome(second), bank -> bank == 2 ? null : second)
            .attempt(new Switchboard(), _ -> 3);
    assertEquals(
        trailOf(second, 1, "collector").next(rankOf(second, 1, "collector"), 0, 0, true),
        trailOf(third, 1, "collector"));

    Result hubLost =
        round(4, K).after(outcome(first), _ -> third).attempt(new Switchboard(), _ -> 1);
    assertTrue(outcome(hubLost).trails().stream().allMatch(trail -> trail.id().startsWith("R4-")));
  }

  private static int rankOf(Result result, int bank, String account) {
    int group = tables(result).get(bank).find(account).orElseThrow().candidate();
    return outcome(result).rankOf(group).orElseThrow();
  }

  private static Trail trailOf(Result result, int bank, String account) {
    return outcome(result).trail(rankOf(result, bank, account)).orElseThrow();
  }

  private static Sum once(int amount) {
    return new Sum(BigDecimal.valueOf(amount), 1);
  }

  @Test
  void idsLastThroughANightEvenIfSomeSitesHaveForgottenOrLag() {
    load(new Payments(5000, 75_000, K, 4).banks(3).build());
    Result older = round(1, K).attempt(new Switchboard(), _ -> 1);
    Result last = round(2, K).attempt(new Switchboard(), _ -> 1);
    assertEquals(Lineage.NO_ROUND, outcome(last).lineage().since());
    load(new Payments(5000, 1500, K, 4).banks(3).night(1).build());

    Result all = round(3, K).after(last).attempt(new Switchboard(), site -> 1 + site % 3);
    assertLasted(last, all);
    assertLasted(
        last,
        round(3, K)
            .after(null, bank -> bank == 0 ? older : last)
            .attempt(new Switchboard(), _ -> 2));
    assertLasted(
        last,
        round(3, K)
            .after(outcome(older), bank -> bank == 1 ? null : last)
            .attempt(new Switchboard(), _ -> 2));
  }

  @Test
  void idsLastWithoutCrispClusters() {
    load(HardGraph.GEOGRAPHY.build(8000, 5));
    Result first = round(1, 3 * K).attempt(new Switchboard(), _ -> 1);
    assertLasted(first, round(2, 3 * K).after(first).attempt(new Switchboard(), _ -> 2));
  }

  @Test
  void anotherKStillGivesExactlyKClustersAndShowsTheSplits() {
    load(new Payments(5000, 75_000, K, 6).banks(3).rings(0).build());
    Result coarse = round(1, 3).attempt(new Switchboard(), _ -> 1);
    Result fine = round(2, 9).after(coarse).attempt(new Switchboard(), _ -> 2);
    assertTrue(changes(fine).contains(Lineage.Change.SPLIT));
    Result again = round(3, 3).after(fine).attempt(new Switchboard(), _ -> 2);
    assertTrue(changes(again).contains(Lineage.Change.MERGED));
    assertEquals(
        List.of(9, 3), List.of(outcome(fine).clusters().size(), outcome(again).clusters().size()));
  }

  private static void assertSumsAreTrue(Dataset data, int[] group, Candidate candidate) {
    double[] byEnds = new double[3];
    for (int chunk = 0; chunk < data.chunks(); chunk++) {
      data.transfers(
          chunk,
          (payer, payee, amount) -> {
            int ends =
                Collections.frequency(List.of(group[payer], group[payee]), candidate.group());
            byEnds[payer == payee ? 0 : ends] += amount;
          });
    }
    assertEquals(byEnds[1], candidate.cut(), 0.1 * byEnds[1]);
    assertEquals(byEnds[2], candidate.inside(), 0.1 * byEnds[2]);
  }

  private static void assertLasted(Result before, Result after) {
    List<Boolean> kept = new ArrayList<>();
    for (int bank = 0; bank < before.banks().size(); bank++) {
      LabelTable now = tables(after).get(bank);
      tables(before)
          .get(bank)
          .forEach(
              label -> kept.add(now.clusterOf(label.account().getBytes(UTF_8)) == label.cluster()));
    }
    assertTrue(Collections.frequency(kept, true) >= 0.95 * kept.size());
    assertEquals(outcome(before).round(), outcome(after).lineage().since());
    assertEquals(Set.of(Lineage.Change.STEADY), changes(after));
  }

  private static Set<Lineage.Change> changes(Result result) {
    Outcome outcome = outcome(result);
    return IntStream.range(0, outcome.k())
        .mapToObj(outcome.lineage()::change)
        .collect(Collectors.toSet());
  }

  private static Outcome outcome(Result result) {
    return Outcome.decode(result.hub().outcome());
  }

  private static List<LabelTable> tables(Result result) {
    return result.banks().stream().map(bank -> LabelTable.of(bank.labelTable())).toList();
  }

  private static byte[] body(Switchboard links, int bank, String topic) {
    return links.messages().stream()
        .filter(m -> m.topic().equals(topic) && (m.from() == bank || m.to() == bank))
        .findFirst()
        .orElseThrow()
        .body();
  }

  /** Each round has a seed of its own, so that nothing lasts by being computed the same way. */
  private InProcessRound round(long id, int k) {
    RoundSpec spec =
        new RoundSpec(id, k, 0.5, id, Method.MULTILEVEL, banks, false, Weighting.AMOUNT);
    return new InProcessRound(
        spec, ledgers.stream().map(LocalLedger::cut).toList(), _ -> Progress.NONE);
  }

  private void open(List<String> names) {
    banks = names;
    for (int bank = ledgers.size(); bank < names.size(); bank++) {
      ledgers.add(new LocalLedger(folder.resolve(names.get(bank)), names, bank));
    }
  }

  private void load(Dataset data) {
    open(data.bankNames());
    for (int bank = 0; bank < data.banks(); bank++) {
      for (int chunk = 0; chunk < data.chunks(); chunk++) {
        ledgers.get(bank).addCsv(DatasetFiles.batch(data, chunk, bank, true));
      }
    }
  }

  private void pay(String payer, String payee, int amount) {
    String[] from = payer.split(":", 2);
    String[] to = payee.split(":", 2);
    ledgers.forEach(ledger -> ledger.add(from[0], from[1], to[0], to[1], Integer.toString(amount)));
  }
}
