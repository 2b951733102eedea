package org.crosscut.spectral.refine;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Survey;
import org.junit.jupiter.api.Test;

class ClusterTotalsTest {
  private static final int VERTICES = 2_400_000;
  private static final int K = 24;
  private static final int SIZE = VERTICES / K;

  /** A sample would mostly miss a merchant or a huge payment, and else count it several times. */
  @Test
  void anEstimateIsNotMisledByHeavyRows() {
    SplittableRandom random = new SplittableRandom(1);
    EdgeList edges = new EdgeList();
    for (int v = 0; v < VERTICES; v++) {
      edges.add(v, v / SIZE * SIZE + random.nextInt(SIZE), (float) Math.exp(random.nextGaussian()));
      if (v % 4 == 0) edges.add(v, random.nextInt(VERTICES), 1);
      if (v % 3 == 0) edges.add(v, random.nextInt(4) * SIZE + 777, 1);
    }
    for (int c = 4; c < 12; c++) edges.add(c * SIZE + 555, (c + c % 2) * SIZE + 99_000, 1e6f);
    LocalTeams.run(
        2,
        team -> {
          Graph graph =
              Graph.build(
                  team, Partition.even(VERTICES, 2), team.rank() == 0 ? List.of(edges) : List.of());
          int[] label =
              IntStream.range(0, graph.slots()).map(v -> graph.globalId(v) / SIZE).toArray();
          ClusterTotals exact = ClusterTotals.measure(graph, label, K);
          ClusterTotals found = ClusterTotals.estimate(graph, Survey.ofOwned(graph), label, K);
          for (int c = 0; c < K; c++) {
            assertEquals(exact.accounts(c), found.accounts(c));
            assertEquals(1, found.volume(c) / exact.volume(c), 0.003);
            assertEquals(1, found.cut(c) / exact.cut(c), 0.04);
          }
          return true;
        });
  }
}
