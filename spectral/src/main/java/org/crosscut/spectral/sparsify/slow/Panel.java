package org.crosscut.spectral.sparsify.slow;

import java.util.Arrays;
import org.crosscut.graph.pairs.Tile;

/** One tile's part of a sparse product with the {@link Modes}, in floats. One thread uses it. */
final class Panel {
  /** Accounts whose sums are finished at once, and so stay in the first cache. */
  private static final int BATCH = 1 << 8;

  /** With the header of a large array, this many floats fill its first cache line. */
  private static final int PADDING = 12;

  /** For each account, the sum of its neighbours' rows. They are zero between tiles. */
  private final float[] sums;

  private final float[] scale = new float[BATCH];
  private final float[] ones = new float[BATCH];

  /** The next vectors are the sum of these times the walk's, the current and the previous ones. */
  record Term(float walked, float current, float previous) {}

  Panel(int mostAccounts) {
    this.sums = new float[PADDING + Modes.WIDTH * mostAccounts];
    Arrays.fill(ones, 1);
  }

  /** Adds the present chunk's part of the product. */
  void add(Tile tile, Modes x) {
    int offset = PADDING - Modes.WIDTH * tile.from();
    if (tile.isInside()) {
      x.touch(tile.size(), tile.far);
      Touch.rows(tile.size(), tile.far, Modes.WIDTH, offset, sums);
      Lanes.addRows(tile.size(), tile.far, tile.near, tile.weight, x.rows(), sums, offset);
    } else {
      x.touch(tile.size(), tile.far);
    }
    Touch.rows(tile.size(), tile.near, Modes.WIDTH, offset, sums);
    Lanes.addRows(tile.size(), tile.near, tile.far, tile.weight, x.rows(), sums, offset);
  }

  /** Replaces the previous rows of a tile's accounts by their next ones. */
  void store(int from, int to, Term term, float[] degree, Modes x, Modes y) {
    int offset = PADDING - Modes.WIDTH * from;
    for (int first = from; first < to; first += BATCH) {
      int end = Math.min(first + BATCH, to);
      System.arraycopy(degree, first, scale, 0, end - first);
      invertInPlace(term.walked, scale);
      Lanes.addOwnRows(first, end, scale, term.current, x.rows(), sums, offset);
      Lanes.addOwnRows(first, end, ones, term.previous, y.rows(), sums, offset);
      Lanes.pack(first, end, sums, offset, y.rows());
    }
  }

  private static void invertInPlace(float factor, float[] degree) {
    for (int i = 0; i < degree.length; i++) {
      degree[i] = factor / (degree[i] + Float.MIN_NORMAL);
    }
  }
}
