package org.crosscut.spectral.sparsify;

import java.util.Arrays;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;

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
  private final float[] diagonal;
  private final Image best;
  private final Image momentum;
  private final Image trial;
  private final RitzStep[] sides = {new RitzStep(false), new RitzStep(true)};

  /** A pair of vectors with their products with G and with the error H - G. */
  private record Image(float[] x, float[] exact, float[] error) {
    static Image of(float[] x, Graph share) {
      return new Image(x, new float[share.owned() * SIDES], new float[share.owned() * SIDES]);
    }
  }

  /** Takes over {@code start}, which has a number for each side of each slot. */
  ErrorProbe(Comparison comparison, float[] start) {
    this.share = comparison.exact();
    this.kept = comparison.kept();
    this.ground = comparison.ground();
    this.groundChange = comparison.groundChange();
    this.diagonal = comparison.diagonal();
    this.best = Image.of(new float[share.owned() * SIDES], share);
    this.momentum = Image.of(new float[share.owned() * SIDES], share);
    this.trial = Image.of(start, share);
  }

  /** Takes so many steps on both sides, each in two supersteps. Collective. */
  void run(int steps) {
    for (int step = 0; step < steps; step++) {
      step();
    }
  }

  private void step() {
    // Any trial will do, as long as its products are taken of the same numbers everywhere.
    share.roundAndRefresh(trial.x, SIDES);
    double[] products =
        Parallel.sums(
            share.owned(),
            Sweep.GRAIN,
            SIDES * RitzStep.PRODUCTS,
            (from, to, into) -> {
              multiply(from, to);
              addProducts(from, to, best, into, 0);
              addProducts(from, to, momentum, into, 2);
              addProducts(from, to, trial, into, 4);
            });
    products = Collectives.sum(share.team(), products);
    for (int side = 0; side < SIDES; side++) {
      sides[side].solve(products, side * RitzStep.PRODUCTS);
    }
    Parallel.forRange(share.owned(), Sweep.GRAIN, this::advance);
  }

  /** The size of the error found so far: side 0 is downward, side 1 upward. */
  double error(int side) {
    return Math.abs(sides[side].ratio());
  }

  /**
   * The best vectors after one more step of the power method, which takes no pass and reaches a hop
   * farther. They have a number for each side of each owned vertex, and replace the next trial.
   */
  float[] ahead() {
    for (int side = 0; side < SIDES; side++) {
      float gain = sides[side].ratio() == 0 ? 0 : (float) (1 / sides[side].ratio());
      for (int i = side; i < best.x.length; i += SIDES) {
        trial.x[i] = best.x[i] + gain * trial.x[i];
      }
    }
    return trial.x;
  }

  /** By owned vertex, its part of the witness's x'Gx, which is 1 in all. Collective. */
  double[] energy(int side) {
    float[] x = Arrays.copyOf(best.x, share.slots() * SIDES);
    share.refresh(x, SIDES);
    double[] energy = new double[share.owned()];
    Sweep.rows(
        share,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            float here = x[v * SIDES + side];
            energy[v] = ground[v] * here * here;
            for (int e = share.start()[v]; e < share.start()[v + 1]; e++) {
              float difference = here - x[share.target()[e] * SIDES + side];
              energy[v] += share.weight()[e] * difference * difference / 2;
            }
          }
        });
    return energy;
  }

  private void multiply(int from, int to) {
    for (int v = from; v < to; v++) {
      multiply(v);
    }
  }

  /** Differences come first, so that a heavy edge whose ends agree does not drown the others. */
  private void multiply(int v) {
    int[] target = share.target();
    float[] weight = share.weight();
    float[] x = trial.x;
    float low = x[v * SIDES];
    float high = x[v * SIDES + 1];
    float exactLow = ground[v] * low;
    float exactHigh = ground[v] * high;
    float errorLow = groundChange[v] * low;
    float errorHigh = groundChange[v] * high;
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
    trial.exact[v * SIDES] = exactLow;
    trial.exact[v * SIDES + 1] = exactHigh;
    trial.error[v * SIDES] = errorLow;
    trial.error[v * SIDES + 1] = errorHigh;
  }

  /** The trial's products with another pair, in the order that {@link RitzStep#solve} reads. */
  private void addProducts(int from, int to, Image other, double[] into, int offset) {
    double exactLow = 0;
    double errorLow = 0;
    double exactHigh = 0;
    double errorHigh = 0;
    for (int i = from * SIDES; i < to * SIDES; i += SIDES) {
      exactLow += other.x[i] * trial.exact[i];
      errorLow += other.x[i] * trial.error[i];
      exactHigh += other.x[i + 1] * trial.exact[i + 1];
      errorHigh += other.x[i + 1] * trial.error[i + 1];
    }
    into[offset] = exactLow;
    into[offset + 1] = errorLow;
    into[offset + RitzStep.PRODUCTS] = exactHigh;
    into[offset + RitzStep.PRODUCTS + 1] = errorHigh;
  }

  /** Moves to the best mix, and makes the preconditioned residual the next trial. */
  private void advance(int from, int to) {
    for (int side = 0; side < SIDES; side++) {
      float ofBest = sides[side].coefficient(0);
      float ofMomentum = sides[side].coefficient(1);
      float ofTrial = sides[side].coefficient(2);
      float ratio = (float) sides[side].ratio();
      for (int v = from; v < to; v++) {
        int i = v * SIDES + side;
        mix(best.x, momentum.x, trial.x, i, ofBest, ofMomentum, ofTrial);
        mix(best.exact, momentum.exact, trial.exact, i, ofBest, ofMomentum, ofTrial);
        mix(best.error, momentum.error, trial.error, i, ofBest, ofMomentum, ofTrial);
        trial.x[i] = (best.error[i] - ratio * best.exact[i]) / diagonal[v];
      }
    }
  }

  private static void mix(
      float[] best,
      float[] momentum,
      float[] trial,
      int i,
      float ofBest,
      float ofMomentum,
      float ofTrial) {
    momentum[i] = ofMomentum * momentum[i] + ofTrial * trial[i];
    best[i] = ofBest * best[i] + momentum[i];
  }
}
