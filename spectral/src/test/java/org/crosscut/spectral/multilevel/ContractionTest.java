package org.crosscut.spectral.multilevel;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.SplittableRandom;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.SmallGraphs;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Sample;
import org.crosscut.spectral.pass.Vertices;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ContractionTest {
  private static final int VERTICES = 1_500_000;
  private static final int NODES = 40;
  private static final int SMALL = 30;

  /** The first node is as small as a ring. */
  private static int nodeOf(int id) {
    return id < SMALL ? 0 : 1 + (int) ((long) id * (NODES - 1) / VERTICES);
  }

  /** Each vertex pays the next, and a share of them pay anybody too. */
  @ParameterizedTest
  @CsvSource({"1, 1", "3, 1", "2, 0.0001"})
  void aSampleGivesEachNodeItsVolumeAndCut(int ranks, double straying) {
    SplittableRandom random = new SplittableRandom(1);
    EdgeList edges = new EdgeList();
    for (int v = 1; v < VERTICES; v++) {
      edges.add(v - 1, v, 1 + random.nextInt(4));
      if (random.nextDouble() < straying) {
        edges.add(v, (v + random.nextInt(2, VERTICES - 1)) % VERTICES, 1);
      }
    }
    double[] volume = new double[NODES];
    double[] cut = new double[NODES];
    for (int i = 0; i < edges.size(); i++) {
      int[] ends = {nodeOf(edges.from()[i]), nodeOf(edges.to()[i])};
      for (int node : ends) {
        volume[node] += edges.weight()[i];
        cut[node] += ends[0] == ends[1] ? 0 : edges.weight()[i];
      }
    }
    Aggregates nodes =
        LocalTeams.run(
                ranks,
                team -> {
                  Graph graph = SmallGraphs.build(team, VERTICES, edges);
                  int[] label = Vertices.spread(graph, v -> nodeOf(graph.first() + v));
                  int read = Marks.count(Sample.of(graph, label, NODES).rows());
                  assertTrue(straying < 1 ? read == graph.owned() : 2 * read < graph.owned());
                  return Aggregates.of(graph, label, NODES);
                })
            .getFirst();
    assertEquals(SMALL, nodes.accounts()[0]);
    assertEquals(VERTICES, nodes.allAccounts(), 1e-3);
    for (int node = 0; node < NODES; node++) {
      double error = node == 0 ? 1e-6 : 0.04;
      assertEquals(volume[node], nodes.volume()[node], error * volume[node]);
      assertEquals(cut[node], nodes.cuts()[node], error * cut[node]);
    }
  }
}
