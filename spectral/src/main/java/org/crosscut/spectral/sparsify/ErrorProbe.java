package org.crosscut.spectral.sparsify;

import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Hashing;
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

  /**
   * A share of each degree is added to the ground, so that rounding noise cannot pass for error.
   */
  private static final double NOISE_FLOOR = 1e-6;

  private final Graph share;
  private final float[] kept;
  private final float[] ground;
  private final float[] inverseDiagonal;
  private final Image best;
  private final Image momentum;
  private final Image trial;
  private final RitzStep[] sides = {new RitzStep(false), new RitzStep(true)};

  /** A pair of vectors with their products with G and with the error H - G. */
  private record Image(float[] x, float[] exact, float[] error) {
    Image(int slots, int owned) {
      this(new float[slots * SIDES], new float[owned * SIDES], new float[owned * SIDES]);
    }
  }

  /**
   * Starts from random vectors.
   *
   * @param kept H's weight for each entry of G
   * @param outside by slot, a conductance to ground that both graphs have
   */
  ErrorProbe(Graph share, float[] kept, double[] degree, float[] outside, long seed) {
    this.share = share;
    this.kept = kept;
    this.ground = new float[share.owned()];
    this.inverseDiagonal = new float[share.owned()];
    this.best = new Image(share.slots(), share.owned());
    this.momentum = new Image(share.owned(), share.owned());
    this.trial = new Image(share.slots(), share.owned());
    Sweep.rows(share, v -> start(v, degree[v], outside[v], seed));
  }

  private void start(int v, double degree, float outside, long seed) {
    ground[v] = (float) (outside + NOISE_FLOOR * degree);
    inverseDiagonal[v] = degree > 0 ? (float) (1 / (degree + ground[v])) : 0;
    for (int side = 0; side < SIDES; side++) {
      // Never near zero, as a small starting value would hide a fault at that vertex.
      double draw = Hashing.unit(Hashing.mix(seed, share.globalId(v), side)) - 0.5;
      trial.x[v * SIDES + side] =
          (float) (Math.sqrt(inverseDiagonal[v]) * (draw + Math.copySign(1, draw)));
    }
  }

  /** Takes one step on both sides, in two supersteps. Collective. */
  void step() {
    // Any trial will do, as long as its products are taken of the same numbers everywhere.
    share.roundAndRefresh(trial.x, SIDES);
    double[] products =
        Parallel.sums(
            share.owned(),
            Sweep.GRAIN,
            SIDES * RitzStep.PRODUCTS,
            (from, to, into) -> {
              Sweep.run(from, to, this::prefetch, this::multiply);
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

  /** By owned vertex, its part of the witness's x'Gx, which is 1 in all. Collective. */
  float[] energy(int side) {
    share.refresh(best.x, SIDES);
    float[] energy = new float[share.owned()];
    Sweep.rows(
        share,
        v -> {
          float here = best.x[v * SIDES + side];
          energy[v] = ground[v] * here * here;
          for (int e = share.start()[v]; e < share.start()[v + 1]; e++) {
            float difference = here - best.x[share.target()[e] * SIDES + side];
            energy[v] += share.weight()[e] * difference * difference / 2;
          }
        });
    return energy;
  }

  private void prefetch(int from, int to) {
    Prefetch.neighbours(share, from, to, trial.x, SIDES);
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
    float errorLow = 0;
    float errorHigh = 0;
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
        trial.x[i] = inverseDiagonal[v] * (best.error[i] - ratio * best.exact[i]);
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
