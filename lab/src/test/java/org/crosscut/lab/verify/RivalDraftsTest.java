package org.crosscut.lab.verify;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.lab.central.Central;
import org.crosscut.lab.generate.Amounts;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.Flow;
import org.crosscut.lab.generate.HardGraph;
import org.crosscut.lab.generate.Towns;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.InProcessRound.Result;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Graphs with several kinds of good partition, first nights and later ones. */
class RivalDraftsTest {
  /** Which seeds show such a break changes with any rounding, so its test goes on to the first. */
  private static final int SEEDS_OF_A_RARE_BREAK = 400;

  @TempDir Path folder;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, 5);
  }

  /** In each, one run fused the towns for the chains' sake. */
  @ParameterizedTest
  @CsvSource({
    "2, 400, 8, 0.4, 0, 5, 300, 3, 50636",
    "8, 100, 8, 0.4, 2, 3, 300, 1, 50783",
    "3, 100, 3, 0.3, 0, 5, 300, 0, 527",
    "6, 300, 3, 0.4, 0.5, 5, 300, 1, 1197"
  })
  void chainsBesideMixedTownsPartNoTwoRuns(
      int towns,
      int size,
      int payments,
      double leaving,
      double spread,
      int chains,
      int longest,
      double chainSpread,
      int seed) {
    Dataset base = new Towns(towns, size, payments, leaving, spread).build(seed);
    try (Rounds rounds = new Rounds(Towns.withChains(base, chains, longest, chainSpread), folder)) {
      Result result = run(round(rounds, seed, towns), 1 + seed / 10 % 3);
      rounds.compare(result, towns, Method.MULTILEVEL, seed).assertWithinTwice(towns);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void closeTownsStayApart(int seed) {
    assertCouplesStayApart(new Towns(8, 400, 10, 0, 0).build(seed), 0.05, 1, seed);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void closeTownsAtTheirHomeBankStayApartAmongMoreNoise(int seed) {
    assertCouplesStayApart(atHomeBanks(seed), 0.1, 1.5, seed);
  }

  private static Dataset atHomeBanks(int seed) {
    Dataset towns = new Towns(8, 1000, 10, 0, 0).build(seed);
    for (int account = 0; account < towns.accounts(); account++) {
      towns.bankOf()[account] = (byte) (account / 2000 % 3);
    }
    return towns;
  }

  private void assertCouplesStayApart(Dataset towns, double noise, double spread, int seed) {
    int size = towns.accounts() / 8;
    Dataset couples =
        withOnly(
            towns,
            new Flow(
                80 * size,
                (index, random, sink) -> {
                  int payer = (int) (index / 10);
                  double draw = random.nextDouble();
                  int town =
                      draw < 0.15
                          ? payer / size ^ 1
                          : draw < 0.15 + noise ? random.nextInt(8) : payer / size;
                  double amount = Amounts.logNormal(spread, Double.POSITIVE_INFINITY).draw(random);
                  sink.transfer(payer, size * town + random.nextInt(size), amount);
                }));
    try (Rounds rounds = new Rounds(couples, folder)) {
      assertGrain(rounds, run(round(rounds, seed, 8), 2), 8);
    }
  }

  /** The first night has four regions and sixteen rings, and the second twenty towns. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aPartitionThatHasBecomeTooCoarseIsNotKept(int seed) {
    Dataset towns = new Towns(20, 200, 20, 0.03, 1).build(seed);
    List<Flow> flows = new ArrayList<>(new Towns(4, 1000, 6, 0.02, 1).build(seed).flows());
    flows.add(
        new Flow(
            96,
            (index, _, sink) -> {
              int first = 200 * (int) (index / 6);
              sink.transfer(first + (int) (index % 6), first + (int) ((index + 1) % 6), 50_000);
            }));
    Result first;
    try (Rounds rounds =
        new Rounds(withOnly(towns, flows.toArray(Flow[]::new)), folder.resolve("1"))) {
      first = run(round(rounds, 1, 20), 1);
    }
    flows.addAll(towns.flows());
    try (Rounds rounds =
        new Rounds(withOnly(towns, flows.toArray(Flow[]::new)), folder.resolve("2"))) {
      assertGrain(rounds, run(round(rounds, 2, 20).after(first), 2), 20);
    }
  }

  @Test
  void anIdGoesToTheClusterThatHasMostOfItsAccounts() {
    Result earlier = null;
    int[] before = new int[0];
    for (int night = 1; night <= 10; night++) {
      Dataset data = new Towns(100, 31, 3 + night, 0.2, 1.5).build(night);
      try (Rounds rounds = new Rounds(data, folder.resolve("night" + night))) {
        InProcessRound round = round(rounds, night, 50);
        earlier = run(earlier == null ? round : round.after(earlier), 1);
        int[] now = rounds.labels(earlier);
        Heirs.assertHaveTheIds(before, now, 50);
        before = now;
      }
    }
  }

  @Test
  void spareLabelsKeepTheBoundAgainstCentral() {
    try (Rounds rounds = new Rounds(new Towns(3, 500, 8, 0.02, 2).build(765), folder)) {
      rounds.compare(run(round(rounds, 765, 9), 2), 9, Method.MULTILEVEL, 765).assertWithinTwice(9);
    }
  }

  /** Halves of such towns look like communities on a sample, and not on the whole graph. */
  @ParameterizedTest
  @CsvSource({
    "6, 100, 8, 0.02, 12, 1",
    "6, 100, 8, 0.02, 12, 3",
    "6, 100, 8, 0.02, 12, 4",
    "6, 100, 8, 0.02, 12, 6",
    "6, 100, 8, 0.02, 12, 7",
    "6, 100, 8, 0.02, 12, 11",
    "6, 100, 8, 0.02, 12, 23",
    "4, 200, 6, 0.05, 8, 7",
    "4, 200, 6, 0.05, 8, 26",
    "3, 60, 8, 0.05, 5, 8",
    "3, 60, 8, 0.05, 5, 33"
  })
  void withKTooHighTheHubTakesAPartitionThatKeepsEveryBound(
      int towns, int size, int payments, double leaving, int k, int seed) {
    assertEveryBound(new Towns(towns, size, payments, leaving, 2).build(seed), k, seed, 2);
  }

  /** The independent runs leave some towns whole, so not all may be cut. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void piecesOfSmallTownsAroundShopsKeepEveryBound(int seed) {
    assertEveryBound(new Towns(15, 67, 6, 0.06, 1.5).shopping(3, 2, 0, seed), 30, seed, 1);
  }

  /** One run may give spare labels to chains, and the next to halves of towns. */
  @Test
  void chainsAmongFaintTownsKeepTheBoundAgainstCentral() {
    for (int seed = 1; seed <= 10; seed++) {
      Dataset towns = new Towns(7, 310, 3, 0.37, 1).build(seed);
      assertEveryBound(Towns.withChains(towns, 3, 80, 0), 9, seed, 1);
    }
  }

  @Test
  @KnownBug("with k too low, small towns beside a giant may be published with too little grain")
  void smallMixedTownsBesideAGiantKeepTheGrain() {
    for (int seed = 1; seed <= SEEDS_OF_A_RARE_BREAK; seed++) {
      assertEveryBound(new Towns(3, 400, 70, 14, 0.42, 1).build(seed), 2, seed, 1);
    }
  }

  /** Whole towns have too little grain, and their halves are far looser than they are. */
  @Test
  void sparseCrispTownsKeepEveryBoundWithKTwiceTooHigh() {
    assertEveryBound(new Towns(6, 100, 3, 0.02, 0).build(2), 12, 2, 2);
  }

  /** A town has room for no more pieces than shops, and single accounts are no clusters. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void townsWithOnePieceForEachShopKeepEveryBound(int seed) {
    assertEveryBound(new Towns(12, 135, 6, 0.11, 1.2).shopping(3, 4, 0, seed), 36, seed, 2);
  }

  /** With equal amounts no pair is tight, and the loosest are twice the regularized run's worst. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5, 9, 10})
  void spareLabelsGoToPiecesWherePairsWouldBreakABound(int seed) {
    assertEveryBound(new Towns(6, 100, 3, 0.02, 0).build(seed), 12, seed, 2);
  }

  /** In each, the centralized run alone made no sketch, and fused the towns. */
  @ParameterizedTest
  @ValueSource(ints = {0, 17, 20, 23, 35})
  void sparseMixedTownsBesideChainsKeepTheBoundAgainstCentral(int offset) {
    Dataset towns = new Towns(8, 365, 4, 0.37, 1.9).build(4_000_388 + offset);
    assertEveryBound(Towns.withChains(towns, 3, 300, 1), 8, 8_000_777 + offset, 1);
  }

  /** A shop that serves several pieces of its town passes for a processor. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void piecesAroundShopsKeepTheGrain(int seed) {
    assertEveryBound(new Towns(4, 500, 12, 0.15, 1.3).shopping(5, 5, 0, seed), 12, seed, 2);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void mixedTownsBesideRingsKeepTheBoundAgainstCentral(int seed) {
    assertEveryBound(mixedTownsWithRings(seed), 5, seed, 1);
  }

  /** A town's conductance then hangs on which rings it is given. */
  @Test
  @KnownBug("where a few rings hold most of the money, a round may be over twice another run")
  void alsoOnOtherGraphsOfThatShape() {
    for (int seed = 35; seed < 35 + SEEDS_OF_A_RARE_BREAK; seed++) {
      assertEveryBound(mixedTownsWithRings(seed), 5, seed, 1);
    }
  }

  private static Dataset mixedTownsWithRings(int seed) {
    Dataset towns = new Towns(4, 345, 14, 0.42, 0.8).build(seed);
    Flow rings =
        new Flow(
            8,
            (_, random, sink) -> {
              int[] ring =
                  random
                      .ints(0, towns.accounts())
                      .distinct()
                      .limit(random.nextInt(5, 20))
                      .toArray();
              double amount = random.nextInt(5_000, 100_000);
              for (int i = 0; i < ring.length; i++) {
                sink.transfer(ring[i], ring[(i + 1) % ring.length], amount);
              }
            });
    return withOnly(towns, towns.flows().getFirst(), rings);
  }

  @Test
  void faintTownsBesideChainsKeepTheGrain() {
    assertEveryBound(
        Towns.withChains(new Towns(4, 234, 3, 0.35, 1.4).build(44), 5, 150, 0), 4, 44, 1);
  }

  /** The textbook run cuts the chains and fuses the towns, so it is no reference. */
  @Test
  void longChainsKeepEveryBoundAndTheTownsApart() {
    Dataset towns = new Towns(10, 200, 8, 0.1, 0).build(1);
    Dataset data = Towns.withChains(towns, 5, 800, 0);
    assertEveryBound(data, 20, 1, 1);
    try (Rounds rounds = new Rounds(data, folder)) {
      int[] label = rounds.labels(run(round(rounds, 1, 20), 1));
      Agreement agreement = new Agreement();
      for (int account = 0; account < towns.accounts(); account++) {
        agreement.add(towns.clusterOf().applyAsInt(account), label[account], 1);
      }
      assertTrue(agreement.adjustedRandIndex() > 0.95, "" + agreement.adjustedRandIndex());
    }
  }

  /** With k right, the textbook's partition would keep every bound too, and tell nothing. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void townsThatFitKAreNotGivenUpForChains(int seed) {
    Dataset towns = new Towns(8, 60, 8, 0.1, 0).build(seed);
    try (Rounds rounds = new Rounds(Towns.withChains(towns, 5, 300, 0), folder)) {
      int[] label = rounds.labels(run(round(rounds, seed, 8), seed));
      assertEquals(8, Arrays.stream(label, 0, towns.accounts()).distinct().count());
    }
  }

  @Test
  void longChainsKeepEveryBoundWithKTooLow() {
    assertEveryBound(Towns.withChains(new Towns(6, 100, 8, 0.2, 0).build(1), 4, 400, 0), 3, 1, 1);
  }

  /** These towns are faint on a sample, and on the whole graph some are clear. */
  @ParameterizedTest
  @ValueSource(doubles = {0.3, 0.31, 0.33})
  void chainsAmongNearlyClearTownsKeepTheBoundWhicheverWayCentralGoes(double leaving) {
    for (int seed = 1; seed <= 3; seed++) {
      Dataset towns = new Towns(8, 200, 10, leaving, 0.5).build(seed);
      assertEveryBound(Towns.withChains(towns, 5, 80, 0), 24, seed, seed);
    }
  }

  /** The regularized run cuts a ring into arcs, which are far tighter than pieces of a town. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void equalAmountsKeepTheRegularizedRunsBoundOnAnyTeam(int hubRanks) {
    assertEveryBound(HardGraph.EQUAL_AMOUNTS.build(3000, 1), 16, 1, hubRanks);
  }

  @Test
  @KnownBug("with k too low, towns around shops may be published with too little grain")
  void mixedTownsAroundShopsKeepTheGrain() {
    for (int seed = 1; seed <= SEEDS_OF_A_RARE_BREAK; seed++) {
      assertEveryBound(new Towns(4, 300, 6, 0.38, 0.5).shopping(4, 3, 0.1, seed), 2, seed, 1);
    }
  }

  private void assertEveryBound(Dataset data, int k, int seed, int hubRanks) {
    try (Rounds rounds = new Rounds(data, folder.resolve("seed" + seed))) {
      Rounds.Labelled ours =
          rounds.labelled(
              round(rounds, seed, k)
                  .attempt(new Switchboard(), site -> site == data.banks() ? hubRanks : 1));
      Quality quality =
          new Quality(
              ours.graph(),
              k,
              Central.cluster(ours.graph(), k, Method.MULTILEVEL, seed, Progress.NONE));
      quality.addIndependentRuns(Method.MULTILEVEL, ours.planted());
      Report report = new Report(_ -> {});
      quality.check(ours.label(), report);
      assertEquals(List.of(), report.failures(), "seed " + seed);
    }
  }

  private static void assertGrain(Rounds rounds, Result result, int k) {
    Rounds.Labelled ours = rounds.labelled(result);
    Quality quality = new Quality(ours.graph(), k, ours.label());
    double ratio = quality.grain(ours.label()) / quality.grain(ours.planted());
    assertTrue(ratio >= 0.95, "the grain is " + ratio + " times the towns'");
  }

  private static Dataset withOnly(Dataset accounts, Flow... flows) {
    return new Dataset(
        accounts.banks(),
        accounts.bankOf(),
        accounts.clusterOf(),
        Map.of(),
        List.of(flows),
        accounts.seed());
  }

  private static InProcessRound round(Rounds rounds, long number, int k) {
    return rounds.round(rounds.load(false), number, k, Method.MULTILEVEL);
  }

  /** All these graphs have three banks. */
  private static Result run(InProcessRound round, int hubRanks) {
    return round.attempt(new Switchboard(), site -> site == 3 ? hubRanks : 1);
  }
}
