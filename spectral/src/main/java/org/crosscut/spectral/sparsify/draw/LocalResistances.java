package org.crosscut.spectral.sparsify.draw;

import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Shared;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Degrees;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * The resistance from each vertex to everything two steps away: each edge in series with the rest
 * of its far end's edges, and all of those in parallel. Unlike the degree, this gives no credit for
 * an edge to a leaf or within a heavy pair. The centre of a lone star has an infinite resistance.
 */
public final class LocalResistances {
  private LocalResistances() {}

  /** Their briefs, by vertex. Collective. */
  public static char[] of(Pairs share, Degrees degrees) {
    char[] local = new char[share.vertices()];
    share.pass(tile -> resist(tile, degrees.parts(), local), Shared.of(local));
    return local;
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
