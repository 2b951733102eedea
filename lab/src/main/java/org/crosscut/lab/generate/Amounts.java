package org.crosscut.lab.generate;

import java.util.SplittableRandom;

/** The distribution of ordinary transfers' amounts. */
@FunctionalInterface
public interface Amounts {
  double MEDIAN = 50;

  /** Heavy-tailed, as real payments are: one in a thousand is over 100 times the median. */
  Amounts USUAL = logNormal(1.5, Double.POSITIVE_INFINITY);

  double draw(SplittableRandom random);

  /** Takes the same random numbers. */
  default void skip(SplittableRandom random) {
    var _ = draw(random);
  }

  /** Whole cents. A {@code spread} of 0 makes all amounts equal. */
  static Amounts logNormal(double spread, double cap) {
    if (!(spread >= 0 && spread <= 5 && cap > 0)) {
      throw new IllegalArgumentException(
          "the spread must be from 0 to 5 and the cap positive, got " + spread + " and " + cap);
    }
    return new Amounts() {
      @Override
      public double draw(SplittableRandom random) {
        return toCents(Math.min(cap, MEDIAN * StrictMath.exp(spread * random.nextGaussian())));
      }

      @Override
      public void skip(SplittableRandom random) {
        random.nextGaussian();
      }
    };
  }

  /** Evenly spread over the orders of magnitude between two powers of ten. */
  static Amounts logUniform(int lowestPower, int highestPower) {
    return random -> StrictMath.pow(10, random.nextDouble(lowestPower, highestPower));
  }

  static double toCents(double amount) {
    return Math.max(1, Math.rint(amount * 100)) / 100;
  }
}
