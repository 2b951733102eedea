package org.crosscut.spectral.sparsify.hierarchy;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.rows.Locality;
import org.junit.jupiter.api.Test;

class HierarchyTest {
  private static final int VERTICES = 1 << 14;
  private static final EdgeList EDGES = ruler();

  /** Sets only double in each round, so their numbers do not fit in one path. */
  @Test
  void everyCutIsItsSumEdgeByEdge() {
    Graph graph = graph(Team.SOLO);
    Hierarchy hierarchy = weighed(graph);
    assertTrue(hierarchy.rounds().size() > 12);
    for (int round = 0; round < hierarchy.rounds().size(); round++) {
      int[] set = setsIn(hierarchy, round);
      double[] cut = new double[hierarchy.rounds().get(round).count()];
      for (int i = 0; i < EDGES.size(); i++) {
        if (set[EDGES.from()[i]] != set[EDGES.to()[i]]) {
          cut[set[EDGES.from()[i]]] += EDGES.weight()[i];
          cut[set[EDGES.to()[i]]] += EDGES.weight()[i];
        }
      }
      for (int s = 0; s < cut.length; s++) {
        assertEquals(cut[s], hierarchy.rounds().get(round).cut(s), 0.002 * cut[s]);
      }
    }
  }

  @Test
  void everyRankSeesTheSetsThatATeamOfOneDoes() {
    Hierarchy alone = weighed(graph(Team.SOLO));
    LocalTeams.run(
        5,
        team -> {
          Graph graph = graph(team);
          Hierarchy shared = weighed(graph);
          for (int round = 0; round < alone.rounds().size(); round++) {
            long[] expected = entriesBySlot(alone, round);
            long[] here = new long[graph.slots()];
            Arrays.setAll(here, slot -> expected[graph.globalId(slot)]);
            assertArrayEquals(here, entriesBySlot(shared, round));
          }
          return shared;
        });
  }

  private static long[] entriesBySlot(Hierarchy hierarchy, int round) {
    return Arrays.stream(setsIn(hierarchy, round))
        .mapToLong(hierarchy.rounds().get(round)::entries)
        .toArray();
  }

  private static int[] setsIn(Hierarchy hierarchy, int round) {
    int[] set = hierarchy.firstSet().clone();
    for (int[] parent : hierarchy.parents().subList(0, round)) {
      Arrays.setAll(set, slot -> parent[set[slot]]);
    }
    return set;
  }

  private static Hierarchy weighed(Graph graph) {
    Hierarchy hierarchy = new Boruvka(graph, new char[graph.entries()]).run();
    hierarchy.weigh(graph, new Locality(graph));
    return hierarchy;
  }

  private static Graph graph(Team team) {
    Partition partition = Partition.even(VERTICES, team.size());
    return Graph.build(team, partition, team.rank() == 0 ? List.of(EDGES) : List.of());
  }

  /** A path whose links weaken like the marks of a ruler grow, under far lighter shortcuts. */
  private static EdgeList ruler() {
    Random random = new Random(1);
    EdgeList edges = new EdgeList();
    for (int v = 1; v < VERTICES; v++) {
      edges.add(v - 1, v, Math.scalb(1f, -4 * Integer.numberOfTrailingZeros(v)));
      edges.add(v, random.nextInt(v), 1e-20f * random.nextFloat(1, 2));
    }
    return edges;
  }
}
