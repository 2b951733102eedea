package org.crosscut.spectral.sparsify.slow;

import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/** The sampling rates that the slow resistances ask of one tile's pairs. One thread uses it. */
public final class SlowRates {
  private final Modes modes;
  private final WeakCuts cuts;
  private final char[] toBulk;
  private final char[] ofCuts;
  private final float factor;
  private final StandIns standIns;

  private final int[] account = new int[Tile.CHUNK];
  private final int[] places = new int[Tile.CHUNK];

  // Of the entries that are looked at.
  private final int[] one = new int[Tile.CHUNK];
  private final int[] other = new int[Tile.CHUNK];
  private final float[] variance = new float[Tile.CHUNK];

  SlowRates(
      Modes modes, WeakCuts cuts, char[] toBulk, char[] ofCuts, float factor, StandIns standIns) {
    this.modes = modes;
    this.cuts = cuts;
    this.toBulk = toBulk;
    this.ofCuts = ofCuts;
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
        standIns.read(size, near, far, place, account);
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
    int count = Flags.listInPlace(size, places);
    Hierarchy.lookUp(count, near, places, one);
    Hierarchy.lookUp(count, far, places, other);
    modes.variances(count, one, other, variance);
    raiseListed(count, rate);
  }

  private void raiseListed(int count, float[] rate) {
    for (int i = 0; i < count; i++) {
      float raised =
          Magnitudes.max(rate[places[i]], factor * WeakCuts.LEAST_SLOWNESS * variance[i]);
      if (factor * Magnitudes.value(Math.max(ofCuts[one[i]], ofCuts[other[i]])) > raised) {
        raised = Magnitudes.max(raised, factor * cuts.between(one[i], other[i], variance[i]));
      }
      rate[places[i]] = raised;
    }
  }

  /** The way through the bulk bounds the resistance, and for most pairs asks for nothing. */
  private void flagRemote(int size, int[] near, int[] far, float[] rate) {
    Hoist.arrays(near, far, rate, toBulk, places);
    for (int i = 0; i < size; i++) {
      float most = factor * (Magnitudes.value(toBulk[near[i]]) + Magnitudes.value(toBulk[far[i]]));
      places[i] = Magnitudes.oneIfBelow(rate[i], most) & -(near[i] ^ far[i]) >>> 31;
    }
  }
}
