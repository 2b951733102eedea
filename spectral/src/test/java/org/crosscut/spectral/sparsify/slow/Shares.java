package org.crosscut.spectral.sparsify.slow;

import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Graphs;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/** Small shares for tests. */
public final class Shares {
  private Shares() {}

  /** On about a dozen tiles. Collective. */
  public static Pairs of(Team team, int own, int vertices, EdgeList edges) {
    return Graphs.pairsOf(
        team, own, vertices, vertices / 12 + 1, team.rank() == 0 ? List.of(edges) : List.of());
  }

  /** The same in two districts. */
  public static Pairs divided(Team team, int own, int vertices, EdgeList edges) {
    return divided(team, own, vertices, vertices / 12 + 1, 2, edges);
  }

  /** Districts have equally many own tiles, and take ghosts' tiles by turns. */
  public static Pairs divided(
      Team team, int own, int vertices, int tileSize, int districts, EdgeList edges) {
    int[] starts =
        IntStream.rangeClosed(0, vertices)
            .filter(v -> v % tileSize == 0 || v == own || v == vertices)
            .toArray();
    int ownTiles = Math.ceilDiv(own, tileSize);
    byte[] district = new byte[starts.length - 1];
    for (int tile = 0; tile < district.length; tile++) {
      district[tile] = (byte) (tile < ownTiles ? districts * tile / ownTiles : tile % districts);
    }
    return Graphs.pairsOf(
        new Tiles(team, own, starts, district), team.rank() == 0 ? List.of(edges) : List.of());
  }

  /** With its degrees finished. Collective. */
  public static Forework begun(Pairs share) {
    Forework begun = new Forework(share, 1);
    var _ = begun.finishDegrees();
    return begun;
  }

  /** Other pairs on the same tiles. Collective. */
  public static Pairs beside(Pairs share, EdgeList edges) {
    return Graphs.pairsOf(share.tiles(), share.team().rank() == 0 ? List.of(edges) : List.of());
  }

  /** By vertex, the brief of its resistance to everything two steps away. */
  public static char[] local(int vertices, EdgeList edges) {
    int[][] ends = {edges.from(), edges.to()};
    double[] degree = new double[vertices];
    double[] conductance = new double[vertices];
    for (int i = 0; i < 2 * edges.size(); i++) {
      degree[ends[i % 2][i / 2]] += edges.weight()[i / 2];
    }
    for (int i = 0; i < 2 * edges.size(); i++) {
      double weight = edges.weight()[i / 2];
      conductance[ends[i % 2][i / 2]] += weight * (1 - weight / degree[ends[1 - i % 2][i / 2]]);
    }
    char[] local = new char[vertices];
    for (int v = 0; v < vertices; v++) {
      local[v] = Magnitudes.brief((float) (1 / conductance[v]));
    }
    return local;
  }
}
