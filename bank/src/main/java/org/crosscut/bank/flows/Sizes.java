package org.crosscut.bank.flows;

import java.util.stream.IntStream;

/** An amount's <em>size</em> is its logarithm, in steps of 2%. It is the same on every machine. */
final class Sizes {
  static final int BITS = 13;
  static final int STEPS_A_DOUBLING = 32;

  private static final int FRACTION_BITS = Float.PRECISION - 1;
  private static final int[] STEP_OF_FRACTION =
      IntStream.range(0, 256)
          .map(top -> (int) (STEPS_A_DOUBLING * StrictMath.log1p(top / 256.0) / StrictMath.log(2)))
          .toArray();

  private Sizes() {}

  static double ratio(int size, int other) {
    return StrictMath.pow(2, (double) (size - other) / STEPS_A_DOUBLING);
  }

  /** An amount just below all of this size. */
  static double below(int size) {
    return 0.999 * ratio(size, of(1));
  }

  /** Of a positive amount. */
  static int of(double amount) {
    int bits = Float.floatToRawIntBits((float) amount);
    return (bits >>> FRACTION_BITS) * STEPS_A_DOUBLING
        + STEP_OF_FRACTION[bits >>> (FRACTION_BITS - Byte.SIZE) & 0xff];
  }
}
