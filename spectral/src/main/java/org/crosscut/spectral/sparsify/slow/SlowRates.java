package org.crosscut.spectral.sparsify.slow;

import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/** The sampling rates that the slow resistances ask of one tile's pairs. One thread uses it. */
public final class SlowRates {
  private final Nodes nodes;
  private final Modes modes;
  private final WeakCuts cuts;
  private final char[] toBulk;
  private final char[] ofCuts;
  private final float factor;
  private final StandIns standIns;
  private final float[] parts = new float[Modes.WORDS * Tile.CHUNK];

  private final int[] account = new int[Tile.CHUNK];
  private final int[] places = new int[Tile.CHUNK];

  // Of the entries that are looked at.
  private final int[] one = new int[Tile.CHUNK];
  private final int[] other = new int[Tile.CHUNK];
  private final int[] ofOne = new int[Tile.CHUNK];
  private final int[] ofOther = new int[Tile.CHUNK];
  private final float[] variance = new float[Tile.CHUNK];

  SlowRates(
      Nodes nodes,
      Modes modes,
      WeakCuts cuts,
      char[] toBulk,
      char[] ofCuts,
      float factor,
      StandIns standIns) {
    this.nodes = nodes;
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
    int count = Columns.listInPlace(size, places);
    Columns.lookUp(count, near, places, one);
    Columns.lookUp(count, far, places, other);
    raiseToHidden(count, rate);
    nodes.findInPlace(count, one);
    nodes.findInPlace(count, other);
    modes.touch(count, one);
    modes.variances(count, one, other, variance, parts);
    raiseListed(count, rate);
  }

  private void raiseToHidden(int count, float[] rate) {
    nodes.hidden(count, one, ofOne);
    nodes.hidden(count, other, ofOther);
    for (int i = 0; i < count; i++) {
      float hidden = Magnitudes.value(ofOne[i]) + Magnitudes.value(ofOther[i]);
      rate[places[i]] = Magnitudes.max(rate[places[i]], factor * hidden);
    }
  }

  private void raiseListed(int count, float[] rate) {
    Columns.lookUp(count, ofCuts, one, ofOne);
    Columns.lookUp(count, ofCuts, other, ofOther);
    int behindCuts = 0;
    for (int i = 0; i < count; i++) {
      float raised =
          Magnitudes.max(rate[places[i]], factor * WeakCuts.LEAST_SLOWNESS * variance[i]);
      rate[places[i]] = raised;
      places[behindCuts] = places[i];
      one[behindCuts] = one[i];
      other[behindCuts] = other[i];
      variance[behindCuts] = variance[i];
      behindCuts +=
          Magnitudes.oneIfBelow(raised, factor * Magnitudes.value(Math.max(ofOne[i], ofOther[i])));
    }
    cuts.touch(behindCuts, one, ofOne);
    cuts.touch(behindCuts, other, ofOther);
    for (int i = 0; i < behindCuts; i++) {
      rate[places[i]] =
          Magnitudes.max(rate[places[i]], factor * cuts.between(one[i], other[i], variance[i]));
    }
  }

  /** The way through the bulk bounds the resistance, and for most pairs asks for nothing. */
  private void flagRemote(int size, int[] near, int[] far, float[] rate) {
    Columns.lookUp(size, toBulk, near, ofOne);
    Columns.lookUp(size, toBulk, far, ofOther);
    Hoist.arrays(near, far, rate, places);
    for (int i = 0; i < size; i++) {
      float most = factor * (Magnitudes.value(ofOne[i]) + Magnitudes.value(ofOther[i]));
      places[i] = Magnitudes.oneIfBelow(rate[i], most) & -(near[i] ^ far[i]) >>> 31;
    }
  }
}
