package org.crosscut.spectral.sparsify.draw;

/**
 * What the rate of an inner edge needs of one end, in a single int. From the top: a flag for a
 * ghost, the brief of the local resistance, two more flags, and the {@linkplain Prices price}.
 */
final class Ends {
  static final int GHOST = Integer.MIN_VALUE;

  /** Set if a weak cut may raise the rate of one of the vertex's edges. */
  static final int BEHIND_CUT = 1 << 14;

  /** Set if the way to the bulk asks more than the least rate of any of the vertex's edges. */
  static final int FAR_FROM_BULK = 1 << 13;

  private static final int LOCAL_SHIFT = 15;

  private Ends() {}

  static int of(int local, int flags, int price) {
    return local << LOCAL_SHIFT | flags | price;
  }

  static int local(int end) {
    return end >>> LOCAL_SHIFT & 0xffff;
  }

  static int price(int end) {
    return end & (FAR_FROM_BULK - 1);
  }

  /** Positive if an error costs the near end more: a ghost most, or else the higher resistance. */
  static int lead(int near, int far) {
    return (near >>> LOCAL_SHIFT) - (far >>> LOCAL_SHIFT);
  }

  /** One for an inner edge that neither end {@linkplain #lead leads}, and else zero. */
  static int oneIfTied(int near, int far) {
    return ((Math.abs(lead(near, far)) - 1) & ~(near | far)) >>> 31;
  }

  /** One if both of the flags for cuts are set at one end or the other, and else zero. */
  static int oneIfCutMatters(int near, int far) {
    int both = near | far;
    return (both & both << 1) >>> Integer.numberOfTrailingZeros(BEHIND_CUT) & 1;
  }
}
