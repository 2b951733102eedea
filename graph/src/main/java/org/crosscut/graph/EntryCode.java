package org.crosscut.graph;

import org.crosscut.base.Hoist;
import org.crosscut.base.codec.WeightCode;

/**
 * An entry's weight as a small number, exactly, if it is a step of {@link WeightCode} or zero. Two
 * accounts at different banks that pay each other have the sum of two steps.
 *
 * <pre>
 * Code = second:11 first:11 paid:1      paid: the neighbour's bank gave the first step
 * </pre>
 */
public final class EntryCode {
  /** Of a code with one step. */
  public static final int BITS = 12;

  /** Added to the code of one step. */
  public static final int PAID = 1;

  private static final int STEP_MASK = (1 << (BITS - 1)) - 1;

  /** A float's bits, rounded to quarters of an octave, are its step plus this. */
  private static final int BIAS = Float.MAX_EXPONENT * WeightCode.STEPS_AN_OCTAVE;

  private static final int QUARTER_SHIFT = 21;
  private static final float[] WEIGHTS = new float[STEP_MASK + 1];

  static {
    for (int step = WeightCode.MIN_STEP; step <= WeightCode.MAX_STEP; step++) {
      WEIGHTS[step + BIAS] = WeightCode.weight(step);
    }
  }

  private EntryCode() {}

  public static int ofStep(int step) {
    return (step + BIAS) << 1;
  }

  /** Of two codes with one step each, of which one is {@link #PAID}. */
  public static int sum(int code, int other) {
    return (code & PAID) != 0 ? other >>> 1 << BITS | code : code >>> 1 << BITS | other;
  }

  /** Returns whether all the weights have a code. */
  static boolean encode(float[] weight, int count, int[] code) {
    Hoist.arrays(weight, code);
    int differs = 0;
    for (int i = 0; i < count; i++) {
      int bits = Float.floatToRawIntBits(weight[i]);
      int step = (bits + (1 << (QUARTER_SHIFT - 1))) >>> QUARTER_SHIFT;
      code[i] = step << 1;
      differs |= bits ^ Float.floatToRawIntBits(WEIGHTS[step & STEP_MASK]);
    }
    return differs == 0;
  }

  static void weights(int[] code, int from, int to, boolean withSums, float[] weight) {
    Hoist.arrays(code, weight);
    for (int i = from; i < to; i++) {
      weight[i] = WEIGHTS[code[i] >>> 1 & STEP_MASK];
    }
    for (int i = withSums ? from : to; i < to; i++) {
      weight[i] += WEIGHTS[code[i] >>> BITS & STEP_MASK];
    }
  }

  static void paid(int[] code, int from, int to, float[] paid) {
    Hoist.arrays(code, paid);
    for (int i = from; i < to; i++) {
      paid[i] = WEIGHTS[code[i] >>> 1 & -(code[i] & PAID) & STEP_MASK];
    }
  }
}
