package org.crosscut.spectral.sparsify;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.draw.Draw;
import org.crosscut.spectral.sparsify.draw.EdgeRates;
import org.crosscut.spectral.sparsify.draw.KeptWeights;
import org.junit.jupiter.api.Test;

/** Early pairs and repairs only add to a sample, and leave it unbiased. */
class GrowingSampleTest {
  private static final int ACCOUNTS = 20_000;
  private static final Budget BUDGET = Budget.of(0.5, 1);

  @Test
  void mostOfASampleIsKnownEarlyAndItIsNoLargerForThat() {
    Banks banks = new Banks(ACCOUNTS, payments(), _ -> 0);
    Banks.Merged once = banks.sparsify(0.5, 1, 3);
    Banks.Merged twice = banks.withEarlyPairs().sparsify(0.5, 1, 3);
    assertEquals(0, once.repairs() + twice.repairs());
    assertTrue(has(twice.graph(), twice.early()));
    assertTrue(twice.early().entries() > 0.8 * twice.graph().entries());
    assertEquals(once.graph().entries(), twice.graph().entries(), once.graph().entries() * 0.01);
    assertEquals(once.error(), twice.error(), 0.05);
  }

  @Test
  void allOtherPairsAreKnownBeforeTheFit() {
    EdgeList edges = payments();
    byte[] bank = new byte[2 * ACCOUNTS];
    Arrays.fill(bank, 0, ACCOUNTS, Sparsifier.OWN);
    for (int i = 0; i < edges.size(); i += 5) {
      edges.to()[i] += ACCOUNTS;
    }
    byte[] classes = new byte[bank.length];
    Arrays.fill(classes, (byte) Math.getExponent(0x1p127f / 2000));
    Graph graph = Graph.build(Team.SOLO, Partition.even(bank.length, 1), List.of(edges));
    List<EdgeList> early = new ArrayList<>();
    Sampling sampling = Prepared.of(graph, bank, 1, BUDGET, 1, early::addAll).begin();
    int first = graphOf(graph, early).entries();
    Graph kept = graphOf(graph, sampling.finish(classes, early::addAll, _ -> {}).kept());
    assertTrue(has(kept, graphOf(graph, early)));
    int both = graphOf(graph, early).entries();
    String sizes = List.of(first, both, kept.entries()).toString();
    assertTrue(first < 0.92 * kept.entries() && both == kept.entries(), sizes);
  }

  @Test
  void earlyPairsOutliveRepairs() {
    Graph graph = HardCase.EQUAL_AMOUNTS.build(1).whole();
    List<EdgeList> early = new ArrayList<>();
    Sample sample =
        Prepared.of(graph, allOwn(graph), 1, new Budget(0.44, 1, 2, 2, 1, 1), 1, early::addAll)
            .begin()
            .finish(new byte[graph.owned()], _ -> {}, _ -> {});
    assertTrue(sample.repairs() > 0);
    assertTrue(has(graphOf(graph, sample.kept()), graphOf(graph, early)));
    assertTrue(ExactRange.of(graph, graphOf(graph, sample.kept())).error() <= 0.47);
  }

  @Test
  void aLocalRepairChangesFewEdges() {
    Graph graph = Graph.build(Team.SOLO, Partition.even(ACCOUNTS, 1), List.of(payments()));
    float[] factor = new float[ACCOUNTS];
    Arrays.fill(factor, 1);
    Arrays.fill(factor, 0, 3, 1.6f);
    List<float[]> weights = beforeAndAfter(graph, factor);
    int changed = 0;
    for (int e = 0; e < graph.entries(); e++) {
      assertTrue(weights.getFirst()[e] == 0 || weights.getLast()[e] > 0);
      changed += weights.getFirst()[e] == weights.getLast()[e] ? 0 : 1;
    }
    assertTrue(changed > 0 && changed < graph.entries() / 200, changed + " entries changed");
  }

  @Test
  void aRepairEverywhereLeavesLightEdgesUnbiased() {
    Graph graph = Graph.build(Team.SOLO, Partition.even(ACCOUNTS, 1), List.of(payments()));
    float[] factor = new float[ACCOUNTS];
    Arrays.fill(factor, 2);
    List<float[]> weights = beforeAndAfter(graph, factor);
    double exact = 0;
    double sampled = 0;
    for (int e = 0; e < graph.entries(); e++) {
      if (graph.weight()[e] < 20) {
        exact += graph.weight()[e];
        sampled += weights.get(1)[e] == 0 ? 0 : Math.max(weights.get(1)[e], graph.weight()[e]);
      }
    }
    // Topping up only adds, so the sum leans a little upward.
    assertEquals(1.015, sampled / exact, 0.015);
  }

  /** By entry: the fitted weights, the quanta after a repair, and the weights fitted again. */
  private static List<float[]> beforeAndAfter(Graph graph, float[] factor) {
    Prepared prepared = Prepared.of(graph, allOwn(graph), 1, BUDGET, 1, null);
    EdgeRates rates = EdgeRates.of(graph, prepared.resistances(), prepared.localRates(), BUDGET);
    KeptWeights kept = new KeptWeights(graph, prepared.resistances(), rates, BUDGET);
    Draw draw = new Draw(graph, prepared.resistances(), rates, kept, 1);
    draw.begin(false);
    draw.finish(BUDGET.limit(), _ -> {});
    kept.fitAndRoundInPlace();
    float[] before = kept.byEntry().clone();
    draw.repair(factor, BUDGET.limit(), 0);
    float[] quanta = kept.byEntry().clone();
    kept.fitAndRoundInPlace();
    return List.of(before, quanta, kept.byEntry());
  }

  /** Whether a graph on one rank has every pair of another. */
  static boolean has(Graph graph, Graph pairs) {
    for (int v = 0; v < pairs.owned(); v++) {
      for (int e = pairs.start()[v]; e < pairs.start()[v + 1]; e++) {
        int u = pairs.target()[e];
        if (Arrays.binarySearch(graph.target(), graph.start()[v], graph.start()[v + 1], u) < 0) {
          return false;
        }
      }
    }
    return true;
  }

  private static Graph graphOf(Graph share, List<EdgeList> edges) {
    return Graph.build(Team.SOLO, share.partition(), edges);
  }

  private static byte[] allOwn(Graph graph) {
    byte[] banks = new byte[graph.slots()];
    Arrays.fill(banks, Sparsifier.OWN);
    return banks;
  }

  private static EdgeList payments() {
    SplittableRandom random = new SplittableRandom(1);
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 15 * ACCOUNTS; i++) {
      float amount = (float) (50 * Math.exp(1.5 * random.nextGaussian()));
      edges.add(account(random), account(random), amount);
    }
    return edges;
  }

  /** The last are the busiest. */
  private static int account(SplittableRandom random) {
    return ACCOUNTS - 1 - (int) (ACCOUNTS * Math.pow(random.nextDouble(), 2));
  }
}
