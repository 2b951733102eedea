package org.crosscut.ledger;

import org.crosscut.ledger.store.Decimal;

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
  LOG_AMOUNT;

  /** Leaves room to add a pair's two directions in a float. */
  private static final double MAX_WEIGHT = 1e38;

  float of(Decimal positiveSum, long count) {
    return (float)
        switch (this) {
          case AMOUNT -> Math.min(positiveSum.doubleValue(), MAX_WEIGHT);
          case COUNT -> Math.max(1, count);
          case LOG_AMOUNT -> StrictMath.log1p(positiveSum.doubleValue());
        };
  }
}
