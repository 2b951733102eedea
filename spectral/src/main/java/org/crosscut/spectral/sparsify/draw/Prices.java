package org.crosscut.spectral.sparsify.draw;

import org.crosscut.base.Hoist;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.Budget;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.rows.Strip;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * The rates that the local resistances ask for, and the vertices' prices in them.
 *
 * <p>Once degrees are fitted, a sample's error is the norm of a random matrix whose entry for an
 * edge is the change in its weight times &radic;(&rho;<sub>u</sub>&rho;<sub>v</sub>), with &rho;
 * the local resistance. That norm is about twice the root of a row's variance. The fewest edges
 * that hold every row to one variance have rates &radic;((&pi;<sub>u</sub> + &pi;<sub>v</sub>)
 * &rho;<sub>u</sub>&rho;<sub>v</sub>), where the <em>price</em> &pi; is the Lagrange multiplier of
 * a vertex's row. A vertex whose weight lies in a few edges, which are kept whole, gets a low
 * price. One with many light edges gets a high one.
 *
 * <p>A price is kept as its logarithm, in the steps of {@linkplain Magnitudes briefs}.
 */
final class Prices {
  private static final int SWEEPS = 2;
  private static final int MAX_MOVE = 2 * Magnitudes.AN_OCTAVE;

  /** Stands for the budget's first price, so that none is negative. */
  static final int FIRST = SWEEPS * MAX_MOVE;

  /** Prices travel between ranks without these bits, and so are right to 2%. */
  private static final int DROPPED_BITS = 4;

  // The logarithm of a sum exceeds that of the larger term by an octave if the terms are equal, and
  // by next to nothing if they are this far apart. A parabola between the two is right to 4%.
  private static final int REACH = 1235;
  private static final int CURVATURE = 11;

  private final float rowVariance;

  // The budget's factors, as steps of briefs.
  private final int firstStep;
  private final int singleStep;
  private final int classStep;

  Prices(Budget budget) {
    this.rowVariance = budget.rowVariance();
    this.firstStep = Magnitudes.step(budget.firstPrice()) - FIRST;
    this.singleStep = Magnitudes.step(budget.single());
    // A class is rounded up to a power of two, by half an octave on average.
    this.classStep = Magnitudes.step(budget.ghost()) + Magnitudes.AN_OCTAVE / 2;
  }

  /** The step from the mean of two resistances to their edge's rate. */
  int step(int price, int otherPrice) {
    int closeness = Math.max(0, REACH - Math.abs(price - otherPrice));
    int excess = closeness * closeness * CURVATURE >> Character.SIZE;
    return (firstStep + Math.max(price, otherPrice) + excess) >> 1;
  }

  /** The brief of a rate, from those of the ends' resistances and the step of their prices. */
  int rate(int resistance, int otherResistance, int step) {
    return Math.max(
        ((resistance + otherResistance) >> 1) + step, least(Math.max(resistance, otherResistance)));
  }

  /** The brief of the least rate at a vertex. */
  int least(int resistance) {
    return resistance + singleStep;
  }

  /** Moves the prices in a table of {@link Ends}, by slot, to where they belong. Collective. */
  void settleInPlace(Graph share, int[] ends) {
    int[] price = new int[share.slots()];
    for (int sweep = 0; sweep < SWEEPS; sweep++) {
      Sweep.rows(share, (from, to) -> reprice(share, ends, from, to, price));
      share.refresh(price);
      Sweep.slots(share, (from, to) -> adopt(price, from, to, ends));
    }
  }

  private static void adopt(int[] price, int from, int to, int[] ends) {
    Hoist.arrays(ends, price);
    for (int slot = from; slot < to; slot++) {
      ends[slot] += (price[slot] << DROPPED_BITS) - Ends.price(ends[slot]);
    }
  }

  private void reprice(Graph share, int[] ends, int from, int to, int[] price) {
    float[] variance = twiceVariances(share, ends, from, to);
    for (int v = from; v < to; v++) {
      // A leaf's price decides nothing, as its edge is a bridge in the share.
      boolean isLeaf = share.start()[v + 1] - share.start()[v] == 1;
      int moved = Ends.price(ends[v]) + (isLeaf ? 0 : move(variance[v - from] / 2));
      price[v] = (moved + (1 << (DROPPED_BITS - 1))) >> DROPPED_BITS;
    }
  }

  /** Variance falls as the root of the price at least, and faster as edges come to stay whole. */
  private int move(float variance) {
    int excess = Float.isNaN(variance) ? 0 : Magnitudes.quickStep(variance / rowVariance);
    return Math.clamp(excess + excess / 2, -MAX_MOVE, MAX_MOVE);
  }

  /** Slow resistances are left out, which can only make a price too high. */
  private float[] twiceVariances(Graph share, int[] ends, int from, int to) {
    Strip strip = new Strip(share, from, to);
    int[] near = strip.newInts();
    int[] far = strip.newInts();
    int[] step = strip.newInts();
    int[] beyond = strip.newInts();
    float[] weight = strip.newFloats();
    float[] scale = strip.newFloats();
    float[] quantum = strip.newFloats();
    float[] sums = new float[to - from];
    while (strip.next()) {
      strip.near(ends, near);
      strip.far(ends, far);
      steps(strip.size(), near, far, step);
      guessBeyond(strip.size(), near, far, beyond);
      ratesInPlace(strip.size(), near, far, beyond, step);
      scaleInPlace(strip.size(), near, beyond, step);
      strip.asFloats(beyond, scale);
      strip.asFloats(step, quantum);
      strip.read(share.weight(), weight);
      twiceVariancesInPlace(strip.size(), scale, quantum, weight);
      strip.addByRow(weight, sums, from);
    }
    return sums;
  }

  /** The {@link #step} of each pair of {@link Ends}. */
  void steps(int size, int[] near, int[] far, int[] step) {
    Hoist.arrays(step, near, far);
    for (int i = 0; i < size; i++) {
      step[i] = step(Ends.price(near[i]), Ends.price(far[i]));
    }
  }

  /** So that nothing waits for the peers, a ghost is taken to be as well connected as its payer. */
  private static void guessBeyond(int size, int[] near, int[] far, int[] beyond) {
    Hoist.arrays(beyond, far, near);
    for (int i = 0; i < size; i++) {
      beyond[i] = Math.min(Ends.local(far[i]), Ends.local(near[i]) | ~far[i] >> 31 & 0xffff);
    }
  }

  /** A ghost gets the allowance for such a class, unless the share asks less. */
  private void ratesInPlace(int size, int[] near, int[] far, int[] beyond, int[] step) {
    Hoist.arrays(far, beyond, step, near);
    for (int i = 0; i < size; i++) {
      int allowance = Math.min(least(Ends.local(far[i])), beyond[i] + classStep);
      step[i] = Math.max(rate(Ends.local(near[i]), beyond[i], step[i]), allowance);
    }
  }

  /** Leaves the bits of the mean resistance, and of the quantum in units of its inverse. */
  private static void scaleInPlace(int size, int[] near, int[] beyond, int[] rate) {
    Hoist.arrays(near, beyond, rate);
    for (int i = 0; i < size; i++) {
      int mean = (Ends.local(near[i]) + beyond[i]) >> 1;
      beyond[i] = Magnitudes.bitsOf(mean);
      rate[i] = Magnitudes.bitsOf(Magnitudes.ratio(mean, rate[i]));
    }
  }

  private static void twiceVariancesInPlace(
      int size, float[] scale, float[] quantum, float[] weight) {
    Hoist.arrays(weight, scale, quantum);
    for (int i = 0; i < size; i++) {
      float scaled = weight[i] * scale[i];
      float gap = quantum[i] - scaled;
      weight[i] = scaled * (gap + Math.abs(gap));
    }
  }
}
