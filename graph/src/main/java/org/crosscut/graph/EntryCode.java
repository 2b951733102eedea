package org.crosscut.graph;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.MemorySegment;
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

  // How a float's bits rise from a power of two to each of the next three steps.
  private static final int FIRST = bitsOfStep(1) - bitsOfStep(0);
  private static final int SECOND = bitsOfStep(2) - bitsOfStep(0);
  private static final int THIRD = bitsOfStep(3) - bitsOfStep(0);

  private static final float[] WEIGHTS = new float[STEP_MASK + 1];

  static {
    for (int step = 0; step < WEIGHTS.length; step++) {
      WEIGHTS[step] = Float.intBitsToFloat(bits(step));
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

  /** Any code, with another's one step in place of the one that the same bank gave, if any. */
  static int replaced(int code, int step) {
    int paid = (code & PAID) == 0 ? 0 : code & ((1 << BITS) - 1);
    int unpaid = paid == 0 ? code : code >>> BITS << 1;
    int stays = (step & PAID) == 0 ? paid : unpaid;
    return stays == 0 ? step : sum(step, stays);
  }

  private static int bitsOfStep(int step) {
    return Float.floatToRawIntBits(WeightCode.weight(step));
  }

  /** The same for a biased step, with no table, so that a loop can use vector instructions. */
  private static int bits(int biased) {
    int odd = biased << 31 >> 31;
    int late = biased << 30 >> 31;
    return (biased >>> 2 << (QUARTER_SHIFT + 2))
        + (odd & FIRST)
        + (late & SECOND)
        + (odd & late & (THIRD - SECOND - FIRST));
  }

  /** Gives each weight its code and returns true, or else, if any has none, its bits. */
  static boolean encode(float[] weight, int count, int[] code) {
    MemorySegment.copy(MemorySegment.ofArray(weight), JAVA_INT, 0, code, 0, count);
    int differs = 0;
    for (int i = 0; i < count; i++) {
      differs |= code[i] ^ bits(nearest(code[i]));
    }
    for (int i = 0, end = differs == 0 ? count : 0; i < end; i++) {
      code[i] = nearest(code[i]) << 1;
    }
    return differs == 0;
  }

  private static int nearest(int bits) {
    return (bits + (1 << (QUARTER_SHIFT - 1))) >>> QUARTER_SHIFT;
  }

  /** Uses up the codes. */
  static void weights(int[] code, int from, int to, float[] weight) {
    Hoist.arrays(code, weight);
    int any = 0;
    for (int i = from; i < to; i++) {
      any |= code[i];
    }
    if (any >>> BITS != 0 && to - from > 2 * Long.SIZE) {
      // Sums are rare, and only they need the slow loop.
      weights(code, from, (from + to) >>> 1, weight);
      weights(code, (from + to) >>> 1, to, weight);
      return;
    }
    if (any >>> BITS != 0) {
      for (int i = from; i < to; i++) {
        weight[i] = WEIGHTS[code[i] >>> 1 & STEP_MASK] + WEIGHTS[code[i] >>> BITS & STEP_MASK];
      }
      return;
    }
    for (int i = from; i < to; i++) {
      code[i] = bits(code[i] >>> 1);
    }
    asFloats(code, from, to, weight);
  }

  /** A loop that converts bits gets no vector instructions. */
  static void asFloats(int[] bits, int from, int to, float[] into) {
    long offset = (long) from * Float.BYTES;
    long length = (long) (to - from) * Float.BYTES;
    MemorySegment.copy(
        MemorySegment.ofArray(bits), offset, MemorySegment.ofArray(into), offset, length);
  }

  static void paid(int[] code, int from, int to, float[] paid) {
    Hoist.arrays(code, paid);
    for (int i = from; i < to; i++) {
      code[i] &= code[i] << 31 >> 31 & ((1 << BITS) - 1);
    }
    weights(code, from, to, paid);
  }
}
