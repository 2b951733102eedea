package org.crosscut.spectral.sparsify;

import static org.crosscut.spectral.sparsify.ErrorProbe.SIDES;

import java.util.Arrays;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;

/**
 * Measures a sample, and says how to repair a failure. An {@link ErrorProbe} starts from the {@link
 * Suspects} and takes a few steps on the whole share. It then takes many on the {@link Region}
 * where its vectors have gathered, which cost little and no superstep.
 *
 * <p>No star shows a fault that is spread over many vertices. Where such a fault is likely, the
 * probe stays on the whole share for long enough to find it from noise.
 */
final class Measurement {
  /** Enough for the vectors to spread three hops from each suspect. */
  private static final int SPREADING_STEPS = 3;

  /** Enough to lift a fault of any shape out of the noise of a million vertices. */
  private static final int SEARCHING_STEPS = 24;

  private static final int NARROW_STEPS = 40;

  /** Searching a share with at most this many entries costs too little to skip. */
  private static final long SMALL_ENTRIES = 1_500_000;

  /** Where the typical row errs by more, in limits, many rows together may pass the limit. */
  private static final double NOISY_ERROR = 0.25;

  /** A share with more of its entries in remote rows has many small communities, or is smooth. */
  private static final double MOST_REMOTE_PART = 0.15;

  /** The typical row's error that leaves room for the worst one, in limits. */
  private static final double TYPICAL_AIM = 0.27;

  /** Rates never rise everywhere by more than would bring the final error here, in limits. */
  private static final double FINAL_AIM = 0.92;

  /** A vertex is blamed if it has this many times the mean of a witness's energy. */
  private static final double BLAME = 20;

  /** A witness is spread out if the blamed vertices have less of its energy than this. */
  private static final double LOCAL_ENERGY = 0.3;

  private static final float LOCAL_RAISE = 1.6f;

  /** Rates rise everywhere by at least this once local repairs have failed a few times. */
  private static final float STUBBORN_RAISE = 1.1f;

  private static final float MAX_RAISE = 1.3f;
  private static final int LOCAL_REPAIRS = 3;

  /** From this repair on all rates double, which ends with every edge kept. */
  private static final int PATIENT_REPAIRS = 10;

  private final Graph share;
  private final double limit;
  private final double typicalError;
  private final ErrorProbe wide;
  private final Region region;
  private final ErrorProbe narrow;

  /** By side, what the probe of the region found. */
  private final double[] narrowErrors;

  /** {@code remotePart} is that of {@link Resistances#remotePart}. Collective. */
  Measurement(Comparison comparison, double limit, double remotePart, long seed) {
    this.share = comparison.exact();
    this.limit = limit;
    Suspects suspects = new Suspects(comparison, limit);
    this.typicalError = suspects.typicalError();
    this.wide = new ErrorProbe(comparison, suspects.start(seed));
    boolean starsSuffice =
        typicalError <= NOISY_ERROR * limit && isLargeAndPlain(share, remotePart);
    wide.run(starsSuffice ? SPREADING_STEPS : SEARCHING_STEPS);
    this.region = Region.around(comparison, wide.ahead());
    this.narrow = new ErrorProbe(region.comparison(), region.start());
    narrow.run(NARROW_STEPS);
    this.narrowErrors =
        Collectives.broadcast(share.team(), new double[] {narrow.error(0), narrow.error(1)});
  }

  /** Such a share's faults are local, and its first sample seldom has one. Collective. */
  static boolean isLargeAndPlain(Graph share, double remotePart) {
    return remotePart <= MOST_REMOTE_PART
        && Collectives.sum(share.team(), (long) share.entries()) > SMALL_ENTRIES;
  }

  /** The size of the largest error found: side 0 is downward, side 1 upward. */
  double error(int side) {
    return Math.max(wide.error(side), narrowErrors[side]);
  }

  double error() {
    return Math.max(error(0), error(1));
  }

  /** False too if the arithmetic overflowed and the error is not a number. */
  boolean passed() {
    return error() <= limit;
  }

  /**
   * By owned vertex, the factor on its rates for the next sample: more where the witnesses are, and
   * more everywhere if one is spread out or the typical row is too noisy. Collective.
   *
   * @param repairs how many came before
   */
  float[] raises(int repairs) {
    float[] factor = new float[share.owned()];
    Arrays.fill(factor, 1);
    // A fault at one place mostly errs to one side, so the milder side shows the typical row.
    double excess = Math.min(typicalError / TYPICAL_AIM, Math.min(error(0), error(1)) / FINAL_AIM);
    for (int side = 0; side < SIDES; side++) {
      if (error(side) > limit && blameInPlace(side, factor) < LOCAL_ENERGY) {
        excess = Math.max(excess, error(side) / FINAL_AIM);
      }
    }
    float everywhere = raiseEverywhere(excess / limit, repairs);
    for (int v = 0; v < factor.length; v++) {
      factor[v] *= everywhere;
    }
    return factor;
  }

  /** Raises the vertices that carry a witness, and returns their part of its energy. Collective. */
  private double blameInPlace(int side, float[] factor) {
    double[] energy =
        wide.error(side) > limit ? wide.energy(side) : region.spread(narrow.energy(side), share);
    double blamed = 0;
    for (int v = 0; v < energy.length; v++) {
      if (energy[v] > BLAME / share.partition().total()) {
        factor[v] *= LOCAL_RAISE;
        blamed += energy[v];
      }
    }
    return Collectives.sum(share.team(), blamed);
  }

  private float raiseEverywhere(double excess, int repairs) {
    if (repairs >= PATIENT_REPAIRS || Double.isNaN(error())) {
      return 2;
    }
    // Errors fall as the root of the rates.
    return (float)
        Math.clamp(excess * excess, repairs < LOCAL_REPAIRS ? 1 : STUBBORN_RAISE, MAX_RAISE);
  }
}
