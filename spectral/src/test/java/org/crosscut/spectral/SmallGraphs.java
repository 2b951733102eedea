package org.crosscut.spectral;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;

/** Graphs whose spectra or clusters are known, and ways to run on them with several ranks. */
public final class SmallGraphs {
  private SmallGraphs() {}

  public static EdgeList path(int vertices) {
    EdgeList edges = new EdgeList();
    for (int vertex = 1; vertex < vertices; vertex++) {
      edges.add(vertex - 1, vertex, 1);
    }
    return edges;
  }

  public static EdgeList cycle(int vertices) {
    EdgeList edges = path(vertices);
    edges.add(vertices - 1, 0, 1);
    return edges;
  }

  public static EdgeList star(int leaves) {
    EdgeList edges = new EdgeList();
    for (int leaf = 1; leaf <= leaves; leaf++) {
      edges.add(0, leaf, 1);
    }
    return edges;
  }

  /**
   * Cliques of consecutive vertices, each joined to the next in a ring by one edge, if positive.
   */
  public static EdgeList cliques(int count, int size, float bridge) {
    EdgeList edges = new EdgeList();
    for (int first = 0; first < count * size; first += size) {
      for (int u = first; u < first + size; u++) {
        for (int v = first; v < u; v++) {
          edges.add(u, v, 1);
        }
      }
      if (bridge > 0) {
        edges.add(first + size - 1, (first + size) % (count * size), bridge);
      }
    }
    return edges;
  }

  public static Graph build(Team team, int vertices, EdgeList edges) {
    Partition partition = Partition.even(vertices, team.size());
    return Graph.build(team, partition, team.rank() == 0 ? List.of(edges) : List.of());
  }

  /** Runs a collective that returns a value for each slot, and joins the owners' values. */
  public static int[] byVertex(
      int ranks, int vertices, EdgeList edges, Function<Graph, int[]> collective) {
    List<int[]> parts =
        LocalTeams.run(
            ranks,
            team -> {
              Graph graph = build(team, vertices, edges);
              return Arrays.copyOf(collective.apply(graph), graph.owned());
            });
    return parts.stream().flatMapToInt(Arrays::stream).toArray();
  }
}
