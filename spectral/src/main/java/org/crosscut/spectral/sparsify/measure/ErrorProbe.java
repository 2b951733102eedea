package org.crosscut.spectral.sparsify.measure;

import java.util.List;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.rows.Prefetch;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * Searches for the two vectors on which a sample H errs most, downward and upward: the extremes of
 * x'(H - G)x / x'Gx.
 *
 * <p>This is LOBPCG (Knyazev, 2001) with a diagonal preconditioner and one vector a side, so a step
 * is one pass over the edges and solves nothing. Both sides share that pass: their values for a
 * slot lie next to each other. What it finds is a witness, and so never an overestimate.
 */
final class ErrorProbe {
  static final int SIDES = 2;

  private final Graph share;
  private final float[] kept;
  private final float[] ground;
  private final float[] groundChange;
  private final Climb down;
  private final Climb up;
  private final List<Climb> sides;

  /** The trials, with a number for each side of each slot. */
  private final float[] trials;

  /** Takes over {@code start}, which has a number for each side of each slot. */
  ErrorProbe(Comparison comparison, float[] start) {
    this.share = comparison.exact();
    this.kept = comparison.kept();
    this.ground = comparison.ground();
    this.groundChange = comparison.groundChange();
    this.down = new Climb(false, comparison.diagonal());
    this.up = new Climb(true, comparison.diagonal());
    this.sides = List.of(down, up);
    this.trials = start;
  }

  /** Takes so many steps on both sides, each in two supersteps. Collective. */
  void run(int steps) {
    for (int step = 0; step < steps; step++) {
      step();
    }
  }

  private void step() {
    // Any trial will do, as long as its products are taken of the same numbers everywhere.
    share.roundAndRefresh(trials, SIDES);
    double[] products =
        Parallel.sums(
            share.owned(),
            Sweep.GRAIN,
            SIDES * RitzStep.PRODUCTS,
            (from, to, into) -> {
              multiply(from, to);
              down.products(from, to, into, 0);
              up.products(from, to, into, RitzStep.PRODUCTS);
            });
    products = Collectives.sum(share.team(), products);
    for (int side = 0; side < SIDES; side++) {
      sides.get(side).ritz().solve(products, side * RitzStep.PRODUCTS);
    }
    Parallel.forRange(share.owned(), Sweep.GRAIN, this::advance);
  }

  /** The size of the error found so far: side 0 is downward, side 1 upward. */
  double error(int side) {
    return Math.abs(sides.get(side).ritz().ratio());
  }

  double[] errors() {
    return new double[] {error(0), error(1)};
  }

  /**
   * The best vectors after one more step of the power method, which takes no pass and reaches a hop
   * farther. They have a number for each side of each owned vertex, and replace the next trial.
   */
  float[] ahead() {
    for (int side = 0; side < SIDES; side++) {
      double ratio = sides.get(side).ritz().ratio();
      float gain = ratio == 0 ? 0 : (float) (1 / ratio);
      float[] best = sides.get(side).best();
      int offset = side;
      Sweep.rows(
          share,
          (from, to) -> {
            for (int v = from; v < to; v++) {
              trials[v * SIDES + offset] = best[v] + gain * trials[v * SIDES + offset];
            }
          });
    }
    return trials;
  }

  /** By side, the best vector so far, by owned vertex. Its x'Gx is 1. */
  float[][] witnesses() {
    return new float[][] {down.best(), up.best()};
  }

  private void multiply(int from, int to) {
    for (int v = from; v < to; ) {
      for (int end = Prefetch.neighbours(share, v, to, trials, SIDES); v < end; v++) {
        multiply(v);
      }
    }
  }

  /** Differences come first, so that a heavy edge whose ends agree does not drown the others. */
  private void multiply(int v) {
    int[] target = share.target();
    float[] weight = share.weight();
    float[] kept = this.kept;
    float[] x = trials;
    float low = x[v * SIDES];
    float high = x[v * SIDES + 1];
    float exactLow = ground[v] * low;
    float exactHigh = ground[v] * high;
    float errorLow = groundChange[v] * low;
    float errorHigh = groundChange[v] * high;
    Hoist.arrays(target, x, kept, weight);
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      int at = target[e] * SIDES;
      float lowDrop = low - x[at];
      float highDrop = high - x[at + 1];
      float change = kept[e] - weight[e];
      exactLow += weight[e] * lowDrop;
      exactHigh += weight[e] * highDrop;
      errorLow += change * lowDrop;
      errorHigh += change * highDrop;
    }
    down.trial().set(v, low, exactLow, errorLow);
    up.trial().set(v, high, exactHigh, errorHigh);
  }

  private void advance(int from, int to) {
    down.advance(from, to);
    up.advance(from, to);
    float[] low = down.trial().x();
    float[] high = up.trial().x();
    for (int v = from; v < to; v++) {
      trials[v * SIDES] = low[v];
      trials[v * SIDES + 1] = high[v];
    }
  }
}
