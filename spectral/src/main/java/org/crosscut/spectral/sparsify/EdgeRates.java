package org.crosscut.spectral.sparsify;

import org.crosscut.graph.Graph;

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

  // A slot's four numbers lie together, so that reading them is one cache miss.

  /** The root of the local resistance, as a product of two resistances could overflow. */
  private static final int ROOT = 0;

  /** The same in the whole graph, which for a ghost with a class may be less. */
  private static final int LIKELY_ROOT = 1;

  private static final int PRICE = 2;

  /** A factor on the rates of the slot's edges, which repairs raise. */
  private static final int CAUTION = 3;

  private static final int WIDTH = 4;

  private final Graph share;
  private final Resistances resistances;
  private final CrossBankBound bound;
  private final Budget budget;
  private final float[] bySlot;

  private EdgeRates(Graph share, Resistances resistances, CrossBankBound bound, Budget budget) {
    this.share = share;
    this.resistances = resistances;
    this.bound = bound;
    this.budget = budget;
    this.bySlot = new float[Math.multiplyExact(share.slots(), WIDTH)];
    Sweep.upTo(
        share.slots(),
        slot -> {
          bySlot[slot * WIDTH + ROOT] = (float) Math.sqrt(resistances.local()[slot]);
          bySlot[slot * WIDTH + LIKELY_ROOT] =
              Math.min(root(slot), (float) Math.sqrt(bound.vouched(slot)));
          bySlot[slot * WIDTH + PRICE] = budget.firstPrice();
          bySlot[slot * WIDTH + CAUTION] = 1;
        });
  }

  /** Collective. */
  static EdgeRates of(Graph share, Resistances resistances, CrossBankBound bound, Budget budget) {
    EdgeRates rates = new EdgeRates(share, resistances, bound, budget);
    float[] move = new float[share.owned()];
    for (int sweep = 0; sweep < PRICING_SWEEPS; sweep++) {
      Sweep.rows(share, rates::prefetch, v -> move[v] = rates.priceMove(v));
      rates.multiply(PRICE, move);
    }
    return rates;
  }

  private float priceMove(int v) {
    int[] target = share.target();
    float[] weight = share.weight();
    float variance = 0;
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      int u = target[e];
      float scale = likelyRoot(v) * likelyRoot(u);
      float scaled = weight[e] * scale;
      float quantum = scale / rate(v, u, e);
      variance += scaled * Math.max(0, quantum - scaled);
    }
    // Variance falls as the root of the price at least, and faster as edges come to be kept whole.
    float excess = Float.isNaN(variance) ? 1 : variance / budget.rowVariance();
    return Math.clamp(excess * (float) Math.sqrt(excess), 1 / MAX_PRICE_MOVE, MAX_PRICE_MOVE);
  }

  /** Multiplies the rates at each owned vertex. Collective. */
  void raiseInPlace(float[] factor) {
    multiply(CAUTION, factor);
  }

  private void multiply(int field, float[] factor) {
    Sweep.rows(share, v -> bySlot[v * WIDTH + field] *= factor[v]);
    share.refresh(bySlot, WIDTH);
  }

  /** The rate of entry e, between v and u. It is the same from either end, and may be infinite. */
  float rate(int v, int u, int e) {
    float within = within(v, u, e);
    if (isVouchedFor(v)) {
      return Math.min(within, across(u, v));
    }
    return isVouchedFor(u) ? Math.min(within, across(v, u)) : within;
  }

  /** Whether the rate of an entry of v's row rests on what v's bank has said of v. */
  boolean restsOnPeer(int v, int u, int e) {
    return isVouchedFor(v) && across(u, v) < within(v, u, e);
  }

  /**
   * Whether a slot is a ghost that its own bank knows to be better connected than it looks here.
   */
  boolean isVouchedFor(int slot) {
    return likelyRoot(slot) < root(slot);
  }

  /** The rate that the share justifies by itself. */
  private float within(int v, int u, int e) {
    float local = localRate(root(v), root(u), price(v) + price(u));
    return Math.max(local, budget.slow() * resistances.slow()[e]) * caution(v, u);
  }

  /** The rate that the route through both banks' bulks justifies. */
  private float across(int payer, int ghost) {
    float ends = localRate(root(payer), likelyRoot(ghost), price(payer) + budget.firstPrice());
    float middle = Math.max(budget.slow() * resistances.toBulk()[payer], bound.crossingRate(ghost));
    float allowance = budget.ghost() * bound.vouched(ghost);
    return Math.max(Math.max(ends, middle), allowance) * caution(payer, ghost);
  }

  /** The root of a slot's local resistance. */
  float root(int slot) {
    return bySlot[slot * WIDTH + ROOT];
  }

  void prefetch(int from, int to) {
    Prefetch.neighbours(share, from, to, bySlot, WIDTH);
  }

  private float likelyRoot(int slot) {
    return bySlot[slot * WIDTH + LIKELY_ROOT];
  }

  private float price(int slot) {
    return bySlot[slot * WIDTH + PRICE];
  }

  private float caution(int v, int u) {
    return Math.max(bySlot[v * WIDTH + CAUTION], bySlot[u * WIDTH + CAUTION]);
  }

  private float localRate(float root, float otherRoot, float prices) {
    float larger = Math.max(root, otherRoot);
    return Math.max(
        (float) Math.sqrt(prices) * (root * otherRoot), budget.single() * larger * larger);
  }
}
