package org.crosscut.spectral.multilevel;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.Groundwork;
import org.crosscut.spectral.Planted;
import org.crosscut.spectral.SmallGraphs;
import org.crosscut.spectral.Solver;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunsTest {
  /** The first town has a chain of its own, and a slight lead at the end of another. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aCloseChoiceAtAChainsEndGoesToTheSmallerCluster(int ranks) {
    Planted towns = new Planted(3, 300, 0.3, 0, ranks);
    int end = towns.addAccounts(1, 0)[0];
    for (int payment = 0; payment < 13; payment++) {
      towns.chain(50, end, payment % 2 * 300 + payment);
    }
    var _ = chain(towns, 100, 101);
    int[] followers = chain(towns, end, 700);
    int[] label = ofSample(towns, 3, ranks);
    assertTrue(towns.recovered(label) > 0.95);
    assertEquals(label[400], label[followers[100]]);
  }

  @Test
  void aFirstRunThatIsNotInDoubtStands() {
    Planted towns = new Planted(12, 300, 0.1, 1, 1);
    assertArrayEquals(
        SmallGraphs.byVertex(
            2,
            towns.vertices(),
            towns.edges(),
            graph -> Solver.solve(graph.packed(), 12, Method.MULTILEVEL, 1, Progress.NONE).label()),
        ofSample(towns, 12, 2));
  }

  private static int[] chain(Planted towns, int from, int to) {
    int[] links = towns.addAccounts(500, 0);
    towns.chain(50, from, links[0]);
    towns.chain(50, links);
    towns.chain(50, links[links.length - 1], to);
    return links;
  }

  private static int[] ofSample(Planted towns, int k, int ranks) {
    return SmallGraphs.byVertex(
        ranks,
        towns.vertices(),
        towns.edges(),
        inArrays -> {
          Graph graph = inArrays.packed();
          return Solver.solveSample(Groundwork.of(graph, k), Method.MULTILEVEL, 1, Progress.NONE)
              .label();
        });
  }
}
