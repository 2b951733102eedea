package org.crosscut.spectral.sparsify.measure;

import static org.crosscut.spectral.sparsify.measure.ErrorProbe.SIDES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.crosscut.base.Hashing;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.hierarchy.Hierarchy;
import org.crosscut.spectral.sparsify.resistance.Remoteness;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * Measures a sample, and says how to repair a failure. {@link Ripples} from the {@link Suspects}
 * mark out a small {@link Region}. An {@link ErrorProbe} takes many steps there, which cost little
 * and no superstep.
 *
 * <p>No star shows a fault that is spread over many vertices. That of a weak set shows in the
 * {@link KeptCuts}. Where others are likely, the region is found by a probe of the whole share,
 * which runs long enough to find them from noise. Otherwise they can only be in a few remote or
 * {@linkplain Noise noisy} rows, and another probe searches those for as long.
 */
public final class Measurement {

  /** Enough to lift a fault of any shape out of the noise of a million vertices. */
  private static final int SEARCHING_STEPS = 24;

  private static final int NARROW_STEPS = 40;

  /** Where the typical row errs by more, in limits, many rows together may pass the limit. */
  private static final double NOISY_ERROR = 0.24;

  // The parts of the entries that are searched in any case, as the most remote and the noisiest.
  private static final double LEAST_REMOTE_PART = 0.05;
  private static final double NOISIEST_PART = 0.03;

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

  private final List<Search> searches = new ArrayList<>();

  /**
   * What one part of the measurement found.
   *
   * @param error by side, and the same on every rank
   * @param energy for a side, its witness's by owned vertex of the share; collective
   */
  private record Search(double[] error, IntFunction<double[]> energy) {}

  /** Collective. */
  public Measurement(
      Comparison comparison, double limit, Remoteness remoteness, Hierarchy sets, long seed) {
    this.share = comparison.exact();
    this.limit = limit;
    float[][] stars = Stars.errors(comparison, limit);
    Noise noise = new Noise(share, stars, limit);
    this.typicalError = noise.typical();
    boolean starsSuffice = typicalError <= NOISY_ERROR * limit && remoteness.isLargeAndPlain();
    search(
        starsSuffice
            ? Ripples.from(comparison, Suspects.find(share, stars), limit)
            : search(comparison, Suspects.start(comparison, stars, seed)),
        NARROW_STEPS);

    KeptCuts cuts = new KeptCuts(comparison, sets, remoteness.entries());
    searches.add(new Search(cuts.errors(), side -> cuts.blame(side, limit)));
    if (starsSuffice) {
      float[][] doubts = {remoteness.ratio(), noise.around()};
      long[] entries = {
        Math.max(remoteness.remoteEntries(), (long) (LEAST_REMOTE_PART * remoteness.entries())),
        (long) (NOISIEST_PART * remoteness.entries())
      };
      float[] start = Suspects.start(comparison, remoteness, cuts, limit, Hashing.mix(seed, 0));
      search(Region.among(comparison, doubts, entries, start), SEARCHING_STEPS);
    }
  }

  /** Returns where the probe has got to. */
  private Region search(Comparison whole, float[] start) {
    return Region.around(whole, Sweep.allRows(share), probe(whole, start));
  }

  /** Its other vectors are the bulk of this stage's memory, and are let go on return. */
  private float[] probe(Comparison whole, float[] start) {
    ErrorProbe probe = new ErrorProbe(whole, start);
    probe.run(SEARCHING_STEPS);
    float[][] witness = probe.witnesses();
    searches.add(new Search(probe.errors(), side -> whole.energy(witness[side])));
    return probe.ahead();
  }

  private void search(Region region, int steps) {
    ErrorProbe probe = new ErrorProbe(region.comparison(), region.start());
    probe.run(steps);
    double[] errors = Collectives.broadcast(share.team(), probe.errors());
    float[][] witness = probe.witnesses();
    searches.add(
        new Search(
            errors, side -> region.spread(region.comparison().energy(witness[side]), share)));
  }

  /** The size of the largest error found: side 0 is downward, side 1 upward. */
  double error(int side) {
    return searches.stream().mapToDouble(search -> search.error[side]).reduce(0, Math::max);
  }

  public double error() {
    return Math.max(error(0), error(1));
  }

  /** False too if the arithmetic overflowed and the error is not a number. */
  public boolean passed() {
    return error() <= limit;
  }

  /**
   * By owned vertex, the factor on its rates for the next sample: more where the witnesses are, and
   * more everywhere if one is spread out or the typical row is too noisy. Collective.
   *
   * @param repairs how many came before
   */
  public float[] raises(int repairs) {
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
    Search failed = searches.stream().filter(s -> s.error[side] > limit).findFirst().orElseThrow();
    double[] energy = failed.energy.apply(side);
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
