package org.crosscut.spectral.sparsify;

import org.crosscut.base.Hashing;
import org.crosscut.base.Progress;
import org.crosscut.base.Refusal;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.spectral.sparsify.boundary.Peers;
import org.crosscut.spectral.sparsify.draw.Draw;
import org.crosscut.spectral.sparsify.draw.Ends;
import org.crosscut.spectral.sparsify.draw.LocalResistances;
import org.crosscut.spectral.sparsify.error.Comparison;
import org.crosscut.spectral.sparsify.error.Measurement;
import org.crosscut.spectral.sparsify.error.Remoteness;
import org.crosscut.spectral.sparsify.rows.Degrees;
import org.crosscut.spectral.sparsify.slow.Forework;
import org.crosscut.spectral.sparsify.slow.SlowResistances;

/**
 * Thins one bank's <em>share</em>, the pairs that it owns, so that the kept edges of all banks
 * together have the whole graph's Laplacian form to within 1 &plusmn; epsilon. The sample does not
 * depend on the number of ranks or threads.
 */
public final class Sparsifier {
  /** Rounding alone moves a bridge's weight by up to 9.1%. */
  public static final double MIN_EPSILON = 0.1;

  private static final int MAX_REDRAWS = 30;

  /** Lowers the error at which a first sample fails, so that a test or a trial gets a repair. */
  private static final String FIRST_LIMIT_PROPERTY = "crosscut.firstErrorLimit";

  private Sparsifier() {}

  /**
   * Estimates resistances, samples, and measures the sample. Local faults are mended, and for any
   * other it is drawn again at higher rates, until the measured error is within the limit.
   * Collective.
   *
   * @param share no pair joins two ghosts
   * @throws Refusal on every rank, if epsilon is below {@link #MIN_EPSILON}, or no repair succeeds
   */
  public static Sample sample(
      Pairs share, Peers peers, double epsilon, long seed, Progress progress) {
    return sample(share, peers, epsilon, seed, progress, Previews.IGNORED);
  }

  /** The same, for a caller that can use a sample before it is complete. */
  public static Sample sample(
      Pairs share, Peers peers, double epsilon, long seed, Progress progress, Previews previews) {
    return sample(
        share,
        rates(share, begin(share, seed), peers, epsilon, seed, progress),
        progress,
        previews);
  }

  /**
   * The work that can be done while a share is written. It must be given to {@link #rates}, or
   * closed.
   */
  public static Forework begin(Pairs share, long seed) {
    return new Forework(share, Hashing.mix(seed, 0));
  }

  /**
   * The first step, in which the bank talks to its peers. Collective.
   *
   * @throws Refusal on every rank, if epsilon is below {@link #MIN_EPSILON}
   */
  public static Rates rates(
      Pairs share, Forework begun, Peers peers, double epsilon, long seed, Progress progress) {
    if (!(epsilon >= MIN_EPSILON)) {
      throw new Refusal(
          "epsilon must be at least %s, as weights are rounded by up to 9.1%%; got %s"
              .formatted(MIN_EPSILON, epsilon));
    }
    return rates(share, begun, peers, Budget.of(epsilon, peers.banks()), seed, progress);
  }

  static Rates rates(
      Pairs share, Forework begun, Peers peers, Budget budget, long seed, Progress progress) {
    progress.stage("resistances");
    int[] room;
    char[] local;
    SlowResistances slow;
    try (begun) {
      Degrees degrees = begun.finishDegrees();
      room = degrees.parts();
      local = LocalResistances.of(share, degrees);
      slow = SlowResistances.estimate(share, begun, local);
    }
    progress.stage("sample");
    return new Rates(
        Ends.of(share, slow, local, peers, budget, room),
        Remoteness.of(share, local, slow, budget),
        Hashing.mix(seed, 1));
  }

  private static double limit(Ends ends, int redraws) {
    double first = Double.parseDouble(System.getProperty(FIRST_LIMIT_PROPERTY, "1"));
    return redraws == 0 ? Math.min(first, ends.budget().limit()) : ends.budget().limit();
  }

  /**
   * The second step. It may be run again, on any team, and then shows and returns the same.
   * Collective.
   *
   * @param share the pairs that the rates were made for
   * @throws Refusal on every rank, if no repair succeeds
   */
  public static Sample sample(Pairs share, Rates rates, Progress progress, Previews previews) {
    Ends ends = rates.ends;
    Remoteness remoteness = rates.remoteness;
    long seed = rates.seed;
    ends.slow().catchUp(share);
    Previews shown = remoteness.isLargeAndPlain() ? previews : Previews.IGNORED;
    try (Draw draw = new Draw(share, ends, seed)) {
      long boundedEdges = draw.begin(shown);
      draw.bridge();
      Pairs kept = draw.fit();
      try {
        progress.stage("measure");
        shown.fitted(kept);
        for (int redraws = 0, mends = 0; redraws <= MAX_REDRAWS; redraws++) {
          Measurement measurement =
              Measurement.mending(
                  new Comparison(share, kept, ends.bound()::ground),
                  limit(ends, redraws),
                  remoteness,
                  Hashing.mix(seed, -1, redraws),
                  redraws > 0);
          kept = measurement.kept();
          mends += measurement.mends();
          if (measurement.passed()) {
            if (redraws == 0 && mends > 0) {
              shown.patched(measurement.patch().edges());
            }
            return new Sample(
                kept, measurement.error(), boundedEdges, redraws + mends, redraws > 0);
          }
          draw.keepWhole(measurement.patch().added());
          draw.repair(kept, measurement.raises(redraws)::of);
          kept.close();
          kept = draw.fit();
        }
        throw new Refusal("a bank could not bring its sparsifier's measured error within epsilon");
      } catch (RuntimeException | Error e) {
        kept.close();
        throw e;
      }
    }
  }
}
