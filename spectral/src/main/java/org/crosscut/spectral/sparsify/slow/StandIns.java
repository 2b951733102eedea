package org.crosscut.spectral.sparsify.slow;

import org.crosscut.base.Hashing;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Coins;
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
      float[] soFar = new float[Tile.CHUNK];
      int[] coin = new int[Tile.CHUNK];
      Coins coins = new Coins();
      for (tile.rewind(); tile.next(); ) {
        Heaviest.keep(tile, heaviest);
        sum(tile.size(), tile.near, tile.weight, degree, soFar);
        for (int place = 0; place < DRAWN; place++) {
          coins.toss(tile.size(), tile.near, tile.far, Hashing.mix(seed, place), coin);
          decideInPlace(tile.size(), tile.far, tile.weight, soFar, coin);
          take(tile.size(), tile.near, coin, place);
        }
      }
      tile.rewind();
      weighSets(degree, local);
    }
  }

  boolean exist() {
    return heaviest.length > 0;
  }

  private void sum(int size, int[] ghost, float[] weight, double[] degree, float[] soFar) {
    Hoist.arrays(ghost, weight, degree, soFar);
    for (int i = 0; i < size; i++) {
      double sum = degree[ghost[i] - from] + weight[i];
      degree[ghost[i] - from] = sum;
      soFar[i] = (float) sum;
    }
  }

  /** Leaves the payer with the probability that it has of the weight so far, and else zero. */
  private static void decideInPlace(
      int size, int[] payer, float[] weight, float[] soFar, int[] coin) {
    Hoist.arrays(payer, weight, soFar, coin);
    for (int i = 0; i < size; i++) {
      coin[i] = payer[i] & ((coin[i] >>> 2) - (int) (weight[i] / soFar[i] * 0x1p30f)) >> 31;
    }
  }

  /** A ghost's payers come in rising order, so the last to take a place is the largest. */
  private void take(int size, int[] ghost, int[] payer, int place) {
    Hoist.arrays(ghost, payer, drawn);
    for (int i = 0; i < size; i++) {
      int at = DRAWN * (ghost[i] - from) + place;
      drawn[at] = Math.max(drawn[at], payer[i]);
    }
  }

  private void weighSets(double[] degree, char[] local) {
    int[] ofPayer = new int[heaviest.length];
    for (int row = 0; row < ofPayer.length; row++) {
      ofPayer[row] = local[(int) heaviest[row]];
    }
    for (int row = 0; row < heaviest.length; row++) {
      double tie = Heaviest.weight(heaviest[row]);
      // A set with a larger cut is not weak.
      if (degree[row] < 3 * tie) {
        double cut =
            Magnitudes.max(1 / Magnitudes.value(ofPayer[row]), (float) (degree[row] - tie));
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
