package org.crosscut.spectral.rings;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Survey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Groups planted in a crowd at two banks, or in ten spare vertices of which a third bank has eight.
 */
class RingSearchTest {
  private static final int BORDER = 500;
  private static final int CROWD = 2 * BORDER;
  private static final int VERTICES = CROWD + 10;
  private static final Partition BANKS = new Partition(new int[] {0, BORDER, CROWD + 2, VERTICES});

  private final EdgeList edges = new EdgeList();
  private IntUnaryOperator label = _ -> 0;

  RingSearchTest() {
    SplittableRandom random = new SplittableRandom(1);
    for (int edge = 0; edge < 10 * CROWD; edge++) {
      edges.add(edge % CROWD, random.nextInt(CROWD), 1);
    }
  }

  @ParameterizedTest
  @ValueSource(floats = {1e3f, 1e20f})
  void threeAccountsAreEnoughButNotInOneBank(float amount) {
    path(amount, 1, 2, 600);
    path(amount, 11, 12, 13, 11);
    assertFound(List.of(List.of(1, 2, 600)));
  }

  @Test
  void oneLargePaymentIsNoRing() {
    path(1e5f, 1, 600);
    path(50, 600, 2);
    assertFound(List.of());
  }

  @Test
  void aStrayPaymentJoinsNeitherTwoRingsNorABystander() {
    path(2000, 1, 601, 2, 602, 1);
    path(1000, 11, 611, 12, 11);
    path(15, 1, 611);
    path(15, 2, 77);
    assertFound(List.of(List.of(1, 2, 601, 602), List.of(11, 12, 611)));
  }

  @Test
  void anIslandIsTakenWholeHoweverUneven() {
    path(500, CROWD, CROWD + 2, CROWD + 1);
    path(0.01f, CROWD + 1, CROWD + 3);
    assertFound(List.of(List.of(CROWD, CROWD + 1, CROWD + 2, CROWD + 3)));
  }

  @Test
  void aClusterOfManyLightPaymentsIsFoundThroughItsLabel() {
    for (int u = CROWD; u < VERTICES; u++) {
      edges.add(u, u - CROWD, 1);
      for (int v = CROWD; v < u; v++) {
        edges.add(u, v, 0.9f);
      }
    }
    label = v -> v < CROWD ? 0 : 1;
    assertFound(List.of(IntStream.range(CROWD, VERTICES).boxed().toList()));
  }

  @Test
  void aClusterOfTwoRingsGivesBoth() {
    path(2000, 1, 601, 2, 1);
    path(1000, 3, 603, 4, 3);
    label = v -> List.of(1, 2, 3, 4, 601, 603).contains(v) ? 1 : 0;
    assertFound(List.of(List.of(1, 2, 601), List.of(3, 4, 603)));
  }

  /**
   * Its heavy cycle keeps 60% here, so raw edges might show under half, and it would be dropped.
   */
  @Test
  void aClusterDoesNotGiveWayToAPartThatOnlyJustQualifies() {
    path(1000, 1, 601, 2, 602, 3, 603, 1);
    List<Integer> cycle = List.of(1, 2, 3, 601, 602, 603);
    for (int spoke = 0; spoke < 130; spoke++) {
      path(31, cycle.get(spoke % 6), 100 + spoke);
      path(35, 100 + spoke, 250 + spoke);
    }
    for (int outsider = 0; outsider < 380; outsider++) {
      path(10, cycle.get(outsider % 6), 610 + outsider);
    }
    label = v -> cycle.contains(v) || (v >= 100 && v < 230) ? 1 : 0;
    assertFound(
        List.of(
            IntStream.range(0, VERTICES).filter(v -> label.applyAsInt(v) == 1).boxed().toList()));
  }

  private void path(float weight, int... vertices) {
    for (int i = 1; i < vertices.length; i++) {
      edges.add(vertices[i - 1], vertices[i], weight);
    }
  }

  private void assertFound(List<List<Integer>> expected) {
    for (int ranks : new int[] {1, 3}) {
      List<Group> found =
          LocalTeams.run(
                  ranks,
                  team -> {
                    List<EdgeList> mine = team.rank() == 0 ? List.of(edges) : List.of();
                    Graph graph = Graph.build(team, Partition.even(VERTICES, ranks), mine);
                    int[] bySlot =
                        IntStream.range(0, graph.slots()).map(graph::globalId).map(label).toArray();

                    return new RingSearch(BANKS, 10, Group::inside)
                        .find(
                            graph,
                            Survey.ofOwned(graph),
                            bySlot,
                            2,
                            members -> new double[members.length]);
                  })
              .getFirst();
      assertEquals(
          expected, found.stream().map(g -> Arrays.stream(g.members()).boxed().toList()).toList());
    }
  }
}
