package org.crosscut.hub.round;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.refine.ClusterTotals;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FinalCutsTest {
  private static final int K = 5;
  private static final int SIZE = 200;

  /** With no stray edge the moves leave cuts of exactly zero, which a promise needs as such. */
  @ParameterizedTest
  @CsvSource({"1, 0", "3, 0", "1, 300", "3, 300"})
  void theCutsAfterMovesAreThoseOfAWholePass(int ranks, int strays) {
    SplittableRandom random = new SplittableRandom(1);
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 8000; i++) {
      int v = random.nextInt(K * SIZE);
      int town = i < strays ? random.nextInt(K) : v / SIZE;
      edges.add(v, town * SIZE + random.nextInt(SIZE), (float) Math.exp(random.nextDouble(30)));
    }
    LocalTeams.run(
        ranks,
        team -> {
          List<EdgeList> own = team.rank() == 0 ? List.of(edges) : List.of();
          Graph graph = Graph.build(team, Partition.even(K * SIZE, ranks), own);
          int[] before = labels(graph, id -> id % 7 == 0 ? id % K : id / SIZE);
          int[] after = labels(graph, id -> id / SIZE);
          double[] cuts =
              FinalCuts.after(graph, ClusterTotals.measure(graph, before, K), before, after);
          ClusterTotals whole = ClusterTotals.measure(graph, after, K);
          for (int c = 0; c < K; c++) {
            assertEquals(whole.cut(c), cuts[c], 1e-9 * whole.cut(c));
          }
          return true;
        });
  }

  private static int[] labels(Graph graph, IntUnaryOperator ofId) {
    return IntStream.range(0, graph.slots()).map(graph::globalId).map(ofId).toArray();
  }
}
