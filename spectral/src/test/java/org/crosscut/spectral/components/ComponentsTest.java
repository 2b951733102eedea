package org.crosscut.spectral.components;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.SmallGraphs;
import org.crosscut.spectral.pass.Vertices;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ComponentsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void matchesLabelPropagationOnRandomGraphs(int ranks) {
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(seed);
      int vertices = 1 + random.nextInt(400);
      EdgeList edges = new EdgeList();
      for (int edge = random.nextInt(3 * vertices); edge > 0; edge--) {
        edges.add(random.nextInt(vertices), random.nextInt(vertices), 1);
      }
      int[] expected = IntStream.range(0, vertices).toArray();
      for (int pass = 0; pass < vertices; pass++) {
        for (int edge = 0; edge < edges.size(); edge++) {
          int u = edges.from()[edge];
          int v = edges.to()[edge];
          expected[u] = Math.min(expected[u], expected[v]);
          expected[v] = expected[u];
        }
      }
      assertArrayEquals(
          expected, SmallGraphs.byVertex(ranks, vertices, edges, Components::of), "seed " + seed);
    }
  }

  /** No rank's own edges have a giant, so it must grow across ranks. */
  @Test
  void findsAGiantWhoseEdgesNearlyAllCrossRanks() {
    Random random = new Random(1);
    int vertices = 200_000;
    EdgeList edges = new EdgeList();
    DisjointSets sets = new DisjointSets(vertices);
    for (int edge = 0; edge < 2 * vertices; edge++) {
      edges.add(random.nextInt(vertices), random.nextInt(vertices), 1);
      sets.union(edges.from()[edge], edges.to()[edge]);
    }
    assertArrayEquals(
        IntStream.range(0, vertices).map(sets::find).toArray(),
        SmallGraphs.byVertex(12, vertices, edges, Components::of));
  }

  /** Runs of ids are chains, so ranks have giants, of which only some touch. */
  @ParameterizedTest
  @ValueSource(ints = {2, 7, 70})
  void everySlotOfEveryRankAgreesWithATeamOfOne(int ranks) {
    for (int seed = 0; seed < 10; seed++) {
      Random random = new Random(seed);
      int vertices = 1 + random.nextInt(2000);
      EdgeList edges = new EdgeList();
      for (int v = 1; v < vertices; v++) {
        edges.add(v, random.nextInt(20) > 0 ? v - 1 : random.nextInt(vertices), random.nextInt(30));
      }
      Graph whole = SmallGraphs.build(Team.SOLO, vertices, edges);
      int[] root = Components.of(whole);
      int[] number = bySlot(whole, Islands.split(whole, 3));
      LocalTeams.run(
          ranks,
          team -> {
            Graph graph = SmallGraphs.build(team, vertices, edges).packed();
            int[] ids = IntStream.range(0, graph.slots()).map(graph::globalId).toArray();
            assertArrayEquals(
                IntStream.of(ids).map(id -> root[id]).toArray(), Components.of(graph));
            assertArrayEquals(
                IntStream.of(ids).map(id -> number[id]).toArray(),
                bySlot(graph, Islands.split(graph, 3)));
            return true;
          });
    }
  }

  private static int[] bySlot(Graph graph, Islands islands) {
    int[] number = Vertices.map(graph.slots(), _ -> -1);
    islands.labelInPlace(graph, number, 0);
    return number;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void joinsALongShuffledChain(int ranks) {
    List<Integer> order =
        new ArrayList<>(IntStream.range(0, 6 * AcrossRanks.FEW_EDGES).boxed().toList());
    Collections.shuffle(order, new Random(1));
    EdgeList edges = new EdgeList();
    for (int at = 1; at < order.size(); at++) {
      edges.add(order.get(at - 1), order.get(at), 1);
    }
    assertArrayEquals(
        new int[order.size()], SmallGraphs.byVertex(ranks, order.size(), edges, Components::of));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void islandsAreTheSmallComponentsAndThoseBeyondTheLargestK(int ranks) {
    int[] sizes = {2, 50, 4, 50, 14};
    assertArrayEquals(new int[] {0, -1, 1, 2, 3}, islandOfEachPath(ranks, sizes, 1));
    assertArrayEquals(new int[] {0, -1, 1, -1, -1}, islandOfEachPath(ranks, sizes, 3));
    assertArrayEquals(new int[] {0, -1, -1, -1, -1}, islandOfEachPath(ranks, sizes, 5));
    assertArrayEquals(new int[] {-1, -1, -1, -1, -1}, islandOfEachPath(ranks, sizes, 6));
  }

  private static int[] islandOfEachPath(int ranks, int[] sizes, int k) {
    Partition paths = Partition.ofSizes(sizes);
    EdgeList edges = new EdgeList();
    IntStream.range(1, paths.total())
        .filter(v -> paths.owner(v - 1) == paths.owner(v))
        .forEach(v -> edges.add(v - 1, v, 1));
    int[] number =
        SmallGraphs.byVertex(
            ranks,
            paths.total(),
            edges,
            graph -> {
              Islands islands = Islands.split(graph, k);
              assertEquals(sizes.length, islands.count() + islands.clusteredComponents());
              int[] bySlot = bySlot(graph, islands);
              int[] own = Arrays.copyOf(bySlot, graph.owned());
              long clustered = Arrays.stream(own).filter(n -> n < 0).count();
              assertEquals(Collectives.sum(graph.team(), clustered), islands.clusteredVertices());
              return bySlot;
            });
    IntStream.range(0, paths.total())
        .forEach(v -> assertEquals(number[paths.first(paths.owner(v))], number[v]));
    return IntStream.range(0, sizes.length).map(path -> number[paths.first(path)]).toArray();
  }
}
