package org.crosscut.lab.verify;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.base.Refusal;
import org.crosscut.base.Weighting;
import org.crosscut.lab.central.Central;
import org.crosscut.lab.generate.Amounts;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.Flow;
import org.crosscut.lab.generate.HardGraph;
import org.crosscut.lab.generate.Towns;
import org.crosscut.ledger.Snapshot;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.InProcessRound.Result;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.GhostPulls;
import org.crosscut.protocol.wire.GroupNumbers;
import org.crosscut.protocol.wire.TurnReport;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Communities with no home bank, of which each bank sees too little to make pure groups. */
@Timeout(300)
class MixedGroupsTest {
  @TempDir Path folder;

  static IntStream seeds() {
    return Rounds.seeds();
  }

  private static Dataset sparseTowns(int seed) {
    return new Towns(2, 5000, 4, 0.2, 0.5).build(seed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void sparseTownsAreFound(int seed) {
    assertEveryBound(sparseTowns(seed), 2, 8, seed);
  }

  @Test
  void mixedTownsBesideLongChainsAreFound() {
    Dataset towns = new Towns(10, 400, 8, 0.4, 0).build(500_514);
    assertEveryBound(Towns.withChains(towns, 5, 600, 1), 10, 4, 1_001_029);
  }

  /** Each town pays its neighbour a sixth of its money, and has no home bank. */
  private static Dataset couples(int count, double spread, int seed) {
    Dataset towns = new Towns(count, 285, 9, 0, 0).build(seed);
    Flow payments =
        new Flow(
            9L * towns.accounts(),
            (index, random, sink) -> {
              int payer = (int) (index / 9);
              double draw = random.nextDouble();
              int town =
                  draw < 0.15 ? payer / 285 ^ 1 : draw < 0.28 ? random.nextInt(count) : payer / 285;
              sink.transfer(
                  payer,
                  285 * town + random.nextInt(285),
                  Amounts.logNormal(spread, Double.POSITIVE_INFINITY).draw(random));
            });
    return new Dataset(
        towns.banks(), towns.bankOf(), towns.clusterOf(), Map.of(), List.of(payments), seed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void closeTownsStayApart(int seed) {
    assertEveryBound(couples(14, 0.2, seed), 14, 8, seed);
  }

  /** Between groups, the fused towns and some tight pairs look better than the true towns. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void closeTownsWithWideAmountsAreFoundOrRefused(int seed) {
    isPublishedRightly(couples(14, 2, seed), 14, seed);
  }

  @Test
  void fewCloseTownsWithWideAmountsAreFoundOrRefused() {
    for (int seed = 1; seed <= 8; seed++) {
      isPublishedRightly(couples(8, 2, seed), 8, seed);
    }
  }

  /** The rival beats the fused towns. On all seeds but the first it has one weak cluster. */
  @ParameterizedTest
  @CsvSource({"10, 114", "10, 2057", "14, 2004", "14, 2014"})
  void oneWeakClusterDoesNotCostTheRivalItsWin(int towns, int seed) {
    assertEveryBound(couples(towns, 2, seed), towns, 8, seed);
  }

  @ParameterizedTest
  @CsvSource({"6, 136", "14, 103"})
  void closeTownsWithWideAmountsAreFoundWithoutGroupsAndNeverFusedWithThem(int towns, int seed) {
    assertEveryBound(couples(towns, 2, seed), towns, 1, seed);
    isPublishedRightly(couples(towns, 2, seed), towns, seed);
  }

  /** On the second seed, the rival that loses keeps every bound. */
  @ParameterizedTest
  @CsvSource({"6, 136", "14, 103"})
  @KnownBug("with groups, a round is refused that is published rightly without them")
  void closeTownsWithWideAmountsArePublished(int towns, int seed) {
    assertDoesNotThrow(() -> assertEveryBound(couples(towns, 2, seed), towns, 8, seed));
  }

  private static Dataset faintTowns() {
    return new Towns(3, 300, 3, 0.37, 1).build(1);
  }

  /** A hub that hears of no strays publishes what the banks have refined. */
  @Test
  void theBanksFindFaintTowns() {
    Switchboard withoutStrays =
        new Switchboard(message ->
            message.topic().equals(GroupNumbers.STRAYS_TOPIC)
                ? new Switchboard.Message(
                    message.from(),
                    message.to(),
                    message.topic(),
                    GroupNumbers.encode(new int[] {0}))
                : message);
    assertEveryBound(faintTowns(), 3, 4, 1, withoutStrays);
  }

  /** The same round as in {@link #theBanksFindFaintTowns}. */
  @Test
  @KnownBug("with groups, a round that keeps every bound may be refused")
  void faintTownsThatTheBanksFindArePublished() {
    assertDoesNotThrow(() -> assertEveryBound(faintTowns(), 3, 4, 1));
  }

  @Test
  @KnownBug("with groups, close communities with wide amounts can be fused and still be published")
  void sixCloseTownsWithWideAmountsAreFoundOrRefused() {
    for (int seed = 500; seed < 540; seed += 4) {
      isPublishedRightly(couples(6, 2, seed), 6, seed);
    }
  }

  /** Under half of the accounts that share a group share a town. */
  @Test
  void heavilyMixedTownsAreMostlyFoundAndElseRefused() {
    long found =
        IntStream.rangeClosed(1, 6)
            .filter(
                seed -> isPublishedRightly(new Towns(10, 500, 4, 0.33, 0).build(seed), 10, seed))
            .count();
    assertTrue(found >= 3, found + " of 6 were published");
  }

  /** The hub's own choice often fuses two of them, and gives the spare label to a pair. */
  @Test
  void verySparseTownsAreFoundOrRefused() {
    long found =
        IntStream.rangeClosed(1, 8)
            .filter(
                seed -> isPublishedRightly(new Towns(8, 400, 4, 0.36, 0.5).build(seed), 8, seed))
            .count();
    assertTrue(found >= 2, found + " of 8 were published");
  }

  /** False if the round is refused for its groups. Fails if it breaks a bound. */
  private boolean isPublishedRightly(Dataset data, int k, int seed) {
    try {
      assertEveryBound(data, k, 8, seed);
      return true;
    } catch (Refusal refused) {
      assertTrue(
          String.valueOf(refused.getMessage()).contains("a group size of 1"), refused::toString);
      return false;
    }
  }

  /** A round without groups finds these. */
  @ParameterizedTest
  @MethodSource("seeds")
  void townsThatNoBankCanSeeAreRefused(int seed) {
    Dataset data = new Towns(9, 330, 3, 0.35, 1).build(seed);
    Refusal refused = assertThrows(Refusal.class, () -> assertEveryBound(data, 9, 4, seed));
    assertTrue(
        String.valueOf(refused.getMessage()).contains("a group size of 1"), refused::toString);
  }

  @Test
  void brokenTurnsLostNodesAndMirrorsChangeNoLabel() {
    try (Rounds rounds = new Rounds(sparseTowns(1), folder)) {
      InProcessRound whole = rounds.round(rounds.load(true), 1, 2, Method.MULTILEVEL, 8);
      int[] expected = rounds.labels(whole.attempt(new Switchboard(), _ -> 2));
      InProcessRound round = rounds.round(rounds.load(false), 1, 2, Method.MULTILEVEL, 8);
      int site = 1;
      for (String kind : List.of(GhostPulls.TOPIC, TurnReport.TOTALS_TOPIC, TurnReport.TOPIC)) {
        Switchboard failing =
            new Switchboard(message -> {
              if (message.topic().startsWith(kind + "/2")) {
                throw new Aborted("the link broke");
              }
              return message;
            });
        assertThrows(Aborted.class, () -> round.attempt(failing, _ -> 2));
        round.restart(site, site++ % 2);
      }
      assertArrayEquals(expected, rounds.labels(round.attempt(new Switchboard(), _ -> 2)));
    }
  }

  @Test
  void aBrokenTrialAndLostNodesChangeNoLabel() {
    try (Rounds rounds = new Rounds(couples(14, 0.2, 1), folder)) {
      List<Snapshot> cuts = rounds.load(false);
      InProcessRound whole = rounds.round(cuts, 1, 14, Method.MULTILEVEL, 8);
      int[] expected = rounds.labels(whole.attempt(new Switchboard(), _ -> 2));
      InProcessRound round = rounds.round(cuts, 1, 14, Method.MULTILEVEL, 8);
      Switchboard failing =
          new Switchboard(message -> {
            if (message.topic().equals(GroupNumbers.CHOICE_TOPIC + "/trial-1")) {
              throw new Aborted("the link broke");
            }
            return message;
          });
      assertThrows(Aborted.class, () -> round.attempt(failing, _ -> 2));
      round.restart(0, 1);
      round.restart(cuts.size(), 0);
      assertArrayEquals(expected, rounds.labels(round.attempt(new Switchboard(), _ -> 2)));
    }
  }

  /** Nearly every pair crosses banks, and the bound is as low as it can be. */
  @Test
  void turnsLeaveRoomUnderTheBoundOnTraffic() {
    Dataset data = HardGraph.HASHED_BANKS.build(40_000, 1);
    try (Rounds rounds = new Rounds(data, folder)) {
      List<Snapshot> cuts = rounds.load(true);
      RoundSpec spec =
          new RoundSpec(
              1,
              HardGraph.k(40_000),
              0.99,
              1,
              Method.MULTILEVEL,
              8,
              data.bankNames(),
              false,
              Weighting.AMOUNT);
      Switchboard links = new Switchboard();
      new InProcessRound(spec, cuts, _ -> Progress.NONE).attempt(links, _ -> 1);
      assertTrue(links.bytes() < 0.8 * spec.boundBytes(40_000), links.bytesByKind()::toString);
    }
  }

  private void assertEveryBound(Dataset data, int k, int groupSize, int seed) {
    assertEveryBound(data, k, groupSize, seed, new Switchboard());
  }

  private void assertEveryBound(Dataset data, int k, int groupSize, int seed, Switchboard links) {
    try (Rounds rounds = new Rounds(data, folder.resolve("seed" + seed + "-groups" + groupSize))) {
      Result result =
          rounds
              .round(rounds.load(false), seed, k, Method.MULTILEVEL, groupSize)
              .attempt(links, site -> site == data.banks() ? 2 : 1);
      Rounds.Labelled ours = rounds.labelled(result);
      int[] central = Central.cluster(ours.graph(), k, Method.MULTILEVEL, seed, Progress.NONE);
      Quality quality = new Quality(ours.graph(), k, central);
      quality.addIndependentRuns(Method.MULTILEVEL, ours.planted());
      Report report = new Report(_ -> {});
      quality.check(ours.label(), report);
      assertEquals(List.of(), report.failures());
    }
  }
}
