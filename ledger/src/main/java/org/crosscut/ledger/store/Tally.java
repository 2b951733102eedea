package org.crosscut.ledger.store;

/**
 * How many payments and reversals went into a sum, in one number that adds up: the payments less
 * the reversals, plus 2^36 for each reversal. A row is taken out again by its tally's negative.
 */
public final class Tally {
  private static final int NET_BITS = 36;

  private Tally() {}

  public static long ofRow(Decimal amount) {
    int sign = amount.signum();
    return of(sign, sign >>> 31);
  }

  static long of(long net, long reversals) {
    return net + (reversals << NET_BITS);
  }

  /** Payments less reversals. */
  public static long net(long tally) {
    return tally << (Long.SIZE - NET_BITS) >> (Long.SIZE - NET_BITS);
  }

  static long reversals(long tally) {
    return (tally - net(tally)) >> NET_BITS;
  }

  public static long payments(long tally) {
    return net(tally) + reversals(tally);
  }
}
