package org.crosscut.spectral.sparsify.slow;

import org.crosscut.base.Hashing;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * Where a tile's ghosts lie, which have no numbers of their own. Each is where most of its weight
 * is. So its heaviest payer and two that are drawn by weight stand in for it, and the farthest
 * counts.
 */
final class StandIns {
  private static final int DRAWN = 2;

  static final int A_GHOST = DRAWN + 1;

  private final int from;

  /** By ghost, as {@link Heaviest} has it. */
  private final long[] heaviest;

  /** For each ghost, the payers that were drawn. */
  private final int[] drawn;

  /**
   * By ghost, the resistance of the set that it forms with its heaviest payer. One account and its
   * heavy ghosts can hang on by little, but are no set of the hierarchy.
   */
  private final float[] ofOwnSet;

  /** Reads and rewinds a tile of ghosts. Any other tile has none. */
  StandIns(Tile tile, char[] local, long seed) {
    int ghosts = tile.isOfGhosts() ? tile.to() - tile.from() : 0;
    this.from = tile.from();
    this.heaviest = new long[ghosts];
    this.drawn = new int[DRAWN * ghosts];
    this.ofOwnSet = new float[ghosts];
    if (exist()) {
      double[] degree = new double[ghosts];
      for (tile.rewind(); tile.next(); ) {
        Heaviest.keep(tile, heaviest);
        draw(tile.size(), tile.near, tile.far, tile.weight, degree, seed);
      }
      tile.rewind();
      weighSets(degree, local);
    }
  }

  boolean exist() {
    return heaviest.length > 0;
  }

  /** A payer takes each place with the probability that it has of the weight so far. */
  private void draw(
      int size, int[] ghost, int[] payer, float[] weight, double[] degree, long seed) {
    Hoist.arrays(ghost, payer, weight, degree, drawn);
    for (int i = 0; i < size; i++) {
      int row = ghost[i] - from;
      degree[row] += weight[i];
      int chance = (int) (weight[i] / degree[row] * (1 << 30));
      long coins = Hashing.mix(seed, (long) ghost[i] << Integer.SIZE | payer[i]);
      int at = DRAWN * row;
      drawn[at] += payer[i] - drawn[at] & ((int) coins >>> 2) - chance >> 31;
      drawn[at + 1] += payer[i] - drawn[at + 1] & (int) (coins >>> 34) - chance >> 31;
    }
  }

  private void weighSets(double[] degree, char[] local) {
    for (int row = 0; row < heaviest.length; row++) {
      double tie = Heaviest.weight(heaviest[row]);
      // A set with a larger cut is not weak.
      if (degree[row] < 3 * tie) {
        double cut =
            Magnitudes.max(
                1 / Magnitudes.value(local[(int) heaviest[row]]), (float) (degree[row] - tie));
        ofOwnSet[row] = cut < 2 * tie ? WeakCuts.resistance(cut, cut + 2 * tie) : 0;
      }
    }
  }

  /**
   * One stand-in of each entry's ghost. For one that is drawn and is the heaviest too, it is the
   * entry's own payer, which needs no look.
   */
  void read(int size, int[] ghost, int[] payer, int place, int[] into) {
    Hoist.arrays(ghost, payer, into, heaviest, drawn);
    for (int i = 0; i < size; i++) {
      into[i] = (int) heaviest[ghost[i] - from];
    }
    for (int i = 0, end = place < DRAWN ? size : 0; i < end; i++) {
      int other = drawn[DRAWN * (ghost[i] - from) + place];
      into[i] = payer[i] + (other - payer[i] & -(other ^ into[i]) >> 31);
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
