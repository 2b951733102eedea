package org.crosscut.spectral.eigen;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.crosscut.base.Refusal;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.SmallGraphs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpectralClusteringTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void cutsACycleIntoArcs(int ranks) {
    int[] label = textbook(ranks, 20, SmallGraphs.cycle(20), 5);
    assertEquals(5, IntStream.range(0, 20).filter(v -> label[v] != label[(v + 1) % 20]).count());
  }

  @Test
  void keepsEachOfARingOfCliquesWhole() {
    assertGroupsWhole(textbook(2, 120 * 6, SmallGraphs.cliques(120, 6, 1), 100), 6);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 60})
  void separatesTwoCliquesWithAVanishingBridgeOrNone(int size) {
    assertGroupsWhole(textbook(2, 2 * size, SmallGraphs.cliques(2, size, 1e-15f), 2), size);
    assertGroupsWhole(textbook(1, 2 * size, SmallGraphs.cliques(2, size, 0), 2), size);
  }

  @Test
  void usesEveryLabelWhereThereIsNoStructure() {
    textbook(1, 30, SmallGraphs.cliques(1, 30, 0), 5);
    textbook(2, 2001, SmallGraphs.star(2000), 5);
    textbook(7, 6, SmallGraphs.cliques(2, 3, 0), 3);
    textbook(2, 6, SmallGraphs.cliques(2, 3, 1), 6);
    textbook(2, 6, SmallGraphs.cliques(2, 3, 1), 1);
  }

  @Test
  void refusesVectorsThatCannotFit() {
    SpectralClustering.checkFits(100_000, 100, 1L << 30);
    Refusal refusal =
        assertThrows(Refusal.class, () -> SpectralClustering.checkFits(3_333_333, 2000, 64L << 30));
    assertTrue(String.valueOf(refusal.getMessage()).contains("multilevel"));
  }

  @Test
  void blocksFindTheSameClustersAsTheWholeCoarseMatrix() {
    int groups = 200;
    int nodes = 3 * groups;
    EdgeList edges = SmallGraphs.cliques(groups, 3, 0);
    Random random = new Random(3);
    for (int edge = 0; edge < 40 * nodes; edge++) {
      edges.add(random.nextInt(nodes), random.nextInt(nodes), 0.02f * random.nextFloat());
    }
    Graph graph = SmallGraphs.build(Team.SOLO, nodes, edges);
    double[] volume = Arrays.stream(graph.degrees()).map(degree -> degree + 1).toArray();
    int[][] whole = {IntStream.range(0, nodes).toArray()};
    int[] exact = new BlockwiseClustering(graph, graph.degrees(), volume, whole).cluster(groups);
    int[] blockwise = SpectralClustering.coarse(graph, graph.degrees(), volume, groups);
    for (int[] label : new int[][] {exact, blockwise}) {
      assertUsesEveryLabel(label, groups);
      assertGroupsWhole(label, 3);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 999, 1000})
  void coarseUsesEveryLabelDespiteIsolatedNodesAndWildVolumes(int k) {
    Graph graph = SmallGraphs.build(Team.SOLO, 1000, SmallGraphs.path(997));
    double[] volume = graph.degrees();
    Arrays.setAll(volume, node -> volume[node] + Math.pow(10, node % 21 - 10));
    assertUsesEveryLabel(SpectralClustering.coarse(graph, graph.degrees(), volume, k), k);
  }

  private static int[] textbook(int ranks, int vertices, EdgeList edges, int k) {
    int[] label =
        SmallGraphs.byVertex(
            ranks, vertices, edges, graph -> SpectralClustering.textbook(graph, k, 1));
    assertUsesEveryLabel(label, k);
    return label;
  }

  private static void assertUsesEveryLabel(int[] label, int k) {
    assertArrayEquals(
        IntStream.range(0, k).toArray(), Arrays.stream(label).distinct().sorted().toArray());
  }

  private static void assertGroupsWhole(int[] label, int groupSize) {
    for (int vertex = 0; vertex < label.length; vertex++) {
      assertEquals(label[vertex - vertex % groupSize], label[vertex], "vertex " + vertex);
    }
  }
}
