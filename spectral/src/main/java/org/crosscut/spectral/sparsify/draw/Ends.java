package org.crosscut.spectral.sparsify.draw;

import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.spectral.sparsify.Budget;
import org.crosscut.spectral.sparsify.boundary.CrossBankBound;
import org.crosscut.spectral.sparsify.boundary.Crossing;
import org.crosscut.spectral.sparsify.boundary.Peers;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.slow.SlowResistances;

/**
 * What the {@link ChunkRates} need of each vertex, in one int, so that a far end costs one cache
 * miss.
 *
 * <p>Once degrees are fitted, a sample's error is the norm of a random matrix whose entry for an
 * edge is the change in its weight times &radic;(&rho;<sub>u</sub>&rho;<sub>v</sub>), with &rho;
 * the local resistance. That norm is about twice the root of a row's variance. The fewest edges
 * that hold every row to one variance have rates &radic;((&pi;<sub>u</sub> + &pi;<sub>v</sub>)
 * &rho;<sub>u</sub>&rho;<sub>v</sub>), where the <em>price</em> &pi; is the Lagrange multiplier of
 * a vertex's row. A vertex whose weight lies in a few edges, which are kept whole, gets a low
 * price. One with many light edges gets a high one. Ghosts all have the budget's first price.
 *
 * @param table by vertex. The upper half is the brief of &radic;&rho;. Below it an own account has
 *     the code of its price, and then the octave above its slow resistance to the bulk. A ghost has
 *     its class and then its bank. A class that says no more than the share does is left out.
 */
public record Ends(
    int[] table, int own, CrossBankBound bound, SlowResistances slow, Budget budget) {
  /** A price's code counts steps of 2<sup>this</sup> in its brief, and so spans 32 octaves. */
  private static final int PRICE_SHIFT = 5;

  private static final int FIRST_PRICE_CODE = 32;
  private static final int GRAIN = 1 << 16;

  /**
   * Has both exchanges with the peers. Collective.
   *
   * @param room becomes the table. A new one of a large bank's size takes a second to clear.
   */
  public static Ends of(
      Pairs share, SlowResistances slow, char[] local, Peers peers, Budget budget, int[] room) {
    CrossBankBound bound = new CrossBankBound(share, local, slow, peers, budget);
    Ends ends = new Ends(room, share.own(), bound, slow, budget);
    Pricing pricing = new Pricing(share, ends);
    bound.classify(
        share,
        peers,
        () -> {
          Parallel.forRange(ends.own, GRAIN, ends::fill);
          pricing.begin(share);
        });
    Parallel.forRange(
        share.vertices() - ends.own,
        GRAIN,
        (from, to) -> ends.fill(ends.own + from, ends.own + to));
    pricing.settle(share);
    return ends;
  }

  private void fill(int from, int to) {
    for (int v = from; v < to; v++) {
      int lower =
          v < own
              ? FIRST_PRICE_CODE << Byte.SIZE | Crossing.octaveAbove(slow.toBulk(v))
              : bound.classOf(v) << Byte.SIZE | bound.bankOf(v);
      table[v] = Magnitudes.rootBrief(bound.local(v)) << Character.SIZE | lower;
    }
  }

  /** The brief of the price with the code zero. */
  int lowestPrice() {
    return Magnitudes.brief(budget.firstPrice()) - (FIRST_PRICE_CODE << PRICE_SHIFT);
  }

  /** The brief of the price in an own account's int. */
  static int priceIn(int end, int lowestPrice) {
    return lowestPrice + ((end >>> Byte.SIZE & 0xff) << PRICE_SHIFT);
  }

  /** The inverse of the local resistance. */
  float conductance(int v) {
    float root = 1 / Magnitudes.value(table[v] >>> Character.SIZE);
    return root * root;
  }

  /** One for a ghost that its own bank knows to be better connected than it looks here. */
  int oneIfVouchedFor(int v) {
    return (own - 1 - v & -(table[v] & 0xff00)) >>> 31;
  }

  /** The code of an own account's price times a factor. */
  byte priceTimes(int v, float factor, int lowestPrice) {
    int above =
        Magnitudes.brief(Magnitudes.value(priceIn(table[v], lowestPrice)) * factor) - lowestPrice;
    return (byte) Math.max(0, Math.min((above + (1 << PRICE_SHIFT) / 2) >> PRICE_SHIFT, 0xff));
  }

  /** Takes the codes of all own accounts' prices. */
  void adopt(byte[] price) {
    Parallel.forRange(price.length, GRAIN, (from, to) -> adopt(price, from, to, table));
  }

  private static void adopt(byte[] price, int from, int to, int[] table) {
    Hoist.arrays(price, table);
    for (int v = from; v < to; v++) {
      table[v] = table[v] & ~0xff00 | (price[v] & 0xff) << Byte.SIZE;
    }
  }
}
