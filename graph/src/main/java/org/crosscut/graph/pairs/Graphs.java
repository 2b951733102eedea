package org.crosscut.graph.pairs;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;

/** Converts between {@link Pairs} and the forms of a graph that are held in the heap. */
public final class Graphs {
  private Graphs() {}

  /**
   * The pairs of some lists, on tiles of about {@code tileSize} vertices. Each rank gives its part.
   * Collective.
   */
  public static Pairs pairsOf(
      Team team, int own, int vertices, int tileSize, List<EdgeList> edges) {
    int[] starts =
        IntStream.rangeClosed(0, vertices)
            .filter(v -> v % tileSize == 0 || v == own || v == vertices)
            .toArray();
    return pairsOf(new Tiles(team, own, starts), edges);
  }

  /** Each rank gives its part of the edges. Collective. */
  public static Pairs pairsOf(Tiles tiles, List<EdgeList> edges) {
    try (PairsBuilder builder = new PairsBuilder(tiles)) {
      Parallel.forEach(
          edges.size(),
          list -> {
            EdgeList some = edges.get(list);
            try (PairsBuilder.Writer writer = builder.writer()) {
              for (int i = 0; i < some.size(); i++) {
                writer.add(some.from()[i], some.to()[i], some.weight()[i]);
              }
            }
          });
      return builder.build();
    }
  }

  /** This rank's part of the pairs, each once and with its lower end first. */
  public static List<EdgeList> edgesOf(Pairs pairs) {
    EdgeList[] byTile = new EdgeList[pairs.tiles().count()];
    Arrays.setAll(byTile, _ -> new EdgeList());
    pairs.pass(tile -> {
      while (tile.next(Tile.ONCE)) {
        for (int i = 0; i < tile.size(); i++) {
          byTile[tile.index()].add(tile.near[i], tile.far[i], tile.weight[i]);
        }
      }
    });
    return List.of(byTile);
  }

  /** Collective. */
  public static Graph graphOf(Pairs pairs) {
    Team team = pairs.team();
    return Graph.build(team, Partition.even(pairs.vertices(), team.size()), edgesOf(pairs));
  }
}
