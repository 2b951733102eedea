package org.crosscut.spectral.sparsify.draw;

import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Tile;

/** A sum for each vertex of a tile. A float would drift over a merchant's millions of pairs. */
final class Sums {
  private final int from;
  private final double[] sums;

  Sums(Tile tile) {
    this(tile.from(), tile.to());
  }

  Sums(int from, int to) {
    this.from = from;
    this.sums = new double[to - from];
  }

  /** Adds a number for each entry at its near end, and another at a far end inside the tile. */
  void add(Tile tile, float[] atNear, float[] atFar) {
    Columns.addAt(tile.size(), tile.near, from, atNear, sums);
    if (tile.isInside()) {
      Columns.addAt(tile.size(), tile.far, from, atFar, sums);
    }
  }

  /** Those of some consecutive vertices. */
  void read(int first, int count, float[] into) {
    Hoist.arrays(sums, into);
    for (int i = 0, at = first - from; i < count; i++) {
      into[i] = (float) sums[at + i];
    }
  }

  double of(int v) {
    return sums[v - from];
  }
}
