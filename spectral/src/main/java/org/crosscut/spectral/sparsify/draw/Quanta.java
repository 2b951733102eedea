package org.crosscut.spectral.sparsify.draw;

import org.crosscut.base.Hoist;

/**
 * What a weight and a rate make of an edge. One that is lighter than its <em>quantum</em>, the
 * inverse of its rate, is either dropped or raised to the quantum. Any other stays <em>whole</em>.
 */
final class Quanta {
  /** A whole edge's quantum has this part of its weight added to it, so that none is zero. */
  private static final float LEAST = 0x1p-20f;

  private Quanta() {}

  static float ofWhole(float weight, float rate) {
    return Math.min(1 / Math.abs(rate), weight) + (LEAST * weight + Float.MIN_VALUE);
  }

  /** The chance to give an edge that has missed a first one, so that it has the last in all. */
  static float afterMissing(float first, float last) {
    return Math.max(0, (last - first) / (1 - first));
  }

  /** One for an edge that stays whole, and zero for any other. */
  static void flagWhole(int size, float[] weight, float[] rate, float[] whole) {
    Hoist.arrays(whole, weight, rate);
    for (int i = 0; i < size; i++) {
      whole[i] = (float) (int) Math.min(weight[i] * Math.abs(rate[i]), 1);
    }
  }

  /** Leaves zero for a whole edge, and for one with a negative rate. */
  static void probabilitiesInPlace(int size, float[] rate, float[] whole, float[] weight) {
    Hoist.arrays(weight, rate, whole);
    for (int i = 0; i < size; i++) {
      weight[i] = Math.max(0, Math.min(weight[i] * rate[i], 1) - whole[i]);
    }
  }

  /** Leaves the quantum of a whole edge, and zero for any other. */
  static void quantaInPlace(int size, float[] rate, float[] weight, float[] whole) {
    Hoist.arrays(whole, weight, rate);
    for (int i = 0; i < size; i++) {
      whole[i] *= ofWhole(weight[i], rate[i]);
    }
  }
}
