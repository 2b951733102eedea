package org.crosscut.spectral.sparsify;

import org.crosscut.graph.codec.WeightCode;

/**
 * The constants that theory leaves open, for one epsilon. An edge is kept with probability weight
 * times <em>rate</em>, and its rate is the largest of several resistances, each times its factor.
 *
 * @param paired for the geometric mean of the ends' local resistances. Once degrees are fitted, the
 *     error is the norm of a random matrix whose entries scale with that mean.
 * @param single for the larger of the two, so that each vertex has enough edges to be fitted
 * @param slow for the resistance of weak cuts, which fitting does not correct and measurement sees
 *     least well. There are few of them, so a large factor costs little.
 * @param ghost for a ghost's class. Its inverse caps the error that all payers make at one account.
 * @param limit the measured error that a bank accepts. The rest of epsilon is left for what the
 *     measurement misses and for the peers' errors at the bank's accounts.
 */
record Rates(float paired, float single, float slow, float ghost, double limit) {
  private static final double PAIRED_AT_HALF = 11;
  private static final double SINGLE_AT_HALF = 7;
  private static final double SLOW_AT_HALF = 30;
  private static final double GHOST_SHARE_OF_EPSILON = 0.75;
  private static final double MEASURED_SHARE_OF_EPSILON = 0.88;

  static Rates of(double epsilon) {
    // Beyond this the lower end of the range nears zero, and too few edges remain to fit degrees.
    double aim = Math.min(epsilon, 0.7);
    double scale = 0.5 / aim;
    return new Rates(
        (float) (PAIRED_AT_HALF * scale * scale),
        (float) (SINGLE_AT_HALF * scale * scale),
        (float) (SLOW_AT_HALF * scale * scale),
        (float) (1 / (GHOST_SHARE_OF_EPSILON * (aim - WeightCode.MAX_ERROR))),
        Math.max(MEASURED_SHARE_OF_EPSILON * aim, WeightCode.MAX_ERROR + 0.005));
  }
}
