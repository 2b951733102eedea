package org.crosscut.spectral.sparsify.boundary;

import org.crosscut.spectral.sparsify.Budget;

/**
 * The sampling rate that the cut between two bulks asks for. Links of total weight W whose ends are
 * within t of the bulks join those with a resistance of at most t + 1/W, since energy is convex.
 * Heavy links between remote corners do not help.
 */
public final class Crossing {
  /** An octave is a float's exponent, biased as in IEEE 754. The last is infinite. */
  static final int OCTAVES = 256;

  private static final int SIGNIFICAND_BITS = 23;

  /** Any part of the links gives a bound, and more than these hardly improve it. */
  private static final int ENOUGH_LINKS = 1 << 18;

  private Crossing() {}

  /** One in so many of this number of links is counted. */
  static int stride(long links) {
    return (int) Math.max(1, links / ENOUGH_LINKS);
  }

  public static int octaveAbove(float magnitude) {
    return Math.min(OCTAVES - 1, (Float.floatToRawIntBits(magnitude) >>> SIGNIFICAND_BITS) + 1);
  }

  static float valueOf(int octave) {
    return Float.intBitsToFloat(bitsOf(octave));
  }

  /** Those of an octave's value. */
  public static int bitsOf(int octave) {
    return octave << SIGNIFICAND_BITS;
  }

  /** The least such sum, from the links' weights by the octave above their ends' rate. */
  static float cheapest(double[] weightByOctave, int offset, Budget budget) {
    double cheapest = Double.POSITIVE_INFINITY;
    double weight = 0;
    for (int octave = 1; octave < OCTAVES - 1; octave++) {
      weight += weightByOctave[offset + octave];
      cheapest = Math.min(cheapest, valueOf(octave) / 2 + budget.slow() / weight);
    }
    return (float) cheapest;
  }
}
