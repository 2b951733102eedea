package org.crosscut.spectral.sparsify;

import java.util.Arrays;
import org.crosscut.graph.Graph;
import org.jspecify.annotations.Nullable;

/**
 * The rate of each edge: one lighter than 1/rate is kept with probability weight times rate.
 *
 * <p>Once degrees are fitted, a sample's error is the norm of a random matrix whose entry for an
 * edge is the change in its weight times &radic;(&rho;<sub>u</sub>&rho;<sub>v</sub>), with &rho;
 * the local resistance. That norm is about twice the root of a row's variance. The fewest edges
 * that hold every row to one variance have rates &radic;((&pi;<sub>u</sub> + &pi;<sub>v</sub>)
 * &rho;<sub>u</sub>&rho;<sub>v</sub>), where the <em>price</em> &pi; is the Lagrange multiplier of
 * a vertex's row. A vertex whose weight lies in a few edges, which are kept whole, gets a low
 * price. One with many light edges gets a high one.
 */
final class EdgeRates {
  private static final int PRICING_SWEEPS = 2;
  private static final float MAX_PRICE_MOVE = 4;

  // All that a rate needs of one end is a single long, so that reading it is one cache miss. These
  // are the places of its fields, which are briefs.

  /** The price, without its last bit. */
  private static final int PRICE_BITS = 15;

  /** The rate for the slow resistance to the bulk. No edge needs more than its two ends' sum. */
  private static final int REMOTENESS = PRICE_BITS;

  /** The root of the resistance in the whole graph, which for a ghost with a class may be less. */
  private static final int LIKELY_ROOT = REMOTENESS + Character.SIZE;

  /** The root of the local resistance, as a product of two resistances could overflow. */
  private static final int ROOT = LIKELY_ROOT + Character.SIZE;

  private static final long GHOST = 1L << (ROOT + Character.SIZE);

  private final Graph share;
  private final Resistances resistances;
  private final char[] variance;
  private final long[] ends;
  private final float rowVariance;
  private final float firstPrice;
  private final float singleRate;
  private final float slowRate;
  private final float ghostRate;

  /** By slot, a factor on the rates of its edges. There is none until the first repair. */
  private float @Nullable [] caution;

  private EdgeRates(Graph share, Resistances resistances, Budget budget) {
    this.share = share;
    this.resistances = resistances;
    this.variance = resistances.variance();
    this.ends = new long[share.slots()];
    this.rowVariance = budget.rowVariance();
    this.firstPrice = budget.firstPrice();
    this.singleRate = budget.single();
    this.slowRate = budget.slow();
    this.ghostRate = budget.ghost();
  }

  /** Collective. */
  static EdgeRates of(Graph share, Resistances resistances, CrossBankBound bound, Budget budget) {
    EdgeRates rates = new EdgeRates(share, resistances, budget);
    Sweep.slots(
        share,
        (from, to) -> {
          for (int slot = from; slot < to; slot++) {
            rates.ends[slot] = rates.describe(slot, bound) | priceField(rates.firstPrice);
          }
        });
    float[] price = new float[share.slots()];
    for (int sweep = 0; sweep < PRICING_SWEEPS; sweep++) {
      rates.reprice(price);
    }
    return rates;
  }

  private long describe(int slot, CrossBankBound bound) {
    float local = resistances.local()[slot];
    float likely = local;
    if (bound.isGhost(slot)) {
      // A narrow crossing to the ghost's bank counts as a worse class.
      likely = Math.min(local, Math.max(bound.vouched(slot), bound.crossingRate(slot) / ghostRate));
    }
    return (bound.isGhost(slot) ? GHOST : 0)
        | (long) Magnitudes.brief((float) Math.sqrt(local)) << ROOT
        | (long) Magnitudes.brief((float) Math.sqrt(likely)) << LIKELY_ROOT
        | (long) Magnitudes.brief(slowRate * resistances.toBulk()[slot]) << REMOTENESS;
  }

  private void reprice(float[] price) {
    Sweep.rows(
        share,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            price[v] = price(ends[v]) * priceMove(v);
          }
        });
    share.roundAndRefresh(price, 1);
    Sweep.slots(
        share,
        (from, to) -> {
          for (int slot = from; slot < to; slot++) {
            ends[slot] = ends[slot] >>> PRICE_BITS << PRICE_BITS | priceField(price[slot]);
          }
        });
  }

  /** Weak cuts are left out, which can only make a price too high. */
  private float priceMove(int v) {
    int[] target = share.target();
    float[] weight = share.weight();
    int first = share.start()[v];
    int end = share.start()[v + 1];
    if (end - first == 1) {
      return 1;
    }
    long near = ends[v];
    float added = 0;
    for (int e = first; e < end; e++) {
      long far = ends[target[e]];
      float scale = field(near, LIKELY_ROOT) * field(far, LIKELY_ROOT);
      float scaled = weight[e] * scale;
      float rate = withoutCuts(near, far, e);
      if (isVouchedFor(near) | isVouchedFor(far)) {
        rate = Math.min(rate, across(near, far));
      }
      added += scaled * Magnitudes.max(0, scale / rate - scaled);
    }
    // Variance falls as the root of the price at least, and faster as edges come to be kept whole.
    float excess = Float.isNaN(added) ? 1 : added / rowVariance;
    return Math.clamp(excess * (float) Math.sqrt(excess), 1 / MAX_PRICE_MOVE, MAX_PRICE_MOVE);
  }

  /** Multiplies the rates at each owned vertex. Collective. */
  void raiseInPlace(float[] factor) {
    float[] raised = Arrays.copyOf(factor, share.slots());
    for (int v = 0; caution != null && v < share.owned(); v++) {
      raised[v] *= caution[v];
    }
    share.refresh(raised, 1);
    caution = raised;
  }

  /** The rate of entry e, between v and u. It is the same from either end, and may be infinite. */
  float rate(int v, int u, int e) {
    long near = ends[v];
    long far = ends[u];
    float rate = withoutCuts(near, far, e);
    float ceiling = Float.POSITIVE_INFINITY;
    if (isVouchedFor(near) | isVouchedFor(far)) {
      ceiling = across(near, far);
    }
    if (rate >= ceiling) {
      rate = ceiling;
    } else if (field(near, REMOTENESS) + field(far, REMOTENESS) > rate) {
      rate = Math.min(ceiling, Math.max(rate, slowRate * resistances.slow(v, u, e)));
    }
    return caution == null ? rate : rate * Math.max(caution[v], caution[u]);
  }

  /** Whether the rate of an entry of v's row rests on what v's bank has said of v. */
  boolean restsOnPeer(int v, int u, int e) {
    if (!isVouchedFor(v)) {
      return false;
    }
    float across = across(ends[v], ends[u]);
    return across < withoutCuts(ends[v], ends[u], e)
        || across < slowRate * resistances.slow(v, u, e);
  }

  /**
   * Whether a slot is a ghost that its own bank knows to be better connected than it looks here.
   */
  boolean isVouchedFor(int slot) {
    return isVouchedFor(ends[slot]);
  }

  private static boolean isVouchedFor(long end) {
    return (char) (end >>> LIKELY_ROOT) != (char) (end >>> ROOT);
  }

  /**
   * One if an error costs v more than its neighbour u, and else zero. It costs a ghost most, and
   * otherwise the end with the higher resistance.
   */
  int oneIfFrailer(int v, int u) {
    long lead = (ends[u] >>> ROOT) - (ends[v] >>> ROOT);
    return lead == 0 ? (share.globalId(u) - share.globalId(v)) >>> 31 : (int) (lead >>> 63);
  }

  /** The rate that the share justifies by itself, if no weak cut lies between the ends. */
  private float withoutCuts(long near, long far, int e) {
    return Magnitudes.max(
        localRate(field(near, ROOT), field(far, ROOT), price(near) + price(far)),
        slowRate * WeakCuts.LEAST_SLOWNESS * Magnitudes.value(variance[e]));
  }

  /** The rate that the route through both banks' bulks justifies. One end is a ghost. */
  private float across(long near, long far) {
    long ghost = near < 0 ? near : far;
    long payer = near < 0 ? far : near;
    float likely = field(ghost, LIKELY_ROOT);
    float local = localRate(field(payer, ROOT), likely, price(payer) + firstPrice);
    float allowance = ghostRate * likely * likely;
    return Magnitudes.max(Magnitudes.max(local, allowance), field(payer, REMOTENESS));
  }

  private float localRate(float root, float otherRoot, float prices) {
    float larger = Magnitudes.max(root, otherRoot);
    return Magnitudes.max(
        (float) Math.sqrt(prices) * (root * otherRoot), singleRate * larger * larger);
  }

  private static float field(long end, int place) {
    return Magnitudes.value((char) (end >>> place));
  }

  private static float price(long end) {
    return Magnitudes.value((char) (end << 1));
  }

  private static long priceField(float price) {
    return (long) Magnitudes.brief(price) >>> 1;
  }
}
