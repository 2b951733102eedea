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
 *
 * <p>No rate need be exact, so long as both ends agree on it. All are worked out in {@linkplain
 * Magnitudes briefs}, where a product is a sum and a root a shift.
 */
final class EdgeRates {
  private static final int PRICING_SWEEPS = 2;
  private static final int MAX_PRICE_MOVE = 4;

  /** Prices are whole numbers, of which this is the first. */
  private static final int FIRST_PRICE = 64;

  private static final int PRICE_BITS = 11;
  private static final int MAX_PRICE = FIRST_PRICE * MAX_PRICE_MOVE * MAX_PRICE_MOVE;

  // All that a rate needs of one end is a single long, so that reading it is one cache miss. Above
  // the price lie a flag, three briefs and another flag.

  /** Set if a weak cut may raise the rate of one of the vertex's edges. */
  private static final long BEHIND_CUT = 1L << PRICE_BITS;

  /**
   * The rate that this end's part of the route through both bulks needs: for a payer to reach its
   * bulk, and for a ghost that is vouched for, the crossing and its allowance.
   */
  private static final int LEG = 15;

  /** The resistance in the whole graph, which for a ghost with a class may be less than here. */
  private static final int LIKELY = LEG + Character.SIZE;

  private static final int LOCAL = LIKELY + Character.SIZE;
  private static final long GHOST = Long.MIN_VALUE;

  private final Graph share;
  private final Resistances resistances;
  private final Budget budget;
  private final long[] ends;

  // The budget's factors, as steps of briefs.
  private final int singleStep;
  private final int varianceStep;
  private final int classStep;
  private final int[] stepOfPrices = new int[1 << (PRICE_BITS + 1)];

  /** By slot, a factor on the rates of its edges. There is none until the first repair. */
  private float @Nullable [] caution;

  private EdgeRates(Graph share, Resistances resistances, Budget budget) {
    this.share = share;
    this.resistances = resistances;
    this.budget = budget;
    this.ends = new long[share.slots()];
    this.singleStep = Magnitudes.step(budget.single());
    this.varianceStep = Magnitudes.step(budget.slow() * WeakCuts.LEAST_SLOWNESS);
    // A class is rounded up to a power of two, by half an octave on average.
    this.classStep = Magnitudes.step(budget.ghost()) + Magnitudes.AN_OCTAVE / 2;
    for (int prices = 1; prices <= 2 * MAX_PRICE; prices++) {
      stepOfPrices[prices] = Magnitudes.step(budget.firstPrice() * prices / FIRST_PRICE) / 2;
    }
  }

  /** The rates as they are before any peer has vouched for a ghost. Collective. */
  static EdgeRates of(Graph share, Resistances resistances, byte[] ghostBank, Budget budget) {
    EdgeRates rates = new EdgeRates(share, resistances, budget);
    Sweep.slots(
        share,
        (from, to) -> {
          for (int slot = from; slot < to; slot++) {
            rates.ends[slot] = rates.describe(slot, ghostBank[slot] != Sparsifier.OWN);
          }
        });
    int[] price = new int[share.slots()];
    for (int sweep = 0; sweep < PRICING_SWEEPS; sweep++) {
      rates.reprice(price);
    }
    return rates;
  }

  private long describe(int slot, boolean isGhost) {
    float local = resistances.local(slot);
    float harmless = local * budget.single() / budget.slow();
    long toBulk = Magnitudes.brief(budget.slow() * resistances.toBulk()[slot]);
    return (isGhost ? GHOST : toBulk << LEG)
        | (long) Magnitudes.brief(local) << LOCAL
        | (long) Magnitudes.brief(local) << LIKELY
        | (resistances.cuts().isBehindCut(slot, harmless) ? BEHIND_CUT : 0)
        | FIRST_PRICE;
  }

  /** Lowers the rates of boundary edges by what the peers have said. No other rate changes. */
  void vouchInPlace(CrossBankBound bound) {
    Sweep.slots(
        share,
        (from, to) -> {
          for (int slot = from; slot < to; slot++) {
            long likely = Magnitudes.brief(bound.vouched(slot));
            if (likely < field(ends[slot], LOCAL)) {
              float leg = Math.max(budget.ghost() * bound.vouched(slot), bound.crossingRate(slot));
              ends[slot] += (likely - field(ends[slot], LIKELY)) << LIKELY;
              ends[slot] |= (long) Magnitudes.brief(leg) << LEG;
            }
          }
        });
  }

  private void reprice(int[] price) {
    Sweep.rows(
        share,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            // A leaf's price decides nothing, as its edge is a bridge in the share.
            boolean isLeaf = share.start()[v + 1] - share.start()[v] == 1;
            price[v] = isLeaf ? FIRST_PRICE : Math.round(price(ends[v]) * priceMove(v));
          }
        });
    share.refresh(price);
    Sweep.slots(
        share,
        (from, to) -> {
          for (int slot = from; slot < to; slot++) {
            ends[slot] += price[slot] - price(ends[slot]);
          }
        });
  }

  /**
   * Slow resistances are left out, which can only make a price too high. So that nothing here waits
   * for the peers, a ghost is taken to be at least as well connected as its payer, and to get the
   * allowance for that unless the share asks less.
   */
  private float priceMove(int v) {
    int[] target = share.target();
    float[] weight = share.weight();
    long near = ends[v];
    int here = field(near, LOCAL);
    float twiceAdded = 0;
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      long far = ends[target[e]];
      int beyond = Math.min(field(far, LOCAL), here | (char) (~far >> (Long.SIZE - 1)));
      int scale = (here + beyond) >> 1;
      int allowance = Math.min(field(far, LOCAL) + singleStep, beyond + classStep);
      int rate = Math.max(localRate(here, beyond, price(near) + price(far)), allowance);
      float scaled = weight[e] * Magnitudes.value(scale);
      float gap = Magnitudes.ratio(scale, rate) - scaled;
      twiceAdded += scaled * (gap + Math.abs(gap));
    }
    // Variance falls as the root of the price at least, and faster as edges come to be kept whole.
    float excess = Float.isNaN(twiceAdded) ? 1 : twiceAdded / 2 / budget.rowVariance();
    return Math.clamp(excess * (float) Math.sqrt(excess), 1f / MAX_PRICE_MOVE, MAX_PRICE_MOVE);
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

  /**
   * Writes the rate of each entry of v's row, from place zero on. It is the same from either end,
   * and may be infinite. It is negated where an error costs the far end more: a ghost most, and
   * otherwise the end with the higher resistance. Both arrays are at least as long as the row.
   */
  void ofRow(int v, float[] rates, int[] scratch) {
    ofRow(v, rates, scratch, 0);
  }

  /** The same for an own account, but its boundary edges get minus zero. */
  void ofInnerEdges(int v, float[] rates, int[] scratch) {
    ofRow(v, rates, scratch, GHOST);
  }

  private void ofRow(int v, float[] rates, int[] scratch, long skipped) {
    int first = share.start()[v];
    for (int i = 0, count = ofPlainEntries(v, rates, scratch); i < count; i++) {
      int e = scratch[i];
      rates[e - first] = (ends[share.target()[e]] & skipped) != 0 ? -0f : ofEntry(v, e);
    }
    for (int e = first; caution != null && e < share.start()[v + 1]; e++) {
      rates[e - first] *= Math.max(caution[v], caution[share.target()[e]]);
    }
  }

  /**
   * The common case, in a loop without branches. Lists the entries that need more care, for a
   * ghost, a cut or a tie, and returns their number.
   */
  private int ofPlainEntries(int v, float[] rates, int[] others) {
    int[] target = share.target();
    char[] variance = resistances.variance();
    long near = ends[v];
    int count = 0;
    for (int first = share.start()[v], end = share.start()[v + 1], e = first; e < end; e++) {
      long far = ends[target[e]];
      int lead = lead(near, far);
      int rate = Math.min(withoutCuts(near, far, variance[e]), Magnitudes.INFINITE);
      rates[e - first] = Magnitudes.withSignOf(lead, Magnitudes.value(rate));
      others[count] = e;
      count +=
          Math.min(
              1,
              Long.bitCount((near | far) & (GHOST | BEHIND_CUT)) + ((Math.abs(lead) - 1) >>> 31));
    }
    return count;
  }

  private float ofEntry(int v, int e) {
    int u = share.target()[e];
    long near = ends[v];
    long far = ends[u];
    int within = withoutCuts(near, far, resistances.variance()[e]);
    int across = across(near, far);
    float rate = Magnitudes.value(Math.min(within, across));
    // No cut between two own accounts matters more than the way to the bulk from one of them.
    boolean remote = (near | far) < 0 || Math.max(field(near, LEG), field(far, LEG)) > within;
    if (((near | far) & BEHIND_CUT) != 0 && remote && within < across) {
      rate = Math.clamp(slowRate(v, u, e), rate, Magnitudes.value(across));
    }
    int lead = lead(near, far);
    return Magnitudes.withSignOf(lead == 0 ? share.globalId(v) - share.globalId(u) : lead, rate);
  }

  /** Positive if an error costs the near end more. */
  private static int lead(long near, long far) {
    return (int) (near >>> LOCAL) - (int) (far >>> LOCAL);
  }

  /** Whether the rate of an entry of v's row rests on what v's bank has said of v. */
  boolean restsOnPeer(int v, int u, int e) {
    if (!isVouchedFor(v)) {
      return false;
    }
    int across = across(ends[v], ends[u]);
    return across < withoutCuts(ends[v], ends[u], resistances.variance()[e])
        || Magnitudes.value(across) < slowRate(v, u, e);
  }

  boolean isGhost(int slot) {
    return ends[slot] < 0;
  }

  /**
   * Whether a slot is a ghost that its own bank knows to be better connected than it looks here.
   */
  boolean isVouchedFor(int slot) {
    return field(ends[slot], LIKELY) < field(ends[slot], LOCAL);
  }

  private float slowRate(int v, int u, int e) {
    return budget.slow() * resistances.slow(v, u, e);
  }

  /** The rate that the share justifies by itself, if no weak cut lies between the ends. */
  private int withoutCuts(long near, long far, int variance) {
    int local = localRate(field(near, LOCAL), field(far, LOCAL), price(near) + price(far));
    return Math.max(local, variance + varianceStep);
  }

  /** The rate that the route through both banks' bulks justifies; infinite if there is none. */
  private int across(long near, long far) {
    if ((near | far) >= 0) {
      return Magnitudes.INFINITE;
    }
    long ghost = near < 0 ? near : far;
    long payer = near < 0 ? far : near;
    int likely = field(ghost, LIKELY);
    int local = localRate(field(payer, LOCAL), likely, price(payer) + FIRST_PRICE);
    int rate = Math.max(local, Math.max(field(ghost, LEG), field(payer, LEG)));
    return likely < field(ghost, LOCAL) ? Math.min(rate, Magnitudes.INFINITE) : Magnitudes.INFINITE;
  }

  private int localRate(int resistance, int otherResistance, int prices) {
    return Math.max(
        ((resistance + otherResistance) >> 1) + stepOfPrices[prices],
        Math.max(resistance, otherResistance) + singleStep);
  }

  private static int field(long end, int place) {
    return (char) (end >>> place);
  }

  private static int price(long end) {
    return (int) end & ((1 << PRICE_BITS) - 1);
  }
}
