package org.crosscut.spectral.sparsify;

/**
 * Arithmetic on the bits of floats that are not negative, which order as the floats do.
 *
 * <p>A loop over edges cannot predict a comparison of weights, and {@link Math#max(float, float)}
 * pays for a care with signs that magnitudes do not need. A <em>brief</em> is a magnitude in 16
 * bits, right to 0.2%: tables of them stay in the cache.
 */
final class Magnitudes {
  private static final int DROPPED_BITS = 15;
  private static final int INFINITE_BRIEF = 0xff00;

  private Magnitudes() {}

  /** What is not a number becomes infinite. */
  static char brief(float magnitude) {
    int rounded = (bits(magnitude) & Integer.MAX_VALUE) + (1 << (DROPPED_BITS - 1));
    return (char) Math.min(rounded >>> DROPPED_BITS, INFINITE_BRIEF);
  }

  static float value(char brief) {
    return Float.intBitsToFloat(brief << DROPPED_BITS);
  }

  /** Nearly the logarithm, on the scale of briefs. */
  static int level(float magnitude) {
    return bits(magnitude) >>> DROPPED_BITS;
  }

  static float max(float a, float b) {
    return Float.intBitsToFloat(Math.max(bits(a), bits(b)));
  }

  /** One if a is less than b, and else zero. */
  static int oneIfBelow(float a, float b) {
    return (bits(a) - bits(b)) >>> 31;
  }

  /** The number if the flag is one, and zero if it is zero. */
  static float times(int flag, float number) {
    return Float.intBitsToFloat(bits(number) & -flag);
  }

  private static int bits(float magnitude) {
    return Float.floatToRawIntBits(magnitude);
  }
}
