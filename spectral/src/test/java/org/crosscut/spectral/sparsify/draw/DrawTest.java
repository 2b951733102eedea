package org.crosscut.spectral.sparsify.draw;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Graphs;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.spectral.sparsify.Banks;
import org.crosscut.spectral.sparsify.Budget;
import org.crosscut.spectral.sparsify.Previews;
import org.crosscut.spectral.sparsify.boundary.Peers;
import org.crosscut.spectral.sparsify.rows.Degrees;
import org.crosscut.spectral.sparsify.slow.Forework;
import org.crosscut.spectral.sparsify.slow.SlowResistances;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Repairs only add to a sample, and leave it unbiased. */
class DrawTest {
  private static final int ACCOUNTS = 20_000;
  private static final Budget BUDGET = Budget.of(0.5, 1);

  private final Pairs share =
      Graphs.pairsOf(Team.SOLO, ACCOUNTS, ACCOUNTS, 6_000, List.of(payments()));

  @AfterEach
  void closeShare() {
    share.close();
  }

  @Test
  void aLocalRepairChangesFewEdges() {
    try (Draw draw = new Draw(share, ends(), 1)) {
      draw.begin(Previews.IGNORED);
      Long2DoubleMap before = repair(draw, v -> v < 3 ? 1.6 : 1);
      Long2DoubleMap after = fitted(draw);
      assertTrue(after.keySet().containsAll(before.keySet()));
      long changed = after.keySet().longStream().filter(e -> after.get(e) != before.get(e)).count();
      assertTrue(changed > 0 && changed < share.count() / 200, changed + " pairs changed");
    }
  }

  @Test
  void aRepairEverywhereLeavesLightEdgesUnbiased() {
    Long2DoubleMap light = weights(List.of(share));
    light.values().removeIf((double weight) -> weight >= 20);
    Ends ends = ends();
    // One draw's sum is off by about 1.7%.
    int draws = 16;
    double sampled = 0;
    for (int seed = 0; seed < draws; seed++) {
      try (Draw draw = new Draw(share, ends, seed)) {
        draw.begin(Previews.IGNORED);
        repair(draw, _ -> 2);
        Long2DoubleMap drawn = weights(draw.files());
        sampled +=
            light.keySet().longStream().mapToDouble(e -> Drawn.weight((float) drawn.get(e))).sum();
      }
    }
    // Topping up only adds, so the sum leans a little upward.
    assertEquals(1.015, sampled / draws / light.values().doubleStream().sum(), 0.015);
  }

  /** The hub may see a sample before and after its repair. */
  @Test
  void anEdgeMovesByMuchOrNotAtAll() {
    for (float weight = 0.5f; weight < 1000; weight *= 1.1f) {
      float[] mobility = new float[1];
      Drawn.mobilities(
          1, new int[] {Float.floatToRawIntBits(Drawn.of(weight, 1))}, new int[1], mobility);
      assertTrue(mobility[0] > 0.12 * weight || (weight > 8 && mobility[0] == 0), "at " + weight);
    }
  }

  private Ends ends() {
    Forework begun = new Forework(share, 1);
    Degrees degrees = begun.finishDegrees();
    char[] local = LocalResistances.of(share, degrees);
    SlowResistances slow = SlowResistances.estimate(share, begun, local);
    Peers nobody = new Banks(ACCOUNTS, payments(), _ -> 0).nobody();
    return Ends.of(share, slow, local, nobody, BUDGET, degrees.parts());
  }

  /** Returns the weights before it. */
  private static Long2DoubleMap repair(Draw draw, IntToDoubleFunction factor) {
    try (Pairs kept = draw.fit()) {
      draw.repair(kept, factor);
      return weights(List.of(kept));
    }
  }

  private static Long2DoubleMap fitted(Draw draw) {
    try (Pairs kept = draw.fit()) {
      return weights(List.of(kept));
    }
  }

  /** No pair may be in two files. */
  private static Long2DoubleMap weights(List<Pairs> files) {
    Long2DoubleMap weights = new Long2DoubleOpenHashMap(15 * ACCOUNTS);
    for (EdgeList edges : files.stream().flatMap(file -> Graphs.edgesOf(file).stream()).toList()) {
      for (int i = 0; i < edges.size(); i++) {
        long pair = (long) edges.from()[i] * ACCOUNTS + edges.to()[i];
        assertEquals(0, weights.put(pair, edges.weight()[i]));
      }
    }
    return weights;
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
