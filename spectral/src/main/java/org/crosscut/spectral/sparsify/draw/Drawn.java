package org.crosscut.spectral.sparsify.draw;

import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * What is stored of an edge between the draw and the fit, in the bits that a file of pairs keeps of
 * a float.
 *
 * <pre>
 * Drawn = weight:16 counts:1 halvings:3
 * </pre>
 *
 * <p>The weight is the brief of the edge's own or of its quantum, whichever is more. An edge
 * <em>counts</em> towards its ends' balance if it is light at its local rate. Others are sure to
 * stay whole, and the rounding of one could outweigh all light edges. The weight, halved so many
 * times, is about the quantum.
 */
final class Drawn {
  private static final int HALVINGS_SHIFT = 11;
  private static final int COUNTS_SHIFT = 14;

  /** Stands for an edge so far above its quantum that the fit leaves it alone. */
  private static final int IMMOBILE = 7;

  private static final float[] MOBILE_PART = {
    1, 0x1p-1f, 0x1p-2f, 0x1p-3f, 0x1p-4f, 0x1p-5f, 0x1p-6f, 0
  };

  private Drawn() {}

  static float of(float weight, float quantum, boolean counts) {
    int ofQuantum = Magnitudes.brief(quantum);
    int brief =
        Math.min(
            Math.max(Math.max(Magnitudes.brief(weight), ofQuantum), 1), Magnitudes.INFINITE - 1);
    int halvings =
        Math.min((brief - ofQuantum + Magnitudes.AN_OCTAVE / 2) / Magnitudes.AN_OCTAVE, IMMOBILE);
    return Float.intBitsToFloat(
        Magnitudes.bitsOf(brief) | (counts ? 1 : 0) << COUNTS_SHIFT | halvings << HALVINGS_SHIFT);
  }

  static float weight(float drawn) {
    return Magnitudes.value(Magnitudes.level(drawn));
  }

  static float countedWeight(float drawn) {
    return Magnitudes.times(Float.floatToRawIntBits(drawn) >>> COUNTS_SHIFT & 1, weight(drawn));
  }

  /** How far a pull of one moves the edge. */
  static float mobility(float drawn) {
    return weight(drawn)
        * MOBILE_PART[Float.floatToRawIntBits(drawn) >>> HALVINGS_SHIFT & IMMOBILE];
  }
}
