package org.crosscut.spectral.sparsify;

import org.crosscut.base.codec.WeightCode;
import org.crosscut.spectral.sparsify.draw.Ends;

/**
 * How one epsilon is spent: the constants that theory leaves open.
 *
 * @param limit the measured error that a bank accepts. The rest of epsilon is left for what the
 *     measurement misses and for the peers' errors at the bank's accounts.
 * @param rowVariance the variance that sampling may add at a vertex; see {@link Ends}
 * @param single the least rate, in units of the larger of the ends' local resistances. It leaves
 *     each vertex enough edges to be fitted.
 * @param slow the least rate, in units of the slow resistance. Fitting does not correct a weak cut
 *     and measurement sees it least well, but there are few, so a large factor costs little.
 * @param ghost the least rate, in units of a ghost's class. Its inverse caps the error that one
 *     bank makes at an account of another.
 * @param payers how many equal parts an account's allowance for such errors is usually split into
 * @param credit the part of an account's conductance at other banks that this one may count. Those
 *     pairs have errors of their own. docs/sparsifier.md has the inequality.
 */
public record Budget(
    double limit,
    float rowVariance,
    float single,
    float slow,
    float ghost,
    float payers,
    float credit) {
  private static final double LIMIT_IN_EPSILONS = 0.88;
  private static final double ROW_DEVIATION_IN_EPSILONS = 0.41;
  private static final double SINGLE_AT_HALF = 7.5;
  private static final double SLOW_AT_HALF = 160;

  /** So many raised edges to a ghost use up the error that its payer's bank may add there. */
  private static final double QUANTA_A_SLACK = 2.25;

  /** Less than the square, because more of the edges are kept whole as the rates rise. */
  private static final double SINGLE_GROWTH = 1.25;

  private static final float FIRST_QUANTUM_IN_VARIANCES = 2;

  /** An account that more banks pay asks for more through its class. */
  private static final int USUAL_PAYERS = 8;

  /** One that fewer pay asks for a little less. The whole allowance would leave no margin. */
  private static final double LEAST_CLASS_SCALE = 0.75;

  public static Budget of(double epsilon, int banks) {
    int peers = Math.clamp(banks - 1, 1, USUAL_PAYERS);
    double scale = 0.5 / epsilon;
    double deviation = ROW_DEVIATION_IN_EPSILONS * epsilon;
    // A sample that keeps every edge must pass, so the limit is never below the rounding.
    double limit = Math.max(LIMIT_IN_EPSILONS * epsilon, WeightCode.MAX_ERROR + 0.005);
    double slack = slack(epsilon, limit, peers);
    return new Budget(
        limit,
        (float) (deviation * deviation),
        (float) (SINGLE_AT_HALF * StrictMath.pow(scale, SINGLE_GROWTH)),
        (float) (SLOW_AT_HALF * scale * scale),
        (float) (QUANTA_A_SLACK / slack),
        (float) parts(peers),
        (float) (slack / limit));
  }

  /**
   * The error that a bank may add, as a part of the energy that other banks hold. All banks may
   * round the same way, and the rest of their errors adds in quadrature. That would divide by the
   * root of the peers, but so many supports, each rounded down elsewhere, lose the root of that.
   */
  private static double slack(double epsilon, double limit, int peers) {
    double ofAll = epsilon - WeightCode.MAX_ERROR;
    double ofOne = limit - WeightCode.MAX_ERROR;
    return Math.sqrt((ofAll * ofAll - ofOne * ofOne) / Math.sqrt(peers));
  }

  /** Independent errors add in quadrature, so beyond two banks a part shrinks only as a root. */
  private static double parts(int payingBanks) {
    return Math.max(1, Math.min(payingBanks, Math.sqrt(2.0 * payingBanks)));
  }

  /** The factor on the resistance in the class of an account that so many banks pay. */
  public float classScale(int payingBanks) {
    return (float) Math.max(LEAST_CLASS_SCALE, parts(payingBanks) / payers);
  }

  /** The price that is right for a vertex with half of its weight in edges that are kept whole. */
  public float firstPrice() {
    float quantum = FIRST_QUANTUM_IN_VARIANCES * rowVariance;
    return 1 / (2 * quantum * quantum);
  }
}
