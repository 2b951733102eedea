package org.crosscut.spectral;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosscut.base.Method;
import org.crosscut.base.Refusal;
import org.crosscut.graph.EdgeList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The small cases that break spectral libraries, by both methods and on several ranks. */
class SolverTest {
  private static int[] solve(Method method, int vertices, EdgeList edges, int k) {
    return Solved.labels(3, vertices, edges, k, method, 1);
  }

  private static int[] sizes(int[] label, int k) {
    int[] sizes = new int[k];
    Arrays.stream(label).filter(id -> id < k).forEach(id -> sizes[id]++);
    assertTrue(Arrays.stream(sizes).allMatch(size -> size > 0), "a cluster is empty");
    return sizes;
  }

  private static long edgesCut(EdgeList edges, int[] label) {
    return IntStream.range(0, edges.size())
        .filter(i -> label[edges.from()[i]] != label[edges.to()[i]])
        .count();
  }

  @ParameterizedTest
  @EnumSource
  void cutsACycleIntoEvenArcs(Method method) {
    int[] label = solve(method, 20, SmallGraphs.cycle(20), 5);
    assertEquals(5, edgesCut(SmallGraphs.cycle(20), label));
    assertTrue(Arrays.stream(sizes(label, 5)).allMatch(size -> size >= 3 && size <= 5));
  }

  @ParameterizedTest
  @EnumSource
  void cutsARingOfCliquesOnlyAtItsBridges(Method method) {
    EdgeList edges = SmallGraphs.cliques(120, 6, 1);
    int[] label = solve(method, 720, edges, 100);
    sizes(label, 100);
    assertEquals(100, edgesCut(edges, label));
  }

  @ParameterizedTest
  @EnumSource
  void splitsACompleteGraph(Method method) {
    int[] label = solve(method, 200, SmallGraphs.cliques(1, 200, 0), 5);
    assertEquals(200, Arrays.stream(sizes(label, 5)).sum());
  }

  @ParameterizedTest
  @EnumSource
  void keepsTwoTrianglesApart(Method method) {
    EdgeList edges = SmallGraphs.cliques(2, 3, 0);
    int[] two = solve(method, 6, edges, 2);
    assertArrayEquals(new int[] {3, 3}, sizes(two, 2));
    assertEquals(0, edgesCut(edges, two));
    int[] three = solve(method, 6, edges, 3);
    assertArrayEquals(new int[] {1, 2, 3}, Arrays.stream(sizes(three, 3)).sorted().toArray());
    assertEquals(2, edgesCut(edges, three));
  }

  @ParameterizedTest
  @EnumSource
  void oneClusterIsTheLargestComponent(Method method) {
    EdgeList edges = SmallGraphs.path(5);
    edges.add(5, 6, 1);
    assertArrayEquals(new int[] {0, 0, 0, 0, 0, 1, 1}, solve(method, 7, edges, 1));
  }

  @ParameterizedTest
  @EnumSource
  void cutsAHairlineBridge(Method method) {
    EdgeList edges = SmallGraphs.cliques(2, 100, 0);
    edges.add(0, 100, 1e-15f);
    int[] label = solve(method, 200, edges, 2);
    assertEquals(1, edgesCut(edges, label));
    assertNotEquals(label[0], label[100]);
  }

  @ParameterizedTest
  @EnumSource
  void splitsAStarThatPeelingWouldReduceToOneVertex(Method method) {
    int[] label = solve(method, 100_001, SmallGraphs.star(100_000), 5);
    assertEquals(100_001, Arrays.stream(sizes(label, 5)).sum());
  }

  @ParameterizedTest
  @EnumSource
  void refusesWhatCannotBeClustered(Method method) {
    assertRefused("nothing to cluster", () -> solve(method, 0, new EdgeList(), 2));
    assertRefused("the graph's 4 vertices", () -> solve(method, 4, SmallGraphs.path(4), 5));
    assertRefused("100 islands", () -> solve(method, 300, SmallGraphs.cliques(100, 3, 0), 2));
  }

  private static void assertRefused(String reason, Runnable solving) {
    String message = assertThrows(Refusal.class, solving::run).toString();
    assertTrue(message.contains(reason), message);
  }

  @Test
  void onlyTheTextbookMethodNeedsRoomForAllVectors() {
    Solver.checkFeasible(400_000_000, 2000, Method.MULTILEVEL, 1L << 32);
    assertRefused(
        "multilevel", () -> Solver.checkFeasible(3_333_333, 2000, Method.TEXTBOOK, 1L << 34));
  }

  /** Forests with a few more edges, in pieces, over twenty orders of magnitude, with any k. */
  @Test
  void anyGraphGetsExactlyKClustersAndWholeIslands() {
    for (int seed = 0; seed < Integer.getInteger("fuzz", 150); seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int vertices = 2 + (int) Math.pow(2000, random.nextDouble());
      int k = (int) Math.pow(Math.min(vertices, 60) + 1, random.nextDouble());
      EdgeList edges = ragged(vertices, random);
      int[] label;
      try {
        label = Solved.labels(1 + seed % 4, vertices, edges, k, Method.MULTILEVEL, seed);
      } catch (Refusal refusal) {
        assertTrue(refusal.toString().contains("islands"), "seed " + seed + ": " + refusal);
        continue;
      }
      assertEquals(k, Arrays.stream(label).filter(id -> id < k).distinct().count(), "seed " + seed);
      assertTrue(Arrays.stream(label).allMatch(id -> id >= 0), "seed " + seed);
      for (int i = 0; i < edges.size(); i++) {
        int a = label[edges.from()[i]];
        int b = label[edges.to()[i]];
        assertTrue(a == b || Math.max(a, b) < k, "seed " + seed + " splits an island");
      }
    }
  }

  private static EdgeList ragged(int vertices, SplittableRandom random) {
    int reach = 1 + (int) Math.pow(vertices, random.nextDouble()) / 2;
    double orders = random.nextInt(3) * 10;
    double skew = random.nextBoolean() ? 1 : 0.02;
    double moreEdges = Math.pow(random.nextDouble(), 3) * 0.9;
    double breaks = random.nextInt(3) * 0.02;
    EdgeList edges = new EdgeList();
    for (int v = 1, first = 0; v < vertices; v++) {
      if (v > first + 1 && v + 1 < vertices && random.nextDouble() < breaks) {
        first = v++;
      }
      do {
        int back = (int) (Math.pow(random.nextDouble(), skew) * Math.min(reach, v - first));
        edges.add(v, v - 1 - back, (float) Math.pow(10, orders * (random.nextDouble() - 0.5)));
      } while (random.nextDouble() < moreEdges);
    }
    return edges;
  }
}
