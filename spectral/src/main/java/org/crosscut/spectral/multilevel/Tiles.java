package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;
import org.crosscut.spectral.pass.Marks;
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
  private static final int BLOCKS_A_TILE = 5;

  /** Fewer may be whole banks, and a tile that held one would fuse its faint communities. */
  private static final int FEWEST_BLOCKS = 200;

  /** {@link Siblings} costs the cube of a tile's regions. */
  private static final int MOST_CLUSTERS_A_TILE = 80;

  /** In longer blocks, no communities are sought that are under a quarter of this. */
  private static final int SMALL_BLOCK = 2048;

  /** The share of the expected clusters that tiles of close communities must show. */
  private static final double FEWEST_CLOSE = 0.85;

  private static final int GAUGED_PLACES = 64;
  private static final int FEWEST_IN_TILE = 1 << 15;

  /** Smaller clusters are found after a few turns anyway, and a tile would have too many. */
  private static final int FEWEST_IN_CLUSTER = 256;

  /** A border moves by up to this share of a tile, so as not to cut through a community. */
  private static final double MOST_SHIFT = 0.2;

  /** A community ends where the neighbours of its rows lie this many times less densely. */
  private static final double FALL = 8;

  private Tiles() {}

  /**
   * Gives some of the owned {@link Regions#FREE} vertices regions from {@code first} on, and
   * returns how many all ranks have made. The halo is left as it was. Collective.
   *
   * @param graph with the weights of money
   * @param sure gets a mark for each vertex that need not vote again
   * @param vertices the number of free vertices on all ranks
   */
  static int labelInPlace(
      Graph graph,
      int[] label,
      long[] sure,
      int first,
      long vertices,
      int k,
      Tuning tuning,
      long seed) {
    if (vertices < 2 * FEWEST_IN_TILE) {
      return 0;
    }
    // With k far too high, a tile as long as a few clusters would not hold one community.
    double usual = usualBlock(graph);
    double block = usual * FEWEST_BLOCKS > vertices ? 0 : usual;
    double cluster = Math.max((double) vertices / k, block < SMALL_BLOCK ? 0 : SMALL_BLOCK / 4);
    double longest =
        Math.clamp(
            Math.clamp(
                BLOCKS_A_TILE * block, CLUSTERS_A_TILE * cluster, MOST_CLUSTERS_A_TILE * cluster),
            FEWEST_IN_TILE,
            TileGraph.MOST_ROWS / (1 + 2 * MOST_SHIFT) - 2 * Long.SIZE);
    if (vertices < 2 * longest || cluster < FEWEST_IN_CLUSTER) {
      return 0;
    }
    Partition tiles = inWords(graph, (int) longest);
    Pool<Tile> searchers = new Pool<>(() -> new Tile(new TileGraph(), cluster, block, tuning));
    List<Tile.Found> searched =
        Parallel.map(
            tiles.ranks(),
            place -> {
              int from = tiles.first(place) * Long.SIZE;
              int length = Math.min(tiles.count(place) * Long.SIZE, graph.owned() - from);
              long salt = Hashing.mix(seed, graph.first(), place);
              return searchers.lend(tile -> tile.search(graph, label, from, length, salt));
            });
    List<Tile.Found> found = withoutFusedFamilies(graph, searched, cluster);
    // A tile that has fused all its communities passes too. Only most tiles together are evidence.
    long inPassed = found.stream().mapToLong(tile -> tile.community().length).sum();
    if (2 * Collectives.sum(graph.team(), inPassed) < graph.partition().total()) {
      return 0;
    }
    Partition own = Partition.ofSizes(found.stream().mapToInt(Tile.Found::count).toArray());
    Partition all = Partition.ofCounts(graph.team(), own.total());
    int base = first + all.first(graph.team().rank());
    Parallel.forEach(
        found.size(),
        tile -> write(found.get(tile), base + own.first(tile), label, sure, tiles.first(tile)));
    return all.total();
  }

  /** Tiles of close communities count only if together they have about as many as k expects. */
  private static List<Tile.Found> withoutFusedFamilies(
      Graph graph, List<Tile.Found> tiles, double cluster) {
    double lead =
        tiles.stream()
            .filter(tile -> !tile.isClear())
            .mapToDouble(tile -> tile.count() - FEWEST_CLOSE * tile.community().length / cluster)
            .sum();
    return Collectives.sum(graph.team(), lead) >= 0
        ? tiles
        : tiles.stream().map(tile -> tile.isClear() ? tile : Tile.Found.NOTHING).toList();
  }

  /** Tiles of about so many rows, counted in words of 64. */
  private static Partition inWords(Graph graph, int rows) {
    int words = Math.ceilDiv(graph.owned(), Long.SIZE);
    int[] border = Partition.even(words, Math.ceilDiv(words + 1, rows / Long.SIZE)).starts();
    int reach = (int) (MOST_SHIFT * graph.owned() / (border.length - 1));
    Parallel.forEach(
        border.length - 2,
        i ->
            border[i + 1] +=
                Math.round(
                    (float) toNearestEnd(graph, border[i + 1] * Long.SIZE, reach) / Long.SIZE));
    return new Partition(border);
  }

  /** The way from a row to the nearer end of its community, or zero if neither is in reach. */
  private static int toNearestEnd(Graph graph, int row, int reach) {
    Block block = blockAround(graph, row, 2 * reach);
    int nearer = Math.abs(block.from) < Math.abs(block.to) ? block.from : block.to;
    return Math.abs(nearer) < reach ? nearer : 0;
  }

  /** The median length of the blocks around some rows, averaged over the ranks. Collective. */
  private static double usualBlock(Graph graph) {
    int places = Math.min(GAUGED_PLACES, graph.owned() / Long.SIZE);
    int[] length =
        Parallel.map(
                places, i -> blockAround(graph, graph.owned() / places * i, TileGraph.MOST_ROWS))
            .stream()
            .mapToInt(block -> block.to - block.from)
            .sorted()
            .toArray();
    double median = places == 0 ? 0 : length[places / 2];
    return Collectives.sum(graph.team(), median * graph.owned()) / graph.partition().total();
  }

  /** The range in which a few rows have most of their neighbours, as ways from the first. */
  private record Block(int from, int to) {}

  private static Block blockAround(Graph graph, int row, int reach) {
    Rows rows = graph.rows();
    rows.read(row, row + Long.SIZE);
    int[] way =
        Arrays.stream(rows.target(), 0, rows.size())
            .filter(slot -> slot < graph.owned() && Math.abs(slot - row) < reach)
            .map(slot -> slot - row)
            .sorted()
            .toArray();
    if (way.length < Long.SIZE) {
      return new Block(0, 0);
    }
    // The best range, if each neighbour in it gains one and each row costs a little.
    double cost = way.length / 2.0 / (1 + way[3 * way.length / 4] - way[way.length / 4]) / FALL;
    int low = way.length / 2;
    int high = low;
    for (int i = 0; i < way.length; i++) {
      low = i - low < cost * (way[i] - way[low]) && i < way.length / 2 ? i : low;
      high = i - high > cost * (way[i] - way[high]) && i > way.length / 2 ? i : high;
    }
    return new Block(way[low], way[high]);
  }

  private static void write(Tile.Found tile, int base, int[] label, long[] sure, int firstWord) {
    short[] community = tile.community();
    for (int word = 0, v = 0, from = firstWord * Long.SIZE; v < community.length; word++) {
      long labelled = 0;
      for (int end = Math.min(community.length, v + Long.SIZE); v < end; v++) {
        if (community[v] >= 0) {
          label[from + v] = base + community[v];
          labelled |= 1L << v;
        }
      }
      sure[firstWord + word] = Marks.has(tile.sure(), word) ? labelled : 0;
    }
  }
}
