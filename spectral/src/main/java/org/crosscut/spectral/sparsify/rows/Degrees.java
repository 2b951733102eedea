package org.crosscut.spectral.sparsify.rows;

import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Halo;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;

/**
 * What one pass tells of each vertex's own pairs, in {@linkplain Magnitudes briefs}.
 *
 * @param parts by vertex, its heaviest pair, rounded down, above the sum of all the others. With
 *     the degree in these two parts, no precision is lost in taking one pair from it. A rank has
 *     those of its tiles and their far ends.
 * @param ofOwn by own account, the weight that leaves its tile, above the number of its pairs with
 *     other own accounts. A rank has only those of its own tiles.
 */
public record Degrees(int[] parts, int[] ofOwn) {
  /** Leaves room for one more addition. */
  private static final float LARGEST_SUM = Float.MAX_VALUE / 4;

  /** A vertex's running figures: the bits of its heaviest pair and of the rest, and a count. */
  private static final int FIGURES = 3;

  /** With no tile summed yet. */
  public Degrees(Pairs share) {
    this(new int[share.vertices()], new int[share.own()]);
  }

  public float of(int v) {
    int both = parts[v];
    return Magnitudes.value(both >>> Character.SIZE) + Magnitudes.value((char) both);
  }

  public float leavingTile(int account) {
    return Magnitudes.value(ofOwn[account] >>> Character.SIZE);
  }

  public float innerPairs(int account) {
    return Magnitudes.value((char) ofOwn[account]);
  }

  /** Sums one tile, and finds its halo. */
  public void sum(Tile tile) {
    int from = tile.from();
    int[] figures = new int[FIGURES * (tile.to() - from)];
    double[] leaving = new double[tile.isOfGhosts() ? 0 : tile.to() - from];
    Halo halo = tile.newHalo();
    while (tile.next()) {
      halo.add(tile);
      int size = tile.size();
      add(size, tile.near, from, tile.weightBits, tile.kind() == Tile.GHOSTS ? 0 : 1, figures);
      if (tile.isInside()) {
        add(size, tile.far, from, tile.weightBits, 1, figures);
      } else if (leaving.length > 0) {
        Columns.addAt(size, tile.near, from, tile.weight, leaving);
      }
    }
    storeParts(from, figures, parts);
    for (int i = 0; i < leaving.length; i++) {
      ofOwn[from + i] =
          Magnitudes.brief((float) leaving[i]) << Character.SIZE
              | Magnitudes.brief(figures[FIGURES * i + 2]);
    }
  }

  private static void add(int size, int[] end, int from, int[] weight, int count, int[] figures) {
    Hoist.arrays(end, weight, figures);
    for (int i = 0; i < size; i++) {
      int at = FIGURES * (end[i] - from);
      int edge = weight[i];
      float lighter = Float.intBitsToFloat(Math.min(figures[at], edge));
      figures[at] = Math.max(figures[at], edge);
      figures[at + 1] = Float.floatToRawIntBits(Float.intBitsToFloat(figures[at + 1]) + lighter);
      figures[at + 2] += count;
    }
  }

  private static void storeParts(int from, int[] figures, int[] parts) {
    int largest = Float.floatToRawIntBits(LARGEST_SUM);
    Hoist.arrays(figures, parts);
    for (int i = 0; i < figures.length / FIGURES; i++) {
      parts[from + i] =
          Magnitudes.levelOfBits(Math.min(figures[FIGURES * i], largest)) << Character.SIZE
              | Magnitudes.briefOfBits(Math.min(figures[FIGURES * i + 1], largest));
    }
  }
}
