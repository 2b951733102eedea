package org.crosscut.spectral.sparsify.slow;

/** Two numbers in an int, each the upper half of a float and so right to 0.4%. */
public final class Halves {
  private static final int UPPER = -1 << Short.SIZE;
  private static final int ROUNDING = 1 << (Short.SIZE - 1);

  private Halves() {}

  public static int of(float first, float second) {
    return Float.floatToRawIntBits(first) + ROUNDING & UPPER
        | Float.floatToRawIntBits(second) + ROUNDING >>> Short.SIZE;
  }

  public static float first(int pair) {
    return Float.intBitsToFloat(pair & UPPER);
  }

  public static float second(int pair) {
    return Float.intBitsToFloat(pair << Short.SIZE);
  }
}
