package org.crosscut.spectral.sparsify.draw;

import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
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

  private static final int HALVINGS_MASK = 7;

  /**
   * Stands for an edge so far above its quantum that the fit leaves it alone. If a slight move
   * changed its step between two uploads, that would tell its weight to within the move.
   */
  private static final int IMMOBILE = 4;

  private static final int WEIGHT_MASK = Magnitudes.bitsOf(Character.MAX_VALUE);

  private static final int EXPONENT_SHIFT = Float.PRECISION - 1;

  private Drawn() {}

  /** An edge that counts. */
  static float of(float weight, float quantum) {
    int ofQuantum = Magnitudes.brief(quantum);
    return Float.intBitsToFloat(bits(Magnitudes.brief(weight), ofQuantum) | 1 << COUNTS_SHIFT);
  }

  private static int bits(int ofWeight, int ofQuantum) {
    int brief = Math.min(Math.max(Math.max(ofWeight, ofQuantum), 1), Magnitudes.INFINITE - 1);
    int halvings = Math.min((brief - ofQuantum + Magnitudes.AN_OCTAVE / 2) >> Byte.SIZE, IMMOBILE);
    return Magnitudes.bitsOf(brief) | halvings << HALVINGS_SHIFT;
  }

  /** Replaces a chunk's weights. The rates and the last two arrays are overwritten. */
  static void inPlace(int count, float[] local, float[] rate, float[] weight, int[] a, int[] b) {
    quantaInPlace(count, weight, local, rate);
    Columns.toBits(count, weight, a);
    Columns.toBits(count, rate, b);
    joinInPlace(count, b, a);
    Columns.toBits(count, local, b);
    countInPlace(count, b, a);
    Columns.toFloats(count, a, weight);
  }

  /** Leaves the chances at the local rates, and the quanta. */
  private static void quantaInPlace(int count, float[] weight, float[] local, float[] rate) {
    Hoist.arrays(weight, local, rate);
    for (int i = 0; i < count; i++) {
      local[i] *= weight[i];
      rate[i] = 1 / rate[i];
    }
  }

  private static void joinInPlace(int count, int[] quantum, int[] weight) {
    Hoist.arrays(quantum, weight);
    for (int i = 0; i < count; i++) {
      weight[i] = Magnitudes.briefOfBits(weight[i]);
      quantum[i] = Magnitudes.briefOfBits(quantum[i]);
    }
    for (int i = 0; i < count; i++) {
      weight[i] = bits(weight[i], quantum[i]);
    }
  }

  private static void countInPlace(int count, int[] chance, int[] drawn) {
    int one = Float.floatToRawIntBits(1);
    Hoist.arrays(chance, drawn);
    for (int i = 0; i < count; i++) {
      drawn[i] |= (chance[i] - one) >>> 31 << COUNTS_SHIFT;
    }
  }

  static float weight(float drawn) {
    return Magnitudes.value(Magnitudes.level(drawn));
  }

  /** From the edges' bits, as are the next two. {@code bits} is scratch. */
  static void weights(int size, int[] drawn, int[] bits, float[] into) {
    Hoist.arrays(drawn, bits);
    for (int i = 0; i < size; i++) {
      bits[i] = drawn[i] & WEIGHT_MASK;
    }
    Columns.toFloats(size, bits, into);
  }

  static void countedWeights(int size, int[] drawn, int[] bits, float[] into) {
    Hoist.arrays(drawn, bits);
    for (int i = 0; i < size; i++) {
      bits[i] = drawn[i] & WEIGHT_MASK & drawn[i] << (31 - COUNTS_SHIFT) >> 31;
    }
    Columns.toFloats(size, bits, into);
  }

  /** How far a pull of one moves each edge. */
  static void mobilities(int size, int[] drawn, int[] bits, float[] into) {
    Hoist.arrays(drawn, bits);
    for (int i = 0; i < size; i++) {
      int halvings = drawn[i] >>> HALVINGS_SHIFT & HALVINGS_MASK;
      bits[i] =
          Math.max(0, (drawn[i] & WEIGHT_MASK) - (halvings << EXPONENT_SHIFT))
              & (halvings - IMMOBILE) >> 31;
    }
    Columns.toFloats(size, bits, into);
  }
}
