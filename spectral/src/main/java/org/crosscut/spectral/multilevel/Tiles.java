package org.crosscut.spectral.multilevel;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.graph.Rows;

/**
 * Cuts one rank's rows into tiles, each as long as a few mean clusters. A cut rests only on the
 * rows near it, so it is the same whether or not later ones have come.
 *
 * @param vertices of all ranks
 */
record Tiles(int owned, long vertices, int k) {
  private static final int CLUSTERS_A_TILE = 8;
  private static final int BLOCKS_A_TILE = 5;

  /** Fewer may be whole banks, and a tile that held one would fuse its faint communities. */
  private static final int FEWEST_BLOCKS = 200;

  /** {@link Siblings} costs the cube of a tile's regions. */
  private static final int MOST_CLUSTERS_A_TILE = 80;

  /** Where blocks are far longer, a tile expects no smaller clusters, however high k is. */
  private static final int SMALL_CLUSTER = 512;

  private static final int GAUGED_PLACES = 15;
  private static final int FEWEST_IN_TILE = 1 << 15;

  /** A border moves by up to this share of a tile, so as not to cut through a community. */
  private static final double MOST_SHIFT = 0.2;

  private static final double MOST_IN_TILE =
      TileGraph.MOST_ROWS / (1 + 2 * MOST_SHIFT) - 2 * Long.SIZE;

  /** A community ends where the neighbours of its rows lie this many times less densely. */
  private static final double FALL = 8;

  /**
   * One tile.
   *
   * @param from a multiple of 64
   * @param cluster the rows in a mean cluster
   * @param block the rows in a usual block, of which the tile holds several; zero if it may not,
   *     and so may have cut through a family of close communities
   * @param mostNeighbours a row with more may be a processor
   */
  record Cut(int from, int to, double cluster, double block, double mostNeighbours) {
    int rows() {
      return to - from;
    }
  }

  /** The same on all ranks. */
  boolean mayHelp() {
    return vertices >= 2L * shortest();
  }

  /** The rows of a tile, unless its blocks are long. */
  int shortest() {
    return (int) Math.clamp((double) CLUSTERS_A_TILE * vertices / k, FEWEST_IN_TILE, MOST_IN_TILE);
  }

  /** The tiles from one row towards another, as far as the rows below a third decide them. */
  List<Cut> cut(Rows reader, int from, int to, int wholeUpTo) {
    List<Cut> cuts = new ArrayList<>();
    for (int first = from; mayHelp() && to - first >= Long.SIZE; first = cuts.getLast().to) {
      int gauged = Math.min(to - first, shortest());
      if (first + gauged > wholeUpTo) {
        break;
      }
      // With k far too high, a tile as long as a few clusters would not hold one community.
      double usual = usualBlock(reader, first, gauged);
      double block = usual * FEWEST_BLOCKS > vertices ? 0 : usual;
      double cluster = Math.max((double) vertices / k, Math.min(block / 2, SMALL_CLUSTER));
      double longest =
          Math.clamp(
              Math.clamp(
                  BLOCKS_A_TILE * block, CLUSTERS_A_TILE * cluster, MOST_CLUSTERS_A_TILE * cluster),
              FEWEST_IN_TILE,
              MOST_IN_TILE);
      int length = (int) ((to - first) / Math.ceil((to - first) / (longest * (1 + MOST_SHIFT))));
      int reach = (int) (MOST_SHIFT * Math.min(length, longest * (1 - MOST_SHIFT)));
      int end = first + length;
      if (Math.min(to, (long) end + reach + Long.SIZE) > wholeUpTo) {
        break;
      }
      if (end < to) {
        end = (end + toNearestEnd(reader, end, reach) + Long.SIZE / 2) & -Long.SIZE;
      }
      cuts.add(new Cut(first, end, cluster, block, 2.0 * vertices / k));
    }
    return cuts;
  }

  /** The way from a row to the nearer end of its community, or zero if neither is in reach. */
  private int toNearestEnd(Rows reader, int row, int reach) {
    Block block = blockAround(reader, row, 2 * reach);
    int nearer = Math.abs(block.from) < Math.abs(block.to) ? block.from : block.to;
    return Math.abs(nearer) < reach ? nearer : 0;
  }

  /** The median length of the blocks around some of so many rows. */
  private double usualBlock(Rows reader, int from, int rows) {
    int gap = (rows - Long.SIZE) / GAUGED_PLACES;
    return IntStream.range(0, GAUGED_PLACES)
        .mapToObj(i -> blockAround(reader, from + gap / 2 + gap * i, TileGraph.MOST_ROWS))
        .mapToInt(block -> block.to - block.from)
        .sorted()
        .toArray()[GAUGED_PLACES / 2];
  }

  /** The range in which a few rows have most of their neighbours, as ways from the first. */
  private record Block(int from, int to) {}

  private Block blockAround(Rows rows, int row, int reach) {
    rows.read(row, row + Long.SIZE);
    int[] way =
        Arrays.stream(rows.target(), 0, rows.size())
            .filter(slot -> slot >= 0 && slot < owned && Math.abs(slot - row) < reach)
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
}
