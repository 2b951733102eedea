package org.crosscut.spectral.sparsify.slow;

import java.util.Arrays;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * Bounds the resistances between the districts' bulks. Links of total weight W whose ends are
 * within t of two bulks join those by at most t + 1/W, and resistances add up along a way over
 * others.
 *
 * @param toBulk by own account, the brief of its resistance to its district's bulk
 */
@SuppressWarnings("ArrayRecordComponent")
record Bulks(Tiles tiles, char[] toBulk, char[] local) {
  private static final int OCTAVES = 256;

  /** Any part of the pairs across a border gives a bound, so a tile counts about so many. */
  private static final int ENOUGH_LINKS = 1 << 14;

  /** By district, the resistance from its bulk to that of one of them. Collective. */
  static double[] waysTo(int main, Pairs share, char[] toBulk, char[] local) {
    int count = share.tiles().districts();
    double[] direct = new Bulks(share.tiles(), toBulk, local).between(share);
    double[] ways = new double[count];
    Arrays.fill(ways, Double.POSITIVE_INFINITY);
    ways[main] = 0;
    for (int step = 0; step < count * direct.length; step++) {
      int one = step / count % count;
      int other = step % count;
      double leg = direct[Math.min(one, other) * count + Math.max(one, other)];
      ways[other] = Math.min(ways[other], ways[one] + leg);
    }
    return ways;
  }

  /** By a district, and then by a later one. */
  private double[] between(Pairs share) {
    int count = tiles.districts();
    double[][] byTile = new double[tiles.count()][0];
    share.pass(tile -> {
      if (!tile.isOfGhosts() && tile.district() + 1 < count) byTile[tile.index()] = links(tile);
    });
    double[][] weights = new double[count][count * OCTAVES];
    for (int tile = 0; tile < byTile.length; tile++) {
      double[] sums = weights[tiles.districtOf(tile)];
      for (int i = 0; i < byTile[tile].length; i++) sums[i] += byTile[tile][i];
    }
    double[] least = new double[count * count];
    Arrays.setAll(least, i -> least(weights[i / count], i % count * OCTAVES));
    return Collectives.reduce(tiles.team(), least, Math::min);
  }

  private static double least(double[] byOctave, int offset) {
    double least = Double.POSITIVE_INFINITY;
    double weight = 0;
    for (int octave = 0; octave < OCTAVES - 2; octave++) {
      weight += byOctave[offset + octave];
      least = Math.min(least, Math.scalb(2.0, octave - Float.MAX_EXPONENT) + 1 / weight);
    }
    return least;
  }

  /** By later district and by the octave of their ends' ways, the weight of a tile's links. */
  private double[] links(Tile tile) {
    double[] byOctave = new double[tiles.districts() * OCTAVES];
    int enough = ENOUGH_LINKS / (tiles.districts() - 1);
    for (int other = tile.district() + 1; other < tiles.districts(); other++) {
      int first = tiles.firstAccount(other);
      int end = tiles.firstAccount(other + 1);
      tile.rewind();
      for (int links = 0;
          links < enough && tile.next(Tile.LATER, first, end);
          links += tile.size()) {
        add(tile, other * OCTAVES + Float.MAX_EXPONENT, byOctave);
      }
    }
    return byOctave;
  }

  /** A link carries no more than its ends can pass on. */
  private void add(Tile tile, int offset, double[] byOctave) {
    for (int i = 0; i < tile.size(); i++) {
      int u = tile.near[i];
      int v = tile.far[i];
      byOctave[
              offset
                  + Math.getExponent(Magnitudes.value(toBulk[u]) + Magnitudes.value(toBulk[v]))] +=
          1 / (1.0 / tile.weight[i] + Magnitudes.value(local[u]) + Magnitudes.value(local[v]));
    }
  }
}
