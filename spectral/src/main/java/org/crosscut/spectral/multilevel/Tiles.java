package org.crosscut.spectral.multilevel;

import java.util.List;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.tuning.Tuning;

/**
 * Finds the communities that stand together in the order of the rows, as the banks' blocks make
 * most of them do.
 *
 * <p>A {@link Tile} is a range of one rank's rows, as long as a few mean clusters. Nearly all edges
 * that leave a community also leave its tile, so there communities are far clearer than in the
 * whole graph, and one thread finds them with no exchange. The order is only a hint: where it says
 * nothing, nothing is found.
 */
final class Tiles {
  private static final int CLUSTERS_A_TILE = 8;
  private static final int FEWEST_IN_TILE = 1 << 15;

  /** Each thread holds a copy of one, at about 120 bytes a row. */
  private static final int MOST_IN_TILE = 1 << 21;

  /** Smaller clusters are found after a few turns anyway, and a tile would have too many. */
  private static final int FEWEST_IN_CLUSTER = 256;

  private Tiles() {}

  /**
   * Gives some of the owned {@link Regions#FREE} vertices regions from {@code first} on, and
   * returns how many all ranks have made. The halo is left as it was. Collective.
   *
   * @param vertices the number of free vertices on all ranks
   */
  static int labelInPlace(
      Graph graph, int[] label, int first, long vertices, int k, Tuning tuning, long seed) {
    double cluster = (double) vertices / k;
    double longest = Math.clamp(CLUSTERS_A_TILE * cluster, FEWEST_IN_TILE, MOST_IN_TILE);
    if (vertices < 2 * longest || cluster < FEWEST_IN_CLUSTER) {
      return 0;
    }
    Partition tiles = Partition.even(graph.owned(), (int) (graph.owned() / longest) + 1);
    List<Numbering> found =
        Parallel.map(
            tiles.ranks(),
            tile ->
                Tile.cut(graph, label, tiles.first(tile), tiles.count(tile))
                    .communities(cluster, tuning, Hashing.mix(seed, graph.first(), tile)));
    // A tile that has fused all its communities passes too. Only most tiles together are evidence.
    long inPassed = found.stream().mapToLong(tile -> tile.number().length).sum();
    if (2 * Collectives.sum(graph.team(), inPassed) < graph.partition().total()) {
      return 0;
    }
    Partition own = Partition.ofSizes(found.stream().mapToInt(Numbering::count).toArray());
    Partition all = Partition.ofCounts(graph.team(), own.total());
    int base = first + all.first(graph.team().rank());
    Parallel.forEach(
        found.size(),
        tile -> write(found.get(tile).number(), base + own.first(tile), label, tiles.first(tile)));
    return all.total();
  }

  private static void write(int[] community, int base, int[] label, int from) {
    for (int v = 0; v < community.length; v++) {
      label[from + v] = community[v] < 0 ? label[from + v] : base + community[v];
    }
  }
}
