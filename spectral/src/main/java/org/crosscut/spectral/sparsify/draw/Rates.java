package org.crosscut.spectral.sparsify.draw;

import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.Budget;
import org.crosscut.spectral.sparsify.boundary.CrossBankBound;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.slow.SlowRates;

/**
 * The rates of the entries in a tile's chunk. An edge that is lighter than its <em>quantum</em>,
 * the inverse of its rate, is either dropped or raised to the quantum. Any other stays
 * <em>whole</em>.
 *
 * <p>A rate is what the {@link Ends} or the slow resistance ask, and for a boundary edge at most
 * what the route through both banks' bases does. It may be infinite.
 */
final class Rates {
  /** The rates without the edges' own slow resistances. Both tiles of a pair get the same bits. */
  final float[] local = new float[Tile.CHUNK];

  /** The geometric mean of the ends' resistances, which turns a weight's change into an error. */
  final float[] scale = new float[Tile.CHUNK];

  /** The roots of the local resistances, for a pair of own accounts. */
  final float[] nearRoot = new float[Tile.CHUNK];

  final float[] farRoot = new float[Tile.CHUNK];

  private final float[] price = new float[Tile.CHUNK];

  // For boundary edges: the rate that the share justifies, and that the bases' route does.
  private final float[] within = new float[Tile.CHUNK];
  private final float[] across = new float[Tile.CHUNK];

  private final Ends ends;
  private final Budget budget;
  private final Tile tile;

  Rates(Ends ends, Tile tile) {
    this.ends = ends;
    this.budget = ends.budget();
    this.tile = tile;
  }

  boolean isBoundary() {
    return tile.isOfGhosts() || tile.kind() == Tile.GHOSTS;
  }

  /** Fills the columns for the chunk's first entries. */
  void readLocal(int size) {
    if (!isBoundary()) {
      Magnitudes.unpack(size, tile.near, ends.table(), nearRoot, price);
      Magnitudes.unpack(size, tile.far, ends.table(), farRoot, local);
      addInPlace(size, local, price);
      ofEnds(size, nearRoot, farRoot, price, 0, budget.single(), local);
      multiply(size, nearRoot, farRoot, scale);
      return;
    }
    int[] payer = tile.isOfGhosts() ? tile.far : tile.near;
    int[] ghost = tile.isOfGhosts() ? tile.near : tile.far;
    Magnitudes.unpack(size, payer, ends.table(), nearRoot, price);
    readGhosts(size, ghost, ends.table(), ends.bound().rateOfPeer(), farRoot, scale, across);
    ofEnds(size, nearRoot, farRoot, price, budget.firstPrice(), budget.single(), within);
    Magnitudes.unpack(size, payer, ends.bound().legs(), nearRoot, local);
    raiseInPlace(size, local, across);
    vouchInPlace(size, scale, budget.ghost(), farRoot, across);
    ofEnds(size, nearRoot, farRoot, price, budget.firstPrice(), budget.single(), local);
    raiseInPlace(size, local, across);
    least(size, within, across, local);
    multiply(size, nearRoot, farRoot, scale);
  }

  /** The full rates of the entries whose local ones were read last. */
  void readFull(int size, SlowRates slow, float[] into) {
    System.arraycopy(isBoundary() ? within : local, 0, into, 0, size);
    slow.raiseInPlace(size, tile.near, tile.far, into);
    if (isBoundary()) {
      least(size, into, across, into);
    }
  }

  /** How many of a ghost tile's entries are sampled on the strength of a peer's class. */
  int restingOnPeers(int size, float[] full) {
    int count = 0;
    for (int i = 0; i < size; i++) {
      int isLight = Magnitudes.oneIfBelow(tile.weight[i] * full[i], 1);
      count += isLight & ~Magnitudes.oneIfBelow(full[i], across[i]);
    }
    return count;
  }

  private static void ofEnds(
      int size, float[] a, float[] b, float[] price, float morePrice, float single, float[] into) {
    Hoist.arrays(a, b, price, into);
    for (int i = 0; i < size; i++) {
      float larger = Math.max(a[i], b[i]);
      into[i] =
          Math.max(a[i] * b[i] * (float) Math.sqrt(price[i] + morePrice), single * larger * larger);
    }
  }

  private static void readGhosts(
      int size,
      int[] ghost,
      int[] table,
      float[] ofPeer,
      float[] root,
      float[] vouched,
      float[] crossing) {
    Hoist.arrays(ghost, root, vouched, crossing);
    for (int i = 0; i < size; i++) {
      int end = table[ghost[i]];
      root[i] = Magnitudes.value(end >>> Character.SIZE);
      vouched[i] = CrossBankBound.resistanceOf(end >>> Byte.SIZE & 0xff);
      crossing[i] = ofPeer[end & 0xff];
    }
  }

  private static void vouchInPlace(
      int size, float[] vouched, float factor, float[] root, float[] rate) {
    Hoist.arrays(vouched, root, rate);
    for (int i = 0; i < size; i++) {
      root[i] = Math.min(root[i], (float) Math.sqrt(vouched[i]));
      rate[i] = Math.max(rate[i], factor * vouched[i]);
    }
  }

  private static void addInPlace(int size, float[] term, float[] sum) {
    Hoist.arrays(term, sum);
    for (int i = 0; i < size; i++) {
      sum[i] += term[i];
    }
  }

  private static void multiply(int size, float[] a, float[] b, float[] into) {
    Hoist.arrays(a, b, into);
    for (int i = 0; i < size; i++) {
      into[i] = a[i] * b[i];
    }
  }

  private static void raiseInPlace(int size, float[] floor, float[] rate) {
    Hoist.arrays(floor, rate);
    for (int i = 0; i < size; i++) {
      rate[i] = Math.max(rate[i], floor[i]);
    }
  }

  private static void least(int size, float[] a, float[] b, float[] into) {
    Hoist.arrays(a, b, into);
    for (int i = 0; i < size; i++) {
      into[i] = Math.min(a[i], b[i]);
    }
  }
}
