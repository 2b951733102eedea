package org.crosscut.lab.generate;

import java.util.SplittableRandom;
import org.crosscut.base.Hashing;

/**
 * A consortium's thirty days. Each account has 40 transfers in 17.5 pairs, of which 85% cross
 * banks. The first of nine banks has a quarter of the accounts, and a few merchants at the last,
 * which is the smallest, take a quarter of the payments. Any thirty days in a row look alike.
 */
public final class Month {
  public static final int DAYS = 30;
  public static final int TRANSFERS_AN_ACCOUNT = 40;

  static final int MERCHANTS = 5;
  static final Market MARKET = new Market(0.65, 0.83, 0, 0, 0);

  private static final double TO_MERCHANTS = 0.25;

  /** The share of payments in regular pairs. The others' pairs are drawn anew each time. */
  private static final double REGULAR = 0.54;

  private static final double REGULAR_PAIRS_AN_ACCOUNT = 6;

  /** The quietest regular pair is paid so often, for each payment in the busiest. */
  private static final double QUIETEST = 0.1;

  /** Makes one payment, whose two ends follow from the first random numbers alone. */
  @FunctionalInterface
  interface Everyday {
    void pay(SplittableRandom ends, SplittableRandom amount, Flow.Sink sink);
  }

  private Month() {}

  /** Sends some payments to the merchants, and repeats the pairs of others. */
  static Flow.Rule rule(Everyday ordinary, Flow.Rule toMerchant, int accounts, long seed) {
    return (index, random, sink) -> {
      double kind = random.nextDouble();
      if (kind < TO_MERCHANTS) {
        toMerchant.draw(index, random, sink);
      } else if (kind < TO_MERCHANTS + REGULAR) {
        double draw = random.nextDouble(QUIETEST, 1);
        long pair = (long) (draw * draw * REGULAR_PAIRS_AN_ACCOUNT * accounts);
        ordinary.pay(new SplittableRandom(Hashing.mix(seed, pair, 5)), random, sink);
      } else {
        ordinary.pay(random, random, sink);
      }
    };
  }
}
