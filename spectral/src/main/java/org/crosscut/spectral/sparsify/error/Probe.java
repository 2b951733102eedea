package org.crosscut.spectral.sparsify.error;

import java.util.function.IntToDoubleFunction;
import org.crosscut.base.Hoist;

/**
 * Searches a {@link Region} for the vector on which a sample H errs most to one side: an extreme of
 * x'(H - G)x / x'Gx.
 *
 * <p>This is LOBPCG (Knyazev, 2001) with a diagonal preconditioner and one vector, so a step solves
 * nothing. What it finds is a witness, and so never an overestimate.
 */
final class Probe {
  /** The products that steps carry along may come to misstate a vector's error by this much. */
  private static final double MOST_DRIFT = 1e-3;

  /**
   * @param vector by place in the region. Its exact energy is about one.
   */
  record Witness(float[] vector, double error) {}

  /** A vector with its products with G and with the error H - G. */
  private record Image(float[] x, float[] exact, float[] error) {
    Image(int length) {
      this(new float[length], new float[length], new float[length]);
    }
  }

  private final Region region;
  private final int side;
  private final float[] diagonal;
  private final RitzStep ritz;
  private final Image best;
  private final Image momentum;
  private final Image trial;

  private Probe(Region region, int side, IntToDoubleFunction start) {
    this.region = region;
    this.side = side;
    this.diagonal = region.exact().diagonal();
    this.ritz = new RitzStep(side == 1);
    this.best = new Image(diagonal.length);
    this.momentum = new Image(diagonal.length);
    this.trial = new Image(diagonal.length);
    int[] vertices = region.vertices();
    for (int i = 0; i < vertices.length; i++) {
      trial.x[i] = (float) start.applyAsDouble(vertices[i]);
    }
  }

  /** {@code start} is by vertex of the share. */
  static Finding search(Region region, int side, IntToDoubleFunction start, int steps) {
    Witness found = after(region, side, start, steps);
    int[] vertices = region.vertices();
    double[] energy = region.exact().energy(found.vector);
    return new Finding(
        side,
        found.error,
        part -> {
          for (int i = 0; i < vertices.length; i++) {
            part.is(vertices[i], energy[i]);
          }
        });
  }

  /** The same search, for a caller that needs its vector. */
  static Witness after(Region region, int side, IntToDoubleFunction start, int steps) {
    Probe probe = new Probe(region, side, start);
    for (int step = 0; step < steps; step++) {
      probe.step();
    }
    Witness last = probe.witness();
    double believed = Math.max(0, Comparison.sign(side) * probe.ritz.ratio());
    if (Math.abs(last.error - believed) <= MOST_DRIFT) {
      return last;
    }
    // Once a search has converged it steps along rounding noise, which can lead it anywhere.
    Witness worst = new Witness(last.vector, Double.isNaN(believed) ? believed : last.error);
    probe = new Probe(region, side, start);
    for (int step = 0; step < steps; step++) {
      probe.step();
      Witness next = probe.witness();
      worst = next.error > worst.error ? next : worst;
    }
    return worst;
  }

  /** The best vector so far, with its error worked out anew. */
  private Witness witness() {
    double exact = region.exact().total(best.x);
    double ratio = exact == 0 ? 0 : region.kept().total(best.x) / exact - 1;
    return new Witness(best.x.clone(), Math.max(0, Comparison.sign(side) * ratio));
  }

  /** Moves to the best mix, and makes the preconditioned residual the next trial. */
  private void step() {
    region.exact().multiply(trial.x, trial.exact);
    region.kept().multiply(trial.x, trial.error);
    subtractInPlace(trial.exact, trial.error);
    ritz.solve(products(best.x, momentum.x, trial.x, trial.exact, trial.error));
    mix(best.x, momentum.x, trial.x);
    mix(best.exact, momentum.exact, trial.exact);
    mix(best.error, momentum.error, trial.error);
    residual((float) ritz.ratio(), best.exact, best.error, trial.x);
  }

  private static void subtractInPlace(float[] exact, float[] kept) {
    Hoist.arrays(exact, kept);
    for (int v = 0; v < kept.length; v++) {
      kept[v] -= exact[v];
    }
  }

  /**
   * In the order that {@link RitzStep#solve} reads, and in one loop, as each sum waits for itself.
   */
  private static double[] products(float[] x, float[] p, float[] t, float[] exact, float[] error) {
    double bestExact = 0;
    double bestError = 0;
    double momentumExact = 0;
    double momentumError = 0;
    double trialExact = 0;
    double trialError = 0;
    Hoist.arrays(x, p, t, exact, error);
    for (int v = 0; v < x.length; v++) {
      bestExact += x[v] * exact[v];
      bestError += x[v] * error[v];
      momentumExact += p[v] * exact[v];
      momentumError += p[v] * error[v];
      trialExact += t[v] * exact[v];
      trialError += t[v] * error[v];
    }
    return new double[] {
      bestExact, bestError, momentumExact, momentumError, trialExact, trialError
    };
  }

  private void mix(float[] ofBest, float[] ofMomentum, float[] ofTrial) {
    float bestPart = ritz.coefficient(0);
    float momentumPart = ritz.coefficient(1);
    float trialPart = ritz.coefficient(2);
    Hoist.arrays(ofMomentum, ofTrial, ofBest);
    for (int v = 0; v < ofBest.length; v++) {
      float moved = momentumPart * ofMomentum[v] + trialPart * ofTrial[v];
      ofMomentum[v] = moved;
      ofBest[v] = bestPart * ofBest[v] + moved;
    }
  }

  private void residual(float ratio, float[] exact, float[] error, float[] into) {
    Hoist.arrays(into, error, exact, diagonal);
    for (int v = 0; v < into.length; v++) {
      into[v] = (error[v] - ratio * exact[v]) / diagonal[v];
    }
  }
}
