package org.crosscut.spectral.sparsify.draw;

import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.Budget;
import org.crosscut.spectral.sparsify.boundary.CrossBankBound;
import org.crosscut.spectral.sparsify.boundary.Crossing;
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
final class ChunkRates {
  /** The rates without the edges' own slow resistances. Both tiles of a pair get the same bits. */
  final float[] local = new float[Tile.CHUNK];

  /** The geometric mean of the ends' resistances, which turns a weight's change into an error. */
  final float[] scale = new float[Tile.CHUNK];

  /** What the {@link Ends} have of each end. For a boundary pair, the payer is the near one. */
  final int[] nearEnd = new int[Tile.CHUNK];

  final int[] farEnd = new int[Tile.CHUNK];

  // The roots of the local resistances.
  private final float[] nearRoot = new float[Tile.CHUNK];
  private final float[] farRoot = new float[Tile.CHUNK];

  private final float[] price = new float[Tile.CHUNK];

  // For boundary edges: the rate that the share justifies, and that the bases' route does.
  private final float[] within = new float[Tile.CHUNK];
  private final float[] across = new float[Tile.CHUNK];

  // Scratch.
  private final int[] bits = new int[Tile.CHUNK];
  private final int[] other = new int[Tile.CHUNK];
  private final int[] places = new int[Tile.CHUNK];

  private final Ends ends;
  private final Budget budget;
  private final Tile tile;

  ChunkRates(Ends ends, Tile tile) {
    this.ends = ends;
    this.budget = ends.budget();
    this.tile = tile;
  }

  boolean isBoundary() {
    return tile.isOfGhosts() || tile.kind() == Tile.GHOSTS;
  }

  /** Fills the columns for the chunk's first entries. */
  void readLocal(int size) {
    Columns.lookUp(size, ends.table(), tile.isOfGhosts() ? tile.far : tile.near, nearEnd);
    Columns.lookUp(size, ends.table(), tile.isOfGhosts() ? tile.near : tile.far, farEnd);
    Magnitudes.values(size, nearEnd, Character.SIZE, bits, nearRoot);
    Magnitudes.values(size, farEnd, Character.SIZE, bits, farRoot);
    prices(size, nearEnd, ends.lowestPrice(), bits, price);
    if (!isBoundary()) {
      prices(size, farEnd, ends.lowestPrice(), bits, local);
      addAndScaleInPlace(size, local, 1, price);
      ofEnds(size, nearRoot, farRoot, price, 0, budget.single(), local);
      multiply(size, nearRoot, farRoot, scale);
      return;
    }
    readGhosts(size, farEnd, bits, other);
    Columns.toFloats(size, bits, scale);
    Columns.lookUp(size, ends.bound().rateOfPeer(), other, across);
    ofEnds(size, nearRoot, farRoot, price, budget.firstPrice(), budget.single(), within);
    Columns.lookUp(size, ends.bound().legs(), tile.isOfGhosts() ? tile.far : tile.near, other);
    Magnitudes.values(size, other, Character.SIZE, bits, nearRoot);
    Magnitudes.values(size, other, 0, bits, local);
    raiseInPlace(size, local, across);
    vouchInPlace(size, scale, budget.ghost(), budget.credit(), farRoot, across);
    ofEnds(size, nearRoot, farRoot, price, budget.firstPrice(), budget.single(), local);
    raiseInPlace(size, local, across);
    least(size, within, across, local);
    multiply(size, nearRoot, farRoot, scale);
  }

  /** The full rates of the entries whose local ones were read last. */
  void readFull(int size, SlowRates slow, float[] into) {
    System.arraycopy(isBoundary() ? within : local, 0, into, 0, size);
    // Few entries are below the most that their slow resistances could raise them to.
    if (!isBoundary()) {
      waysToBulk(size, nearEnd, bits, across);
      waysToBulk(size, farEnd, bits, price);
      addAndScaleInPlace(size, price, budget.slow(), across);
    }
    Columns.toBits(size, into, places);
    Columns.toBits(size, across, bits);
    flagBelowInPlace(size, bits, places);
    int count = Columns.listInPlace(size, places);
    Columns.lookUp(count, tile.near, places, bits);
    Columns.lookUp(count, tile.far, places, other);
    Columns.lookUp(count, into, places, price);
    slow.raiseInPlace(count, bits, other, price);
    put(count, price, places, into);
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

  private static void prices(int size, int[] end, int lowest, int[] bits, float[] into) {
    Hoist.arrays(end, bits);
    for (int i = 0; i < size; i++) {
      bits[i] = Magnitudes.bitsOf(Ends.priceIn(end[i], lowest));
    }
    Columns.toFloats(size, bits, into);
  }

  private static void waysToBulk(int size, int[] end, int[] bits, float[] into) {
    Hoist.arrays(end, bits);
    for (int i = 0; i < size; i++) {
      bits[i] = Crossing.bitsOf(end[i] & 0xff);
    }
    Columns.toFloats(size, bits, into);
  }

  private static void readGhosts(int size, int[] end, int[] vouchedBits, int[] bank) {
    Hoist.arrays(end, vouchedBits, bank);
    for (int i = 0; i < size; i++) {
      vouchedBits[i] = CrossBankBound.bitsOfResistance(end[i] >>> Byte.SIZE & 0xff);
      bank[i] = end[i] & 0xff;
    }
  }

  private static void flagBelowInPlace(int size, int[] limit, int[] bits) {
    Hoist.arrays(limit, bits);
    for (int i = 0; i < size; i++) {
      bits[i] = (bits[i] - limit[i]) >>> 31;
    }
  }

  private static void put(int count, float[] values, int[] places, float[] into) {
    Hoist.arrays(values, places, into);
    for (int i = 0; i < count; i++) {
      into[places[i]] = values[i];
    }
  }

  /** As in a measurement, a ghost has its pairs in the share and the credit for those elsewhere. */
  private static void vouchInPlace(
      int size, float[] vouched, float factor, float credit, float[] root, float[] rate) {
    Hoist.arrays(vouched, root, rate);
    for (int i = 0; i < size; i++) {
      root[i] = 1 / (float) Math.sqrt(1 / (root[i] * root[i]) + credit / vouched[i]);
      rate[i] = Math.max(rate[i], factor * vouched[i]);
    }
  }

  private static void addAndScaleInPlace(int size, float[] term, float factor, float[] sum) {
    Hoist.arrays(term, sum);
    for (int i = 0; i < size; i++) {
      sum[i] = (sum[i] + term[i]) * factor;
    }
  }

  static void multiply(int size, float[] a, float[] b, float[] into) {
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
