package org.crosscut.spectral.sparsify.slow;

import org.crosscut.base.Hashing;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * Where a tile's ghosts lie, which have no numbers of their own. Each is where most of its weight
 * is, so two of its payers, drawn by weight, stand in for it, and the farther one counts.
 */
final class StandIns {
  static final int A_GHOST = 2;

  private final int from;

  /** For each ghost, its stand-ins' pairs, as {@link Heaviest} has them. */
  private final long[] pairs;

  /**
   * By ghost, the resistance of the set that it forms with a stand-in. One account and its heavy
   * ghosts can hang on by little, but are no set of the hierarchy.
   */
  private final float[] ofOwnSet;

  /** Reads and rewinds a tile of ghosts. Any other tile has none. */
  StandIns(Tile tile, char[] local, long seed) {
    this.from = tile.from();
    this.ofOwnSet = new float[tile.isOfGhosts() ? tile.to() - from : 0];
    this.pairs = new long[A_GHOST * ofOwnSet.length];
    if (exist()) {
      double[] degree = new double[ofOwnSet.length];
      for (tile.rewind(); tile.next(); ) {
        draw(tile.size(), tile.near, tile.far, tile.weight, degree, seed);
      }
      tile.rewind();
      weighSets(degree, local);
    }
  }

  boolean exist() {
    return pairs.length > 0;
  }

  /** A payer takes each place with the probability that it has of the weight so far. */
  private void draw(
      int size, int[] ghost, int[] payer, float[] weight, double[] degree, long seed) {
    Hoist.arrays(ghost, payer, weight, degree, pairs);
    for (int i = 0; i < size; i++) {
      int row = ghost[i] - from;
      degree[row] += weight[i];
      int chance = (int) (weight[i] / degree[row] * (1 << 30));
      long coins = Hashing.mix(seed, (long) ghost[i] << Integer.SIZE | payer[i]);
      long pair = Heaviest.of(weight[i], payer[i]);
      for (int place = 0; place < A_GHOST; place++) {
        int takes = ((int) (coins >>> place * Integer.SIZE) >>> 2) - chance >> 31;
        pairs[A_GHOST * row + place] += pair - pairs[A_GHOST * row + place] & takes;
      }
    }
  }

  private void weighSets(double[] degree, char[] local) {
    for (int at = 0; at < pairs.length; at++) {
      int row = at / A_GHOST;
      double tie = Heaviest.weight(pairs[at]);
      // A leaf's pair is whole anyway, and a set with a larger cut is not weak.
      if (degree[row] > tie && degree[row] < 3 * tie) {
        double cut = Math.max(1.0 / Magnitudes.value(local[(int) pairs[at]]), degree[row] - tie);
        ofOwnSet[row] = Magnitudes.max(ofOwnSet[row], WeakCuts.resistance(cut, cut + 2 * tie));
      }
    }
  }

  /** One of the stand-ins of each of these ghosts. */
  void read(int size, int[] ghost, int place, int[] into) {
    Hoist.arrays(ghost, into, pairs);
    for (int i = 0; i < size; i++) {
      into[i] = (int) pairs[A_GHOST * (ghost[i] - from) + place];
    }
  }

  /** Raises the rates of these ghosts' pairs to what their own sets ask. */
  void raiseInPlace(int size, int[] ghost, float factor, float[] rate) {
    Hoist.arrays(ghost, rate, ofOwnSet);
    for (int i = 0; i < size; i++) {
      rate[i] = Magnitudes.max(rate[i], factor * ofOwnSet[ghost[i] - from]);
    }
  }
}
