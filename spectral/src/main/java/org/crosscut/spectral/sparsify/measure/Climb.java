package org.crosscut.spectral.sparsify.measure;

import org.crosscut.base.Hoist;

/**
 * One side of an {@link ErrorProbe}: its best vector, the momentum and a trial, by owned vertex.
 * Every loop here runs over plain arrays at one index, which the JIT turns into vector
 * instructions.
 */
final class Climb {
  /** A vector with its products with G and with the error H - G. */
  record Image(float[] x, float[] exact, float[] error) {
    Image(int length) {
      this(new float[length], new float[length], new float[length]);
    }

    void set(int v, float value, float timesExact, float timesError) {
      x[v] = value;
      exact[v] = timesExact;
      error[v] = timesError;
    }
  }

  private final float[] diagonal;
  private final RitzStep ritz;
  private final Image best;
  private final Image momentum;
  private final Image trial;

  Climb(boolean upward, float[] diagonal) {
    this.diagonal = diagonal;
    this.ritz = new RitzStep(upward);
    this.best = new Image(diagonal.length);
    this.momentum = new Image(diagonal.length);
    this.trial = new Image(diagonal.length);
  }

  RitzStep ritz() {
    return ritz;
  }

  float[] best() {
    return best.x;
  }

  Image trial() {
    return trial;
  }

  /** The trial's products over some vertices, in the order that {@link RitzStep#solve} reads. */
  void products(int from, int to, double[] into, int offset) {
    products(from, to, best.x, into, offset);
    products(from, to, momentum.x, into, offset + 2);
    products(from, to, trial.x, into, offset + 4);
  }

  private void products(int from, int to, float[] x, double[] into, int offset) {
    float[] trialExact = trial.exact;
    float[] trialError = trial.error;
    double exact = 0;
    double error = 0;
    Hoist.arrays(x, trialExact, trialError);
    for (int v = from; v < to; v++) {
      exact += x[v] * trialExact[v];
      error += x[v] * trialError[v];
    }
    into[offset] = exact;
    into[offset + 1] = error;
  }

  /** Moves to the best mix, and makes the preconditioned residual the next trial. */
  void advance(int from, int to) {
    mix(from, to, best.x, momentum.x, trial.x);
    mix(from, to, best.exact, momentum.exact, trial.exact);
    mix(from, to, best.error, momentum.error, trial.error);
    float ratio = (float) ritz.ratio();
    float[] next = trial.x;
    float[] exact = best.exact;
    float[] error = best.error;
    Hoist.arrays(next, error, exact, diagonal);
    for (int v = from; v < to; v++) {
      next[v] = (error[v] - ratio * exact[v]) / diagonal[v];
    }
  }

  private void mix(int from, int to, float[] ofBest, float[] ofMomentum, float[] ofTrial) {
    float bestPart = ritz.coefficient(0);
    float momentumPart = ritz.coefficient(1);
    float trialPart = ritz.coefficient(2);
    Hoist.arrays(ofMomentum, ofTrial, ofBest);
    for (int v = from; v < to; v++) {
      float moved = momentumPart * ofMomentum[v] + trialPart * ofTrial[v];
      ofMomentum[v] = moved;
      ofBest[v] = bestPart * ofBest[v] + moved;
    }
  }
}
