package org.crosscut.spectral.sparsify.slow;

import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/** The sampling rates that the slow resistances ask of one tile's pairs. One thread uses it. */
public final class SlowRates {
  private final Modes modes;
  private final WeakCuts cuts;
  private final char[] toBulk;
  private final float factor;
  private final StandIns standIns;

  private final int[] account = new int[Tile.CHUNK];
  private final int[] places = new int[Tile.CHUNK];

  SlowRates(Modes modes, WeakCuts cuts, char[] toBulk, float factor, StandIns standIns) {
    this.modes = modes;
    this.cuts = cuts;
    this.toBulk = toBulk;
    this.factor = factor;
    this.standIns = standIns;
  }

  /**
   * Raises the rates of up to a chunk of entries of one kind. A boundary pair's true rate is known
   * in its ghost's tile. In its payer's, the ghost is taken to lie in the bulk.
   */
  public void raiseInPlace(int size, int[] near, int[] far, float[] rate) {
    if (standIns.exist()) {
      standIns.raiseInPlace(size, near, factor, rate);
      for (int place = 0; place < StandIns.A_GHOST; place++) {
        standIns.read(size, near, place, account);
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
