package org.crosscut.spectral.sparsify.error;

import java.util.BitSet;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosscut.graph.pairs.Pairs;

/** A sample's error, as far as the {@link Searches} find it, and how to repair a failure. */
public final class Measurement {
  /** The typical row's error that leaves room for the worst one, in limits. */
  private static final double TYPICAL_AIM = 0.27;

  /** Rates never rise everywhere by more than would bring the final error here, in limits. */
  private static final double FINAL_AIM = 0.92;

  /** A vertex is blamed if it has this many times the mean of a witness's energy. */
  private static final double BLAME = 20;

  /** Rates rise everywhere by at least this once local repairs have failed a few times. */
  private static final float STUBBORN_RAISE = 1.1f;

  private static final float MAX_RAISE = 1.3f;
  private static final int LOCAL_REPAIRS = 3;

  /** From this repair on all rates double, which ends with every pair kept. */
  private static final int PATIENT_REPAIRS = 10;

  /** A sample that needs more has too many faults for its rates. */
  private static final int MOST_MENDS = 5;

  private final int vertices;
  private final double limit;
  private final Searches found;
  private final Patch patch = new Patch();
  private int mends;

  /** Of a sample as it is. All ranks get the same. Collective. */
  Measurement(Comparison comparison, double limit, Remoteness remoteness, long seed) {
    this(new Searches(comparison, limit, remoteness, seed, false), limit, 0);
  }

  private Measurement(Searches searches, double limit, int mostMends) {
    this.vertices = searches.kept().vertices();
    this.limit = limit;
    this.found = searches;
    while (true) {
      Searches.Gathered gathered = found.nearStars();
      if (mends < mostMends && mend()) continue;
      found.beyondStars(gathered);
      if (mends == mostMends || !mend()) return;
    }
  }

  /**
   * Mends the local faults that it finds. The result is that of all searches on the {@linkplain
   * #kept mended sample}, which takes the other's place. Collective.
   *
   * @param isRedrawn such a sample is searched everywhere, since the fault of the last was not
   *     local
   */
  public static Measurement mending(
      Comparison comparison, double limit, Remoteness remoteness, long seed, boolean isRedrawn) {
    return new Measurement(
        new Searches(comparison, limit, remoteness, seed, isRedrawn), limit, MOST_MENDS);
  }

  private boolean mend() {
    Optional<Patch> made = found.mend();
    made.ifPresent(patch::add);
    mends += made.isPresent() ? 1 : 0;
    return made.isPresent();
  }

  /** The sample that was measured last. */
  public Pairs kept() {
    return found.kept();
  }

  /** How that differs from the one that was given. */
  public Patch patch() {
    return patch;
  }

  /** How often faults were found and mended. */
  public int mends() {
    return mends;
  }

  private Stream<Finding> findings(int side) {
    return found.findings().stream().filter(finding -> finding.side() == side);
  }

  /** The size of the largest error found to one side. */
  double error(int side) {
    return findings(side).mapToDouble(Finding::error).reduce(0, Math::max);
  }

  public double error() {
    return Math.max(error(0), error(1));
  }

  /** False too if the arithmetic overflowed and the error is not a number. */
  public boolean passed() {
    return error() <= limit;
  }

  /**
   * The factors on the rates of the next sample: more where the witnesses are, and more everywhere
   * if one is spread out or the typical row is too noisy.
   *
   * @param repairs how many came before
   */
  public Raises raises(int repairs) {
    BitSet[] blamed = {new BitSet(), new BitSet()};
    // A fault at one place mostly errs to one side, so the milder side shows the typical row.
    double excess =
        Math.min(found.typical() / TYPICAL_AIM, Math.min(error(0), error(1)) / FINAL_AIM);
    for (int side = 0; side < Comparison.SIDES; side++) {
      if (error(side) > limit && blame(side, blamed[side]) < Finding.LOCAL_ENERGY) {
        excess = Math.max(excess, error(side) / FINAL_AIM);
      }
    }
    return new Raises(raiseEverywhere(excess / limit, repairs), blamed[0], blamed[1]);
  }

  /** Marks the vertices that carry a witness, and returns their part of its energy. */
  private double blame(int side, BitSet blamed) {
    Finding failed =
        findings(side).filter(finding -> finding.error() > limit).findFirst().orElseThrow();
    double[] energy = {0};
    failed
        .witness()
        .forEach((v, part) -> {
          if (part > BLAME / vertices) {
            blamed.set(v);
            energy[0] += part;
          }
        });
    return energy[0];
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
