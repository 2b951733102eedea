package org.crosscut.spectral.sparsify.draw;

import java.util.Arrays;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.Budget;
import org.crosscut.spectral.sparsify.Sparsifier;
import org.crosscut.spectral.sparsify.hierarchy.WeakCuts;
import org.crosscut.spectral.sparsify.resistance.CrossBankBound;
import org.crosscut.spectral.sparsify.resistance.Resistances;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.rows.Strip;
import org.crosscut.spectral.sparsify.rows.Sweep;
import org.jspecify.annotations.Nullable;

/**
 * The rate of each edge: one lighter than 1/rate is kept with probability weight times rate. It is
 * what the {@link Prices} or the slow resistance ask, and for a boundary edge at most what the
 * route through both banks' bulks does.
 *
 * <p>No rate need be exact, so long as both ends agree on it. All are worked out in {@linkplain
 * Magnitudes briefs}, where a product is a sum and a root a shift. A rate may be infinite. It is
 * negated in the row of the end that an error {@linkplain Ends#lead costs less}.
 */
public final class EdgeRates {
  private final Graph share;
  private final Resistances resistances;
  private final Budget budget;
  private final Prices prices;
  private final int varianceStep;

  /** By slot; see {@link Ends}. */
  private final int[] ends;

  /**
   * By slot, the rate that this end's part of the route through both bulks needs: for a payer to
   * reach its bulk, and for a ghost that is vouched for, the crossing and its allowance.
   */
  private final char[] leg;

  /** By slot, the resistance in the whole graph, which for a ghost may be less than here. */
  private final char[] likely;

  /** By slot, a factor on the rates of its edges. There is none until the first repair. */
  private float @Nullable [] caution;

  private EdgeRates(Graph share, Resistances resistances, Budget budget) {
    this.share = share;
    this.resistances = resistances;
    this.budget = budget;
    this.prices = new Prices(budget);
    this.varianceStep = Magnitudes.step(budget.slow() * WeakCuts.LEAST_SLOWNESS);
    this.ends = new int[share.slots()];
    this.leg = new char[share.slots()];
    this.likely = new char[share.slots()];
  }

  /** The rates as they are before any peer has vouched for a ghost. Collective. */
  public static EdgeRates of(
      Graph share, Resistances resistances, byte[] ghostBank, Budget budget) {
    EdgeRates rates = new EdgeRates(share, resistances, budget);
    Sweep.slots(
        share,
        (from, to) -> {
          for (int slot = from; slot < to; slot++) {
            rates.describe(slot, ghostBank[slot] != Sparsifier.OWN);
          }
        });
    rates.prices.settleInPlace(share, rates.ends);
    return rates;
  }

  private void describe(int slot, boolean isGhost) {
    float local = resistances.local(slot);
    float harmless = local * budget.single() / budget.slow();
    likely[slot] = Magnitudes.brief(local);
    leg[slot] = isGhost ? 0 : Magnitudes.brief(budget.slow() * resistances.toBulk()[slot]);
    int flags =
        (isGhost ? Ends.GHOST : 0)
            | (isGhost || leg[slot] > prices.least(likely[slot]) ? Ends.FAR_FROM_BULK : 0)
            | (resistances.cuts().isBehindCut(slot, harmless) ? Ends.BEHIND_CUT : 0);
    ends[slot] = Ends.of(likely[slot], flags, Prices.FIRST);
  }

  /** Lowers the rates of boundary edges by what the peers have said. No other rate changes. */
  public void vouchInPlace(CrossBankBound bound) {
    Sweep.slots(
        share,
        (from, to) -> {
          for (int slot = from; slot < to; slot++) {
            float vouched = bound.vouched(slot);
            if (Magnitudes.brief(vouched) < likely[slot]) {
              likely[slot] = Magnitudes.brief(vouched);
              leg[slot] =
                  Magnitudes.brief(
                      Magnitudes.max(budget.ghost() * vouched, bound.crossingRate(slot)));
            }
          }
        });
  }

  /** Multiplies the rates at each owned vertex. Collective. */
  public void raiseInPlace(float[] factor) {
    float[] raised = Arrays.copyOf(factor, share.slots());
    for (int v = 0; caution != null && v < share.owned(); v++) {
      raised[v] *= caution[v];
    }
    share.refresh(raised, 1);
    caution = raised;
  }

  /** The rate of entry e of v's row. */
  float of(int v, int e) {
    int u = share.target()[e];
    int near = ends[v];
    int far = ends[u];
    int within = withoutCuts(near, far, resistances.variance()[e]);
    int across = (near | far) >= 0 ? Magnitudes.INFINITE : near < 0 ? across(v, u) : across(u, v);
    float rate = Magnitudes.value(Math.min(within, across));
    if (within < across && Ends.oneIfCutMatters(near, far) > 0) {
      // No cut between two own accounts matters more than the way to the bulk from one of them.
      if ((near | far) < 0 || Math.max(leg[v], leg[u]) > within) {
        rate = Math.clamp(slowRate(v, u, e), rate, Magnitudes.value(across));
      }
    }
    rate *= caution == null ? 1 : Math.max(caution[v], caution[u]);
    return Magnitudes.withSignOf(lead(v, u), rate);
  }

  /** Whether an error on their edge costs v more than u, so that its rate there is positive. */
  boolean decides(int v, int u) {
    return lead(v, u) > 0;
  }

  private int lead(int v, int u) {
    int lead = Ends.lead(ends[v], ends[u]);
    return lead == 0 ? share.globalId(v) - share.globalId(u) : lead;
  }

  /** Gives the same rates a strip at a time, but zero for boundary edges. One thread uses it. */
  final class Inner {
    private final Strip strip;
    private final int[] near;
    private final int[] far;
    private final int[] rate;
    private final int[] scratch;

    Inner(Strip strip) {
      this.strip = strip;
      this.near = strip.newInts();
      this.far = strip.newInts();
      this.rate = strip.newInts();
      this.scratch = strip.newInts();
    }

    void write(float[] into) {
      strip.near(ends, near);
      strip.far(ends, far);
      strip.read(resistances.variance(), scratch);
      prices.steps(strip.size(), near, far, rate);
      withoutCutsInPlace(strip.size(), near, far, scratch, rate);
      signInPlace(strip.size(), near, far, rate);
      strip.asFloats(rate, into);
      flagUnusual(strip.size(), near, far, caution == null ? 0 : 1, scratch);
      for (int i = 0, count = strip.listInPlace(scratch), v = strip.firstRow(); i < count; i++) {
        v = strip.rowOf(scratch[i], v);
        into[scratch[i]] = of(v, strip.first() + scratch[i]);
      }
    }
  }

  private void withoutCutsInPlace(int size, int[] near, int[] far, int[] variance, int[] step) {
    for (int i = 0; i < size; i++) {
      step[i] = withoutCuts(near[i], far[i], variance[i], step[i]);
    }
  }

  /** Turns briefs into the bits of signed rates. */
  private static void signInPlace(int size, int[] near, int[] far, int[] rate) {
    for (int i = 0; i < size; i++) {
      int bits = Magnitudes.bitsOf(Math.min(rate[i], Magnitudes.INFINITE));
      int sign = Ends.lead(near[i], far[i]) & Integer.MIN_VALUE;
      rate[i] = (bits | sign) & ~(near[i] | far[i]) >> 31;
    }
  }

  /** The inner edges that need more care: for a cut, for a tie, or all of them. */
  private static void flagUnusual(int size, int[] near, int[] far, int all, int[] flags) {
    for (int i = 0; i < size; i++) {
      int tie = (Math.abs(Ends.lead(near[i], far[i])) - 1) >>> 31;
      flags[i] = (Ends.oneIfCutMatters(near[i], far[i]) | tie | all) & ~(near[i] | far[i]) >>> 31;
    }
  }

  /** Whether the rate of an entry of v's row rests on what v's bank has said of v. */
  boolean restsOnPeer(int v, int u, int e) {
    if (!isVouchedFor(v)) {
      return false;
    }
    int across = across(v, u);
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
    return likely[slot] < Ends.local(ends[slot]);
  }

  private float slowRate(int v, int u, int e) {
    return budget.slow() * resistances.slow(v, u, e);
  }

  /** The rate that the share justifies by itself, if no weak cut lies between the ends. */
  private int withoutCuts(int near, int far, int variance) {
    return withoutCuts(near, far, variance, prices.step(Ends.price(near), Ends.price(far)));
  }

  private int withoutCuts(int near, int far, int variance, int step) {
    return Math.max(prices.rate(Ends.local(near), Ends.local(far), step), variance + varianceStep);
  }

  /** The rate that the route through both banks' bulks justifies; infinite if there is none. */
  private int across(int ghost, int payer) {
    int step = prices.step(Ends.price(ends[payer]), Prices.FIRST);
    int local = prices.rate(Ends.local(ends[payer]), likely[ghost], step);
    int rate = Math.max(local, Math.max(leg[ghost], leg[payer]));
    return isVouchedFor(ghost) ? Math.min(rate, Magnitudes.INFINITE) : Magnitudes.INFINITE;
  }
}
