package org.crosscut.spectral.sparsify.draw;

import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.Budget;
import org.crosscut.spectral.sparsify.hierarchy.WeakCuts;
import org.crosscut.spectral.sparsify.resistance.CrossBankBound;
import org.crosscut.spectral.sparsify.resistance.Resistances;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.rows.Prefetch;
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
  private final LocalRates local;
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

  private EdgeRates(Graph share, Resistances resistances, LocalRates local, Budget budget) {
    this.share = share;
    this.resistances = resistances;
    this.budget = budget;
    this.local = local;
    this.prices = local.prices();
    this.varianceStep = Magnitudes.step(budget.slow() * WeakCuts.LEAST_SLOWNESS);
    this.ends = local.ends();
    this.leg = new char[share.slots()];
    this.likely = new char[share.slots()];
  }

  /** The rates as they are before any peer has vouched for a ghost. */
  public static EdgeRates of(
      Graph share, Resistances resistances, LocalRates local, Budget budget) {
    EdgeRates rates = new EdgeRates(share, resistances, local, budget);
    Sweep.slots(
        share,
        (from, to) -> {
          resistances.cuts().prefetch(from, to);
          for (int slot = from; slot < to; slot++) {
            rates.describe(slot);
          }
        });
    return rates;
  }

  private void describe(int slot) {
    boolean isGhost = isGhost(slot);
    float harmless = resistances.local(slot) * budget.single() / budget.slow();
    likely[slot] = (char) Ends.local(ends[slot]);
    leg[slot] = isGhost ? 0 : Magnitudes.brief(budget.slow() * resistances.toBulk()[slot]);
    ends[slot] |=
        (isGhost || leg[slot] > prices.least(likely[slot]) ? Ends.FAR_FROM_BULK : 0)
            | (resistances.cuts().isBehindCut(slot, harmless) ? Ends.BEHIND_CUT : 0);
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

  /**
   * Multiplies the rates at each owned vertex. Collective.
   *
   * @return by slot, the factors that held until now
   */
  float[] raiseInPlace(float[] factor) {
    float[] before = caution;
    if (before == null) {
      before = new float[share.slots()];
      Arrays.fill(before, 1);
    }
    float[] raised = Arrays.copyOf(factor, share.slots());
    for (int v = 0; v < share.owned(); v++) {
      raised[v] *= before[v];
    }
    share.refresh(raised, 1);
    caution = raised;
    return before;
  }

  /** The factor that repairs have put on an edge's rate. */
  float caution(int v, int u) {
    return caution == null ? 1 : Math.max(caution[v], caution[u]);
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
    return Magnitudes.withSignOf(local.lead(v, u), rate * caution(v, u));
  }

  /** Whether an error on their edge costs v more than u, so that its rate there is positive. */
  boolean decides(int v, int u) {
    return local.lead(v, u) > 0;
  }

  /** Gives the same rates a strip at a time, but zero for boundary edges. One thread uses it. */
  final class Inner {
    private final Strip strip;
    private final LocalRates.Columns columns;
    private final int[] rate;
    private final int[] scratch;

    Inner(Strip strip) {
      this.strip = strip;
      this.columns = local.new Columns(strip);
      this.rate = strip.newInts();
      this.scratch = strip.newInts();
    }

    /** Those of the strip that was last written. */
    LocalRates.Columns columns() {
      return columns;
    }

    void write(float[] into) {
      columns.read();
      strip.read(resistances.variance(), rate);
      withoutCutsInPlace(strip.size(), columns.brief, rate);
      signInPlace(strip.size(), columns.near, columns.far, rate);
      strip.asFloats(rate, into);
      flagUnusual(strip.size(), columns.near, columns.far, caution == null ? 0 : 1, scratch);
      int count = strip.listInPlace(scratch);
      int[] far = rate;
      for (int i = 0; i < count; i++) {
        far[i] = share.target()[strip.first() + scratch[i]];
      }
      Prefetch.rows(leg, far, 0, count);
      resistances.cuts().prefetchInPlace(far, count);
      for (int i = 0, v = strip.firstRow(); i < count; i++) {
        v = strip.rowOf(scratch[i], v);
        into[scratch[i]] = of(v, strip.first() + scratch[i]);
      }
    }
  }

  private void withoutCutsInPlace(int size, int[] localRate, int[] variance) {
    Hoist.arrays(variance, localRate);
    for (int i = 0; i < size; i++) {
      variance[i] = Math.max(localRate[i], variance[i] + varianceStep);
    }
  }

  /** Turns briefs into the bits of signed rates. */
  private static void signInPlace(int size, int[] near, int[] far, int[] rate) {
    Hoist.arrays(rate, near, far);
    for (int i = 0; i < size; i++) {
      int bits = Magnitudes.bitsOf(Math.min(rate[i], Magnitudes.INFINITE));
      int sign = Ends.lead(near[i], far[i]) & Integer.MIN_VALUE;
      rate[i] = (bits | sign) & ~(near[i] | far[i]) >> 31;
    }
  }

  /** The inner edges that need more care, for a cut, for a tie, or all after a repair. */
  private static void flagUnusual(int size, int[] near, int[] far, int isRepaired, int[] flags) {
    Hoist.arrays(near, far, flags);
    for (int i = 0; i < size; i++) {
      int forCut =
          (isRepaired | Ends.oneIfCutMatters(near[i], far[i])) & ~(near[i] | far[i]) >>> 31;
      flags[i] = forCut | Ends.oneIfTied(near[i], far[i]);
    }
  }

  /** Whether this rate, of an edge in v's row, rests on what v's bank has said of v. */
  boolean restsOnPeer(int v, int u, float rate) {
    return isVouchedFor(v) && rate >= Magnitudes.value(across(v, u)) * caution(v, u);
  }

  LocalRates local() {
    return local;
  }

  /** Brings what every rate needs of some far ends into the cache. */
  void prefetch(int[] slots, int from, int to) {
    Prefetch.rows(ends, 1, slots, from, to);
    Prefetch.rows(leg, slots, from, to);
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
    int step = prices.step(Ends.price(near), Ends.price(far));
    return Math.max(prices.rate(Ends.local(near), Ends.local(far), step), variance + varianceStep);
  }

  /** The rate that the route through both banks' bulks justifies; infinite if there is none. */
  private int across(int ghost, int payer) {
    int step = prices.step(Ends.price(ends[payer]), Prices.FIRST);
    int ofEnds = prices.rate(Ends.local(ends[payer]), likely[ghost], step);
    int rate = Math.max(ofEnds, Math.max(leg[ghost], leg[payer]));
    return isVouchedFor(ghost) ? Math.min(rate, Magnitudes.INFINITE) : Magnitudes.INFINITE;
  }
}
