package org.crosscut.spectral.sparsify;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.crosscut.base.Refusal;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.spectral.components.Components;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SparsifierTest {
  @ParameterizedTest
  @EnumSource
  void theMergedGraphIsWithinEpsilon(HardCase hardCase) {
    Banks banks = hardCase.build(1);
    assertWithin(0.5, banks, banks.sparsify(0.5, 1, 1));
    assertWithin(0.25, banks, banks.sparsify(0.25, 2, 3));
    assertWithin(0.99, banks, banks.sparsify(0.99, 1, 1));
  }

  @ParameterizedTest
  @EnumSource
  void soItIsInDistricts(HardCase hardCase) {
    Banks banks = hardCase.build(1).inDistricts(2);
    assertWithin(0.5, banks, banks.sparsify(0.5, 1, 2));
    assertWithin(0.25, banks, banks.sparsify(0.25, 2, 2));
    assertWithin(0.99, banks, banks.sparsify(0.99, 1, 1));
    assertWithin(0.5, banks, banks.inDistricts(8).sparsify(0.5, 1, 3));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 0.9})
  void theEndsOfEpsilonsRangeHold(double epsilon) {
    Banks banks = HardCase.COMMUNITIES.build(2);
    assertWithin(epsilon, banks, banks.sparsify(epsilon, 1, 1));
    assertWithin(epsilon, banks, banks.inDistricts(2).sparsify(epsilon, 1, 2));
  }

  @Test
  void anEpsilonBelowTheRoundingIsRefused() {
    Refusal refusal =
        assertThrows(Refusal.class, () -> HardCase.STARS.build(1).sparsify(0.05, 1, 1));
    assertTrue(String.valueOf(refusal.getMessage()).contains("at least 0.1"));
  }

  @Test
  void keptEdgesFollowVerticesAndNotPayments() {
    Banks.Merged sparse = community(40).sparsify(0.5, 1, 1);
    Banks.Merged dense = community(320).sparsify(0.5, 1, 1);
    assertTrue(dense.graph().entries() < 1.6 * sparse.graph().entries());
    assertTrue(dense.graph().entries() / 2 < 14 * dense.graph().owned());
    assertTrue(dense.boundedEdges() > sparse.boundedEdges());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void aSampleFollowsItsSeedAndNotItsTeam(int districts) {
    Banks banks = HardCase.COMMUNITIES.build(3).inDistricts(districts);
    Graph first = banks.sparsify(0.5, 1, 2).graph();
    for (int ranks : new int[] {1, 2, 7}) {
      assertArrayEquals(first.weight(), banks.sparsify(0.5, 1, ranks).graph().weight());
    }
    assertTrue(!Arrays.equals(first.weight(), banks.sparsify(0.5, 2, 2).graph().weight()));
  }

  /** The second district begins beyond the first strip, and so numbers its accounts anew. */
  @Test
  void twoDistrictsCostFewEdgesAndEitherRankCanGoOnAlone() {
    int accounts = 100_000;
    Random random = new Random(1);
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 12 * accounts; i++) {
      int from = i % accounts;
      int within = from / 25_001 * 25_001 + (int) (24_997 * Math.pow(random.nextDouble(), 2));
      int to = random.nextInt(7) == 0 ? random.nextInt(accounts) : within;
      edges.add(from, to, (float) Math.exp(1.5 * random.nextGaussian()));
    }
    Banks bank = new Banks(accounts, edges, _ -> 0);
    long undivided = bank.sparsify(0.5, 1, 1).graph().entries();
    Graph divided = bank.inDistricts(2).sparsify(0.5, 1, 2).graph();
    assertEquals(1, (double) divided.entries() / undivided, 0.02);
    for (Graph alone : bank.sparsifyAfterLoss(0.5, 1)) {
      assertArrayEquals(divided.target(), alone.target());
      assertArrayEquals(divided.weight(), alone.weight());
    }
  }

  @Test
  void keptWeightsAreStepsOfTheCode() {
    Banks oneBank = new Banks(100, clique(new EdgeList(), 0, 100, 3), v -> 0);
    for (float weight : oneBank.sparsify(0.5, 1, 1).graph().weight()) {
      assertEquals(Pairs.round(WeightCode.round(weight)), weight);
    }
  }

  /** No dense solver sees such a cut, so it is summed directly. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 2000})
  void aCutOfAnyLightnessIsKept(int links) {
    for (float[] weights : new float[][] {{1, 1e-15f}, {1e20f, 1e-18f}, {1e-12f, 1e-30f}}) {
      EdgeList edges = clique(clique(new EdgeList(), 0, 80, weights[0]), 80, 80, weights[0]);
      Random random = new Random(links);
      for (int i = 0; i < links; i++) {
        edges.add(random.nextInt(80), 80 + random.nextInt(80), weights[1]);
      }
      for (int accountsABank : new int[] {160, 80, 50}) {
        Banks banks = new Banks(160, edges, v -> v / accountsABank);
        Graph thinned = banks.sparsify(0.5, links, 2).graph();
        assertEquals(1, cutBelow(80, thinned) / cutBelow(80, banks.whole()), 0.3);
        double keptPart = (double) thinned.entries() / banks.whole().entries();
        assertTrue(keptPart < 0.75, keptPart + " kept of " + weights[0] + " at " + accountsABank);
        for (int districts : new int[] {2, 8}) {
          Graph divided = banks.inDistricts(districts).sparsify(0.5, links, 2).graph();
          assertEquals(1, cutBelow(80, divided) / cutBelow(80, banks.whole()), 0.3);
        }
      }
    }
  }

  /** Each has few edges in its cut, and among a thousand some would be unlucky. */
  @Test
  void smallCommunitiesAreSampledWellEnoughAtOnce() {
    Random random = new Random(1);
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 14 * 12_000; i++) {
      int from = i % 12_000;
      int to =
          random.nextInt(10) == 0 ? random.nextInt(12_000) : from / 12 * 12 + random.nextInt(12);
      edges.add(from, to, (float) Math.exp(0.5 * random.nextGaussian()));
    }
    assertEquals(0, new Banks(12_000, edges, v -> 0).sparsify(0.5, 1, 2).repairs());
  }

  @Test
  void denseSharesWithManyGhostsPassAtOnce() {
    Random random = new Random(1);
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 120 * 9_000; i++) {
      int from = i % 9_000;
      int to =
          random.nextInt(2) == 0
              ? random.nextInt(9_000)
              : from / 1000 * 1000 + random.nextInt(1000);
      edges.add(from, to, (float) Math.exp(1.3 * random.nextGaussian()));
    }
    assertEquals(0, new Banks(9_000, edges, v -> v / 1000).sparsify(0.5, 2, 1).repairs());
  }

  /** Its neighbours have far fewer pairs, and their prices do little for it. */
  @Test
  void aBusyAccountErrsNoMoreThanOthers() {
    Random random = new Random(1);
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 100 * 6_000; i++) {
      edges.add(i % 6_000, (int) (6_000 * Math.pow(random.nextDouble(), 4)), 1);
    }
    double error = new Banks(6_000, edges, _ -> 0).sparsify(0.5, 1, 1).error();
    assertTrue(error < 0.41, "the error is " + error);
  }

  /** About one sample in 150 needs a repair. With rows that pick in step, all of them do. */
  @Test
  void aCliqueOfEqualWeightsSeldomNeedsARepairAndKeepsFewEdges() {
    Banks banks = new Banks(80, clique(new EdgeList(), 0, 80, 1), v -> 0);
    int repairs = 0;
    int large = 0;
    for (int seed :
        IntStream.concat(IntStream.range(0, 400), IntStream.range(1600, 2000)).toArray()) {
      Banks.Merged merged = banks.sparsify(0.5, seed, 1);
      repairs += merged.repairs();
      long edges = merged.graph().entries() / 2;
      // The count is random: about one sample in 300 has over 840, and one in 4,000 over 960.
      assertTrue(edges < (seed < 400 ? 12 : 13) * 80);
      if (edges >= 12 * 80) large++;
    }
    assertTrue(large <= 1, large + " large samples");
    assertTrue(repairs <= 8, repairs + " repairs");
  }

  /** Every vector errs by the one rounding, so a search has converged as it begins. */
  @Test
  void aShareOfEqualPairsThatAllStayErrsByTheirRounding() {
    for (int payers = 100; payers <= 500; payers += 50) {
      int shop = payers;
      EdgeList edges = new EdgeList();
      IntStream.range(0, payers).forEach(payer -> edges.add(payer, shop, 10));
      edges.add(1, 2, 10);
      Banks.Merged merged = new Banks(shop + 1, edges, v -> v / shop).sparsify(0.5, 1, 1);
      assertEquals(0, merged.repairs());
      assertEquals(1 - WeightCode.round(10) / 10, merged.error(), 0.002);
    }
  }

  @Test
  void emptySharesAndIdleRanksAreHarmless() {
    EdgeList edges = new EdgeList();
    edges.add(0, 2, 5);
    Banks banks = new Banks(3, edges, v -> v);
    assertWithin(0.1, banks, banks.sparsify(0.5, 1, 5));
  }

  @Test
  void aSampleThatMeasuresTooFarOffIsRepaired() {
    Banks banks = new Banks(HardCase.ACCOUNTS, HardCase.EQUAL_AMOUNTS.build(1).payments(), _ -> 0);
    Banks.Merged merged = banks.sparsify(new Budget(0.44, 1, 2, 2, 1, 1, 0));
    assertTrue(merged.repairs() > 0);
    assertEquals(ExactRange.of(banks.whole(), merged.graph()).error(), merged.error(), 0.03);
    assertTrue(merged.error() <= 0.44);
  }

  @Test
  void aLimitThatNoRepairCanMeetIsRefused() {
    Banks triangle = new Banks(3, clique(new EdgeList(), 0, 3, 1.08f), _ -> 0);
    assertThrows(Refusal.class, () -> triangle.sparsify(new Budget(0.01, 1, 2, 2, 1, 1, 0)));
  }

  private static void assertWithin(double epsilon, Banks banks, Banks.Merged merged) {
    Graph whole = banks.whole();
    Graph thinned = merged.graph();
    for (int v = 0; v < whole.owned(); v++) {
      for (int e = thinned.start()[v]; e < thinned.start()[v + 1]; e++) {
        int u = thinned.target()[e];
        assertTrue(
            Arrays.binarySearch(whole.target(), whole.start()[v], whole.start()[v + 1], u) >= 0);
      }
    }
    assertArrayEquals(Components.of(whole), Components.of(thinned));
    ExactRange range = ExactRange.of(whole, thinned);
    assertTrue(range.error() <= epsilon, range + " at epsilon " + epsilon);
    assertTrue(merged.error() <= epsilon);
  }

  /** Three banks of 1,000 accounts, a fifth of whose payments go anywhere. */
  private static Banks community(int paymentsEach) {
    Random random = new Random(1);
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 3000 * paymentsEach; i++) {
      int from = i % 3000;
      int to =
          random.nextInt(5) == 0 ? random.nextInt(3000) : from / 1000 * 1000 + random.nextInt(1000);
      edges.add(from, to, (float) Math.exp(random.nextGaussian()));
    }
    return new Banks(3000, edges, v -> v / 1000);
  }

  private static EdgeList clique(EdgeList edges, int first, int size, float weight) {
    for (int v = first; v < first + size; v++) {
      for (int u = first; u < v; u++) {
        edges.add(v, u, weight);
      }
    }
    return edges;
  }

  private static double cutBelow(int boundary, Graph graph) {
    double cut = 0;
    for (int e = 0; e < graph.start()[boundary]; e++) {
      cut += graph.target()[e] >= boundary ? graph.weight()[e] : 0;
    }
    return cut;
  }
}
