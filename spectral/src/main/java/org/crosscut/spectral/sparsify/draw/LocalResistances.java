package org.crosscut.spectral.sparsify.draw;

import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * The resistance from each vertex to everything two steps away: each edge in series with the rest
 * of its far end's edges, and all of those in parallel. Unlike the degree, this gives no credit for
 * an edge to a leaf or within a heavy pair. The centre of a lone star has an infinite resistance.
 */
public final class LocalResistances {
  /** Leaves room for one more addition. */
  private static final float LARGEST_SUM = Float.MAX_VALUE / 4;

  private LocalResistances() {}

  /** Their briefs, by vertex. Collective. */
  public static char[] of(Pairs share) {
    // The briefs of the heaviest edge, rounded down, and of all the others. With the degree in
    // these two parts, no precision is lost in taking one edge from it.
    int[] parts = new int[share.vertices()];
    share.pass(tile -> splitDegrees(tile, parts));
    share.tiles().share(parts);
    char[] local = new char[share.vertices()];
    share.pass(tile -> resist(tile, parts, local));
    share.tiles().share(local);
    return local;
  }

  private static void splitDegrees(Tile tile, int[] parts) {
    int from = tile.from();
    int[] bits = new int[2 * (tile.to() - from)];
    while (tile.next()) {
      split(tile.size(), tile.near, from, tile.weightBits, bits);
      split(tile.isInside() ? tile.size() : 0, tile.far, from, tile.weightBits, bits);
    }
    for (int i = 0; i < bits.length / 2; i++) {
      float heaviest = Math.min(Float.intBitsToFloat(bits[2 * i]), LARGEST_SUM);
      float rest = Math.min(Float.intBitsToFloat(bits[2 * i + 1]), LARGEST_SUM);
      parts[from + i] = Magnitudes.level(heaviest) << Character.SIZE | Magnitudes.brief(rest);
    }
  }

  private static void split(int size, int[] end, int from, int[] weight, int[] bits) {
    Hoist.arrays(end, weight, bits);
    for (int i = 0; i < size; i++) {
      int at = 2 * (end[i] - from);
      int edge = weight[i];
      float lighter = Float.intBitsToFloat(Math.min(bits[at], edge));
      bits[at] = Math.max(bits[at], edge);
      bits[at + 1] = Float.floatToRawIntBits(Float.intBitsToFloat(bits[at + 1]) + lighter);
    }
  }

  private static void resist(Tile tile, int[] parts, char[] local) {
    Sums conductance = new Sums(tile);
    float[] heaviest = new float[Tile.CHUNK];
    float[] atNear = new float[Tile.CHUNK];
    float[] atFar = new float[Tile.CHUNK];
    int[] both = new int[Tile.CHUNK];
    int[] bits = new int[Tile.CHUNK];
    while (tile.next()) {
      for (int side = tile.isInside() ? 1 : 0; side >= 0; side--) {
        float[] rest = side == 0 ? atNear : atFar;
        Columns.lookUp(tile.size(), parts, side == 0 ? tile.far : tile.near, both);
        Magnitudes.values(tile.size(), both, Character.SIZE, bits, heaviest);
        Magnitudes.values(tile.size(), both, 0, bits, rest);
        putInSeriesInPlace(tile.size(), tile.weight, heaviest, rest);
      }
      conductance.add(tile, atNear, atFar);
    }
    for (int v = tile.from(), to = tile.to(); v < to; v++) {
      local[v] = Magnitudes.brief((float) Math.max(1 / conductance.of(v), Float.MIN_NORMAL));
    }
  }

  private static void putInSeriesInPlace(int size, float[] weight, float[] heaviest, float[] rest) {
    Hoist.arrays(weight, heaviest, rest);
    for (int i = 0; i < size; i++) {
      float onward = rest[i] + Math.max(heaviest[i] - weight[i], 0);
      rest[i] = 1 / (1 / weight[i] + 1 / onward);
    }
  }
}
