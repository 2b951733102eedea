package org.crosscut.spectral.sparsify.slow;

import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.jspecify.annotations.Nullable;

/** The sampling rates that the slow resistances ask of one tile's pairs. One thread uses it. */
public final class SlowRates {
  /** The tile's, unless that has no own account. */
  private final @Nullable District district;

  private final char[] toBulk;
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

  SlowRates(@Nullable District district, char[] toBulk, float factor, StandIns standIns) {
    this.district = district;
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
    int listed = Columns.listInPlace(size, places);
    int count = raiseAcrossBorder(listed, near, far, rate);
    if (district == null) return;
    raiseToHidden(count, district.nodes.within(), rate);
    district.nodes.findInPlace(count, one);
    district.nodes.findInPlace(count, other);
    district.modes.touch(count, one);
    district.modes.variances(count, one, other, variance, parts);
    raiseListed(count, district.cuts, district.ofCuts, rate);
  }

  /**
   * A pair with an end outside the district takes the way through the bulk. Leaves the others
   * listed, with their ends as the district numbers them, and returns how many they are.
   */
  private int raiseAcrossBorder(int listed, int[] near, int[] far, float[] rate) {
    int first = district == null ? 0 : district.from;
    int last = district == null ? -1 : district.to - 1;
    int offset = district == null ? 0 : district.offset;
    int count = 0;
    Hoist.arrays(near, far, rate, places);
    for (int i = 0; i < listed; i++) {
      int at = places[i];
      int leaves = (near[at] - first | far[at] - first | last - near[at] | last - far[at]) >>> 31;
      float most = factor * (Magnitudes.value(ofOne[at]) + Magnitudes.value(ofOther[at]));
      rate[at] = Magnitudes.max(rate[at], Magnitudes.times(leaves, most));
      places[count] = at;
      one[count] = near[at] - offset;
      other[count] = far[at] - offset;
      count += 1 - leaves;
    }
    return count;
  }

  private void raiseToHidden(int count, char[] hiddenBriefs, float[] rate) {
    Columns.lookUp(count, hiddenBriefs, one, ofOne);
    Columns.lookUp(count, hiddenBriefs, other, ofOther);
    for (int i = 0; i < count; i++) {
      float hidden = Magnitudes.value(ofOne[i]) + Magnitudes.value(ofOther[i]);
      rate[places[i]] = Magnitudes.max(rate[places[i]], factor * hidden);
    }
  }

  private void raiseListed(int count, WeakCuts cuts, char[] ofCuts, float[] rate) {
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
