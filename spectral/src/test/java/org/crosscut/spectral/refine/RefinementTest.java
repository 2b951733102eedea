package org.crosscut.spectral.refine;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.codec.FormatException;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.Planted;
import org.crosscut.spectral.SmallGraphs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RefinementTest {
  private static final int CLIQUE = 20;

  /** Three cliques, where account 0 sits in the first and has no edges yet. */
  private static EdgeList cliquesAndAnAccount() {
    EdgeList edges = SmallGraphs.cliques(3, CLIQUE, 1);
    Arrays.setAll(edges.from(), i -> edges.from()[i] + 1);
    Arrays.setAll(edges.to(), i -> edges.to()[i] + 1);
    return edges;
  }

  private static int[] labels(Graph graph, IntUnaryOperator labelOfId) {
    return IntStream.range(0, graph.slots()).map(graph::globalId).map(labelOfId).toArray();
  }

  private static int[] byClique(Graph graph) {
    return labels(graph, id -> Math.max(0, id - 1) / CLIQUE);
  }

  @Test
  void repairsWrongLabelsAlikeOnAnyTeam() {
    Planted planted = new Planted(8, 300, 0.2, 0, 1);
    IntUnaryOperator noisy = id -> id % 7 == 0 ? id % 8 : id / 300;
    List<int[]> results =
        IntStream.of(1, 4)
            .mapToObj(ranks ->
                SmallGraphs.byVertex(
                    ranks,
                    planted.vertices(),
                    planted.edges(),
                    graph -> RawRefinement.refineWhole(graph, labels(graph, noisy), 8, 1)))
            .toList();
    assertTrue(planted.recovered(results.get(0)) > 0.995);
    assertArrayEquals(results.get(0), results.get(1));
  }

  @ParameterizedTest
  @CsvSource({"18, 0", "200, 1"})
  void followsOnePaymentOnlyIfItIsWorthThePrice(float payment, int cluster) {
    EdgeList edges = cliquesAndAnAccount();
    IntStream.rangeClosed(1, 12).forEach(member -> edges.add(0, member, 1));
    edges.add(0, CLIQUE + 5, payment);
    Graph graph = SmallGraphs.build(Team.SOLO, 3 * CLIQUE + 1, edges);
    assertEquals(cluster, RawRefinement.refineWhole(graph, byClique(graph), 3, 1)[0]);
  }

  @Test
  void neverEmptiesACluster() {
    Graph graph = SmallGraphs.build(Team.SOLO, 40, SmallGraphs.cliques(2, CLIQUE, 1));
    int[] label = labels(graph, id -> id == 5 || id == 25 ? 2 : id / CLIQUE);
    assertEquals(
        3, Arrays.stream(RawRefinement.refineWhole(graph, label, 3, 1)).distinct().count());
  }

  /** Account 0 is its bank's only one. It pays the second clique, and the first pays it more. */
  @Test
  void aBankLeavesAnAccountWhereUnseenPaymentsHoldIt() {
    int vertices = 3 * CLIQUE + 1;
    EdgeList made = new EdgeList();
    EdgeList boundary = new EdgeList();
    EdgeList whole = cliquesAndAnAccount();
    for (EdgeList list : List.of(made, boundary, whole)) {
      IntStream.range(0, 3).forEach(i -> list.add(0, CLIQUE + 2 + i, 1));
    }
    for (EdgeList list : List.of(boundary, whole)) {
      IntStream.rangeClosed(1, 12).forEach(member -> list.add(member, 0, 1));
    }
    int[] classes =
        SmallGraphs.byVertex(
            3,
            vertices,
            whole,
            graph -> {
              byte[] hold =
                  Holds.measure(graph, byClique(graph), 3, paidTo(graph.inHeap(), boundary)).hold();
              return IntStream.range(0, hold.length).map(v -> hold[v]).toArray();
            });
    assertEquals(4, Holds.ratio((byte) classes[0]));
    assertEquals(3, Arrays.stream(classes).filter(hold -> hold == Holds.PINNED).count());

    Graph merged = SmallGraphs.build(Team.SOLO, vertices, whole);
    int[] label = byClique(merged);
    ClusterTotals totals = ClusterTotals.measure(merged, label, 3);
    Graph share = SmallGraphs.build(Team.SOLO, vertices, made);
    byte[] hold = new byte[vertices];
    int[] blind = RawRefinement.refine(share, v -> v == 0, label, hold, totals, 1);
    assertEquals(1, blind[0]);
    assertTrue(Arrays.equals(label, 1, vertices, blind, 1, vertices), "a ghost moved");
    hold[0] = (byte) classes[0];
    assertArrayEquals(label, RawRefinement.refine(share, v -> v == 0, label, hold, totals, 1));
  }

  /** The edges whose payees this rank owns, between slots and a list for each payee. */
  private static Graph.MappingPass<float[]> paidTo(Graph graph, EdgeList boundary) {
    return (rows, from, to) -> {
      float[] paid = new float[rows.size()];
      for (int i = 0; i < boundary.size(); i++) {
        int row = boundary.to()[i] - graph.first() - from;
        if (row < 0 || row >= to - from) continue;
        for (int e = rows.start()[row]; e < rows.start()[row + 1]; e++) {
          if (graph.globalId(graph.target()[graph.start()[from] + e]) == boundary.from()[i]) {
            paid[e] += boundary.weight()[i];
          }
        }
      }
      return paid;
    };
  }

  @Test
  void totalsTravelRoundedAndRefuseTruncation() {
    Graph graph = SmallGraphs.build(Team.SOLO, 3 * CLIQUE, SmallGraphs.cliques(3, CLIQUE, 0.37f));
    int[] label = labels(graph, id -> id / CLIQUE);
    byte[] bytes = ClusterTotals.measure(graph, label, 2).encode();
    ClusterTotals totals = ClusterTotals.decode(bytes);
    assertEquals(2, totals.k());
    assertEquals(CLIQUE, totals.accounts(1));
    assertEquals(380.74, totals.volume(1), 0.004 * 380.74);
    assertEquals(0.74, totals.cut(1), 0.004 * 0.74);
    for (int length = 0; length < bytes.length; length++) {
      byte[] shortened = Arrays.copyOf(bytes, length);
      assertThrows(FormatException.class, () -> ClusterTotals.decode(shortened));
    }
  }
}
