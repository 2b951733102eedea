package org.crosscut.spectral.sparsify.draw;

import org.crosscut.base.Hoist;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.Budget;
import org.crosscut.spectral.sparsify.Sparsifier;
import org.crosscut.spectral.sparsify.rows.Locality;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.rows.Strip;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * The rates that follow from the local resistances alone. Slow resistances, the peers' classes and
 * repairs never give an edge a lower one, so what is kept at these rates can leave early.
 */
public final class LocalRates {
  private final Graph share;
  private final Prices prices;

  /** By slot; see {@link Ends}. */
  private final int[] ends;

  /** Collective. */
  public LocalRates(Graph share, Locality locality, byte[] ghostBank, Budget budget) {
    this.share = share;
    this.prices = new Prices(budget);
    this.ends = new int[share.slots()];
    Sweep.slots(
        share,
        (from, to) -> {
          for (int slot = from; slot < to; slot++) {
            int flags = ghostBank[slot] == Sparsifier.OWN ? 0 : Ends.GHOST;
            ends[slot] = Ends.of(Magnitudes.brief(locality.local(slot)), flags, Prices.FIRST);
          }
        });
    prices.settleInPlace(share, ends);
  }

  Prices prices() {
    return prices;
  }

  /** {@link EdgeRates} adds the flags for cuts to them, which change no local rate. */
  int[] ends() {
    return ends;
  }

  /** Positive if an error on their edge costs v more than u, and else negative. */
  int lead(int v, int u) {
    int lead = Ends.lead(ends[v], ends[u]);
    return lead == 0 ? share.globalId(v) - share.globalId(u) : lead;
  }

  /** Moves a strip through the ghosts' rows among these, or else through all the others. */
  void forEachStrip(Strip strip, int from, int to, boolean ofGhosts, Runnable body) {
    for (int first = from, end = from; first < to; first = end) {
      while (end < to && (ends[end] ^ ends[first]) >= 0) {
        end++;
      }
      strip.restart(first, ofGhosts == (ends[first] < 0) ? end : first);
      while (strip.next()) {
        body.run();
      }
    }
  }

  /** What all rates of a strip begin with, by entry. One thread uses it. */
  final class Columns {
    final Strip strip;
    final int[] near;
    final int[] far;

    /** The brief of an inner edge's local rate. */
    final int[] brief;

    private final int[] bits;

    Columns(Strip strip) {
      this.strip = strip;
      this.near = strip.newInts();
      this.far = strip.newInts();
      this.brief = strip.newInts();
      this.bits = strip.newInts();
    }

    /** Call it for each strip. */
    void read() {
      strip.near(ends, near);
      strip.far(ends, far);
      prices.steps(strip.size(), near, far, brief);
      ratesInPlace(strip.size(), near, far, brief);
    }

    /**
     * The local rates, negated at the end that does not decide. Neither end decides a boundary
     * edge, whose rate is the least that its payer allows.
     */
    void write(float[] into) {
      lowerAtBoundary(strip.size(), near, far, brief, bits);
      signInPlace(strip.size(), near, far, bits);
      strip.asFloats(bits, into);
      flagTies(strip.size(), near, far, bits);
      for (int i = 0, count = strip.listInPlace(bits), v = strip.firstRow(); i < count; i++) {
        v = strip.rowOf(bits[i], v);
        int u = share.target()[strip.first() + bits[i]];
        into[bits[i]] = Magnitudes.withSignOf(lead(v, u), into[bits[i]]);
      }
    }
  }

  private void ratesInPlace(int size, int[] near, int[] far, int[] step) {
    Hoist.arrays(step, near, far);
    for (int i = 0; i < size; i++) {
      step[i] = prices.rate(Ends.local(near[i]), Ends.local(far[i]), step[i]);
    }
  }

  private void lowerAtBoundary(int size, int[] near, int[] far, int[] inner, int[] into) {
    Hoist.arrays(near, far, into, inner);
    for (int i = 0; i < size; i++) {
      int isBoundary = (near[i] | far[i]) >> 31;
      int least = prices.least(Ends.local(Math.max(near[i], far[i])));
      into[i] = Math.min((least & isBoundary) | (inner[i] & ~isBoundary), Magnitudes.INFINITE);
    }
  }

  /** Turns briefs into the bits of signed rates. */
  private static void signInPlace(int size, int[] near, int[] far, int[] rate) {
    Hoist.arrays(near, far, rate);
    for (int i = 0; i < size; i++) {
      int sign = (Ends.lead(near[i], far[i]) | near[i] | far[i]) & Integer.MIN_VALUE;
      rate[i] = Magnitudes.bitsOf(rate[i]) | sign;
    }
  }

  private static void flagTies(int size, int[] near, int[] far, int[] flags) {
    Hoist.arrays(flags, near, far);
    for (int i = 0; i < size; i++) {
      flags[i] = Ends.oneIfTied(near[i], far[i]);
    }
  }
}
