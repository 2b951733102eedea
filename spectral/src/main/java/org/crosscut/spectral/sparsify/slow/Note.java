package org.crosscut.spectral.sparsify.slow;

/**
 * Two numbers in the 20 bits that a file keeps of a weight: its <em>level</em>, which is its
 * logarithm in eighths of an octave, and a note of 9 bits. As a float it is the weight to 13%.
 */
final class Note {
  static final int AN_OCTAVE = 8;
  static final int LEVEL_BITS = 11;
  static final int LARGEST = 511;

  private static final int LEVEL_SHIFT = Float.SIZE - 1 - LEVEL_BITS;
  private static final int NOTE_SHIFT = LEVEL_SHIFT - 9;

  private Note() {}

  /** The level is at least one. */
  static float of(int level, int note) {
    return Float.intBitsToFloat(bits(level, note));
  }

  static int bits(int level, int note) {
    return level << LEVEL_SHIFT | Math.max(0, Math.min(note, LARGEST)) << NOTE_SHIFT;
  }

  static int level(float weight) {
    return levelOfBits(Float.floatToRawIntBits(weight));
  }

  static int levelOfBits(int bits) {
    return (bits & Integer.MAX_VALUE) >>> LEVEL_SHIFT;
  }

  static int in(float weight) {
    return inBits(Float.floatToRawIntBits(weight));
  }

  static int inBits(int bits) {
    return bits >>> NOTE_SHIFT & LARGEST;
  }
}
