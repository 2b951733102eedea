package org.crosscut.graph.pairs;

import org.crosscut.base.Hoist;

/** For each other rank, those of one tile's vertices that have a pair with that rank's tiles. */
public final class Halo {
  private final Tiles tiles;
  private final int from;

  /** By rank, a bit for each place in the tile. This rank has none. */
  private final long[][] bits;

  Halo(Tiles tiles, int tile) {
    this.tiles = tiles;
    this.from = tiles.from(tile);
    this.bits = new long[tiles.team().size()][];
    int words = Math.ceilDiv(tiles.to(tile) - from, Long.SIZE);
    for (int rank = 0; rank < bits.length; rank++) {
      bits[rank] = new long[rank == tiles.team().rank() ? 0 : words];
    }
  }

  /** Notes the tile's present chunk. It must be shown all pairs that any later pass will read. */
  public void add(Tile tile) {
    int size = tile.isInside() || bits.length == 1 ? 0 : tile.size();
    for (int first = 0, end; first < size; first = end) {
      int other = tiles.tileOf(tile.far[first]);
      end = firstFrom(tiles.to(other), tile.far, first, size);
      if (!tiles.isMine(other)) mark(first, end, tile.near, bits[tiles.rankOf(other)]);
    }
  }

  private static int firstFrom(int vertex, int[] far, int low, int high) {
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (far[middle] < vertex) low = middle + 1;
      else high = middle;
    }
    return low;
  }

  private void mark(int first, int end, int[] near, long[] into) {
    Hoist.arrays(near, into);
    for (int i = first; i < end; i++) into[near[i] - from >>> 6] |= 1L << near[i] - from;
  }

  long[] at(int rank) {
    return bits[rank];
  }
}
