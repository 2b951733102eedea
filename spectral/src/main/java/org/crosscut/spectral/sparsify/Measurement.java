package org.crosscut.spectral.sparsify;

import java.util.Arrays;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;

/** Runs an {@link ErrorProbe} until its verdict is clear, and says how to repair a failure. */
final class Measurement {
  /** Enough to lift one vertex's fault out of the noise of a million others. */
  private static final int MIN_STEPS = 20;

  /**
   * A small share gets more steps, which cost little: up to this many visits of an entry in all.
   */
  private static final double CHEAP_VISITS = 3e7;

  private static final int MAX_CHEAP_STEPS = 64;
  private static final int MAX_STEPS = 96;

  /** The search goes on while this many more steps like the last ones would reach the limit. */
  private static final int LOOK_AHEAD_STEPS = 12;

  private static final int SLOPE_STEPS = 4;

  /** At this step the witnesses are still spread out, so they show the error of the typical row. */
  private static final int EARLY_STEP = 4;

  /** The typical error at the early step that leaves room for the worst one, in limits. */
  private static final double EARLY_AIM = 0.62;

  /** Rates never rise everywhere by more than would bring the final error here, in limits. */
  private static final double FINAL_AIM = 0.92;

  /** A vertex is blamed if it has this many times the mean of a witness's energy. */
  private static final double BLAME = 20;

  private static final float LOCAL_RAISE = 1.6f;

  /** Rates rise everywhere by at least this once local repairs have failed a few times. */
  private static final float STUBBORN_RAISE = 1.1f;

  private static final float MAX_RAISE = 1.3f;
  private static final int LOCAL_REPAIRS = 3;

  /** From this repair on all rates double, which ends with every edge kept. */
  private static final int PATIENT_REPAIRS = 10;

  private final Graph share;
  private final ErrorProbe probe;
  private final double limit;
  private final double[][] errors = new double[ErrorProbe.SIDES][MAX_STEPS + 1];
  private int steps;

  /** Collective. */
  Measurement(Graph share, ErrorProbe probe, double limit) {
    this.share = share;
    this.probe = probe;
    this.limit = limit;
    long entries = Collectives.sum(share.team(), (long) share.entries());
    double least = Math.clamp(CHEAP_VISITS / entries, MIN_STEPS, MAX_CHEAP_STEPS);
    while (steps < least || (steps < MAX_STEPS && passed() && mayYetFail())) {
      probe.step();
      steps++;
      for (int side = 0; side < ErrorProbe.SIDES; side++) {
        errors[side][steps] = probe.error(side);
      }
    }
  }

  double error() {
    return Math.max(errors[0][steps], errors[1][steps]);
  }

  /** False too if the arithmetic overflowed and the error is not a number. */
  boolean passed() {
    return error() <= limit;
  }

  private boolean mayYetFail() {
    for (double[] error : errors) {
      double slope = (error[steps] - error[steps - SLOPE_STEPS]) / SLOPE_STEPS;
      if (error[steps] + LOOK_AHEAD_STEPS * slope > limit) {
        return true;
      }
    }
    return false;
  }

  /**
   * By owned vertex, the factor on its rates for the next sample: more where the witnesses are, and
   * more everywhere if the typical row is too noisy. Collective.
   *
   * @param repairs how many came before
   */
  float[] raises(int repairs) {
    float[] factor = new float[share.owned()];
    Arrays.fill(factor, raiseEverywhere(repairs));
    double threshold = BLAME / share.partition().total();
    for (int side = 0; side < ErrorProbe.SIDES; side++) {
      float[] energy = probe.energy(side);
      if (errors[side][steps] > limit) {
        Sweep.rows(share, v -> factor[v] *= energy[v] > threshold ? LOCAL_RAISE : 1);
      }
    }
    return factor;
  }

  private float raiseEverywhere(int repairs) {
    if (repairs >= PATIENT_REPAIRS || Double.isNaN(error())) {
      return 2;
    }
    // A fault at one place mostly errs to one side, so the milder side shows the typical row.
    double early = Math.min(errors[0][EARLY_STEP], errors[1][EARLY_STEP]);
    double late = Math.min(errors[0][steps], errors[1][steps]);
    double excess = Math.min(early / EARLY_AIM, late / FINAL_AIM) / limit;
    // Errors fall as the root of the rates.
    return (float)
        Math.clamp(excess * excess, repairs < LOCAL_REPAIRS ? 1 : STUBBORN_RAISE, MAX_RAISE);
  }
}
