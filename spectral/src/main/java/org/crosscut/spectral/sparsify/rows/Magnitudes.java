package org.crosscut.spectral.sparsify.rows;

import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;

/**
 * Arithmetic on the bits of floats that are not negative, which order as the floats do.
 *
 * <p>A loop over edges cannot predict a comparison of weights, and {@link Math#max(float, float)}
 * pays for a care with signs that magnitudes do not need. A <em>brief</em> is a magnitude in 16
 * bits, right to 0.2%: tables of them stay in the cache. It is also the magnitude's logarithm, to
 * within 6% of the magnitude, so adding briefs multiplies roughly.
 */
public final class Magnitudes {
  public static final int INFINITE = 0xff00;
  public static final int AN_OCTAVE = 0x100;

  private static final int DROPPED_BITS = 15;

  private Magnitudes() {}

  /** What is not a number becomes infinite. */
  public static char brief(float magnitude) {
    return (char) briefOfBits(bits(magnitude));
  }

  public static int briefOfBits(int bits) {
    int rounded = (bits & Integer.MAX_VALUE) + (1 << (DROPPED_BITS - 1));
    return Math.min(rounded >>> DROPPED_BITS, INFINITE);
  }

  public static float value(int brief) {
    return Float.intBitsToFloat(bitsOf(brief));
  }

  /** The values of the briefs that stand so many bits up in some ints. {@code bits} is scratch. */
  public static void values(int size, int[] briefs, int shift, int[] bits, float[] into) {
    Hoist.arrays(briefs, bits);
    for (int i = 0; i < size; i++) {
      bits[i] = bitsOf(briefs[i] >>> shift & Character.MAX_VALUE);
    }
    Columns.toFloats(size, bits, into);
  }

  /** The bits of its value. */
  public static int bitsOf(int brief) {
    return brief << DROPPED_BITS;
  }

  /** The brief, rounded down. */
  public static int level(float magnitude) {
    return levelOfBits(bits(magnitude));
  }

  public static int levelOfBits(int bits) {
    return bits >>> DROPPED_BITS;
  }

  public static float max(float a, float b) {
    return Float.intBitsToFloat(Math.max(bits(a), bits(b)));
  }

  public static float min(float a, float b) {
    return Float.intBitsToFloat(Math.min(bits(a), bits(b)));
  }

  /** The brief of a square root. It is never zero, which an infinite factor would turn into NaN. */
  public static int rootBrief(float magnitude) {
    return Math.max(1, brief((float) Math.sqrt(magnitude)));
  }

  /** One if a is less than b, and else zero. */
  public static int oneIfBelow(float a, float b) {
    return (bits(a) - bits(b)) >>> 31;
  }

  /** The number if the flag is one, and zero if it is zero. */
  public static float times(int flag, float number) {
    return Float.intBitsToFloat(bits(number) & -flag);
  }

  private static int bits(float magnitude) {
    return Float.floatToRawIntBits(magnitude);
  }
}
