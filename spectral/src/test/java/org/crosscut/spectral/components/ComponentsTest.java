package org.crosscut.spectral.components;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.SmallGraphs;
import org.crosscut.spectral.Solved;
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
      int[] number = Islands.split(whole, Solved.ones(whole), 3).number();
      LocalTeams.run(
          ranks,
          team -> {
            Graph graph = SmallGraphs.build(team, vertices, edges);
            int[] ids = IntStream.range(0, graph.slots()).map(graph::globalId).toArray();
            assertArrayEquals(
                IntStream.of(ids).map(id -> root[id]).toArray(), Components.of(graph));
            assertArrayEquals(
                IntStream.of(ids).map(id -> number[id]).toArray(),
                Islands.split(graph, Solved.ones(graph), 3).number());
            return true;
          });
    }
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
    // Five pairs that stand for 2, 50, 4, 50 and 14 accounts: n = 120.
    int[] accounts = {1, 1, 25, 25, 2, 2, 25, 25, 7, 7};
    assertArrayEquals(new int[] {0, -1, 1, 2, 3}, islandOfEachPair(ranks, accounts, 1));
    assertArrayEquals(new int[] {0, -1, 1, -1, -1}, islandOfEachPair(ranks, accounts, 3));
    assertArrayEquals(new int[] {0, -1, -1, -1, -1}, islandOfEachPair(ranks, accounts, 5));
    assertArrayEquals(new int[] {-1, -1, -1, -1, -1}, islandOfEachPair(ranks, accounts, 6));
  }

  private static int[] islandOfEachPair(int ranks, int[] accounts, int k) {
    int[] number =
        SmallGraphs.byVertex(
            ranks,
            10,
            SmallGraphs.cliques(5, 2, 0),
            graph -> {
              int[] own =
                  Arrays.copyOfRange(accounts, graph.first(), graph.first() + graph.owned());
              Islands islands = Islands.split(graph, own, k);
              assertEquals(5, islands.count() + islands.clusteredComponents());
              assertEquals(2L * islands.clusteredComponents(), islands.clusteredVertices());
              return islands.number();
            });
    IntStream.range(0, 5).forEach(pair -> assertEquals(number[2 * pair], number[2 * pair + 1]));
    return IntStream.range(0, 5).map(pair -> number[2 * pair]).toArray();
  }
}
