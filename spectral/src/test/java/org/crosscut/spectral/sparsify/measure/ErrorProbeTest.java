package org.crosscut.spectral.sparsify.measure;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Random;
import java.util.function.IntBinaryOperator;
import org.crosscut.base.Hashing;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.ExactRange;
import org.crosscut.spectral.sparsify.HardCase;
import org.junit.jupiter.api.Test;

class ErrorProbeTest {
  @Test
  void itFindsBothEndsOfTheTrueRangeFromInside() {
    Graph graph = HardCase.COMMUNITIES.build(1).whole();
    float[] noisy =
        reweighted(
            graph, (low, high) -> 50 + (int) (100 * Hashing.unit(Hashing.mix(1, low, high))));
    Comparison comparison = compare(graph, noisy);
    ErrorProbe probe =
        new ErrorProbe(comparison, Suspects.start(comparison, Stars.errors(comparison, 0.44), 1));
    probe.run(80);
    ExactRange range = ExactRange.of(graph, graph.withWeights(noisy));
    assertEquals(1 - range.low(), probe.error(0), 0.01);
    assertEquals(range.high() - 1, probe.error(1), 0.01);
    assertTrue(Math.max(probe.error(0), probe.error(1)) <= range.error() + 1e-4);
  }

  @Test
  void oneBadVertexAmongManyIsFoundAndBlamed() {
    int vertices = 50_000;
    int bad = 12_345;
    Random random = new Random(1);
    EdgeList edges = new EdgeList();
    for (int i = 0; i < 5 * vertices; i++) {
      edges.add(i % vertices, random.nextInt(vertices), 1);
    }
    Graph graph = Graph.build(Team.SOLO, Partition.even(vertices, 1), List.of(edges));
    float[] noisy =
        reweighted(
            graph,
            (low, high) ->
                low == bad || high == bad ? 50 : Hashing.mix(1, low, high) > 0 ? 80 : 120);
    Measurement measurement = MeasurementTest.measure(compare(graph, noisy));
    assertFalse(measurement.passed());
    float[] raises = measurement.raises(0);
    assertTrue(raises[bad] > 1);
    int raised = 0;
    for (float raise : raises) {
      raised += raise > 1 ? 1 : 0;
    }
    assertTrue(raised < vertices / 100, raised + " vertices were blamed");
  }

  private static Comparison compare(Graph graph, float[] kept) {
    return Comparison.of(graph, kept, new float[graph.owned()]);
  }

  /** Each weight times a percentage that depends on the edge's ends. */
  private static float[] reweighted(Graph graph, IntBinaryOperator percent) {
    float[] weight = graph.weight().clone();
    for (int v = 0; v < graph.owned(); v++) {
      for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
        int u = graph.target()[e];
        weight[e] *= percent.applyAsInt(Math.min(u, v), Math.max(u, v)) / 100f;
      }
    }
    return weight;
  }
}
