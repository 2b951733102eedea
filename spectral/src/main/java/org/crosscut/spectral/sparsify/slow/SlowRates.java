package org.crosscut.spectral.sparsify.slow;

import org.crosscut.base.Hashing;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * The sampling rates that the slow resistances ask of one tile's pairs. One thread uses it.
 *
 * <p>A ghost has no numbers of its own. It lies where most of its weight does, so two of its
 * payers, drawn by weight, stand in for it, and the farther one counts.
 */
public final class SlowRates {
  private static final int STAND_INS = 2;

  private final Modes modes;
  private final WeakCuts cuts;
  private final char[] toBulk;
  private final float factor;
  private final int from;

  /** For each ghost of the tile. */
  private final int[] standIns;

  private final int[] account = new int[Tile.CHUNK];
  private final int[] places = new int[Tile.CHUNK];

  SlowRates(Modes modes, WeakCuts cuts, char[] toBulk, float factor, Tile tile, long seed) {
    this.modes = modes;
    this.cuts = cuts;
    this.toBulk = toBulk;
    this.factor = factor;
    this.from = tile.from();
    this.standIns = new int[tile.isOfGhosts() ? STAND_INS * (tile.to() - from) : 0];
    if (tile.isOfGhosts()) {
      double[] degree = new double[tile.to() - from];
      for (tile.rewind(); tile.next(); ) {
        draw(tile.size(), tile.near, tile.far, tile.weight, degree, seed);
      }
      tile.rewind();
    }
  }

  /** A payer takes each place with the probability that it has of the weight so far. */
  private void draw(
      int size, int[] ghost, int[] payer, float[] weight, double[] degree, long seed) {
    Hoist.arrays(ghost, payer, weight, degree, standIns);
    for (int i = 0; i < size; i++) {
      int row = ghost[i] - from;
      degree[row] += weight[i];
      int chance = (int) (weight[i] / degree[row] * (1 << 30));
      long coins = Hashing.mix(seed, (long) ghost[i] << Integer.SIZE | payer[i]);
      for (int place = 0; place < STAND_INS; place++) {
        int takes = ((int) (coins >>> place * Integer.SIZE) >>> 2) - chance >> 31;
        standIns[STAND_INS * row + place] += payer[i] - standIns[STAND_INS * row + place] & takes;
      }
    }
  }

  /**
   * Raises the rates of up to a chunk of entries of one kind. A boundary pair's true rate is known
   * in its ghost's tile. In its payer's, the ghost is taken to lie in the bulk.
   */
  public void raiseInPlace(int size, int[] near, int[] far, float[] rate) {
    if (standIns.length > 0) {
      for (int place = 0; place < STAND_INS; place++) {
        for (int i = 0; i < size; i++) {
          account[i] = standIns[STAND_INS * (near[i] - from) + place];
        }
        raiseBetweenAccounts(size, account, far, rate);
      }
    } else if (size > 0 && far[0] >= toBulk.length) {
      for (int i = 0; i < size; i++) {
        rate[i] = Magnitudes.max(rate[i], factor * Magnitudes.value(toBulk[near[i]]));
      }
    } else {
      raiseBetweenAccounts(size, near, far, rate);
    }
  }

  private void raiseBetweenAccounts(int size, int[] near, int[] far, float[] rate) {
    flagRemote(size, near, far, rate);
    for (int i = 0, count = Flags.listInPlace(size, places); i < count; i++) {
      int at = places[i];
      float variance = modes.variance(near[at], far[at]);
      rate[at] = Magnitudes.max(rate[at], factor * cuts.between(near[at], far[at], variance));
    }
  }

  /** The way through the bulk bounds the resistance, and for most pairs asks for nothing. */
  private void flagRemote(int size, int[] near, int[] far, float[] rate) {
    Hoist.arrays(near, far, rate, toBulk, places);
    for (int i = 0; i < size; i++) {
      float most =
          2 * factor * (Magnitudes.value(toBulk[near[i]]) + Magnitudes.value(toBulk[far[i]]));
      places[i] = Magnitudes.oneIfBelow(rate[i], most) & -(near[i] ^ far[i]) >>> 31;
    }
  }
}
