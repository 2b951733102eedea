package org.crosscut.base;

import java.util.Locale;

/**
 * What one account's transfers to another weigh. Under each, they make an edge exactly when their
 * sum is positive, so the choice changes no vertex.
 */
public enum Weighting {
  /** The sum. */
  AMOUNT,
  /** Payments less reversals, and at least 1. */
  COUNT,
  /** ln(1 + sum). */
  LOG;

  /** Leaves room to add a pair's two directions in a float. */
  private static final double MAX_WEIGHT = 1e38;

  /** Reads the name that {@link #toString} gives. */
  public static Weighting parse(String name) {
    for (Weighting weighting : values()) {
      if (weighting.toString().equals(name)) {
        return weighting;
      }
    }
    throw new IllegalArgumentException("weights must be amount, count or log, got " + name);
  }

  /** As {@code AMOUNT.of}. */
  public static float ofAmount(double positiveSum) {
    return (float) (positiveSum < MAX_WEIGHT ? positiveSum : MAX_WEIGHT);
  }

  public float of(double positiveSum, long count) {
    return (float)
        switch (this) {
          case AMOUNT -> ofAmount(positiveSum);
          case COUNT -> Math.max(1, count);
          case LOG -> StrictMath.log1p(positiveSum);
        };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
