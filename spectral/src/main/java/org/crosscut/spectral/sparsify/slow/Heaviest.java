package org.crosscut.spectral.sparsify.slow;

import org.crosscut.graph.pairs.Tile;

/**
 * A weight above a vertex in one long, so that the larger long is the heavier pair. Zero is none.
 */
public final class Heaviest {
  private Heaviest() {}

  static long of(float weight, int vertex) {
    return (long) Float.floatToRawIntBits(weight) << Integer.SIZE | vertex;
  }

  public static float weight(long pair) {
    return Float.intBitsToFloat((int) (pair >>> Integer.SIZE));
  }

  /** Keeps, by place in a tile of ghosts, the heaviest pair so far, with the present chunk's. */
  public static void keep(Tile tile, long[] byGhost) {
    for (int i = 0, size = tile.size(), from = tile.from(); i < size; i++) {
      int at = tile.near[i] - from;
      byGhost[at] = larger(byGhost[at], of(tile.weight[i], tile.far[i]));
    }
  }

  /** Without a branch, which the first few entries of every row would mispredict. */
  static long larger(long a, long b) {
    long shortfall = a - b;
    return a - (shortfall & shortfall >> (Long.SIZE - 1));
  }
}
