package org.crosscut.bank.round.build;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.crosscut.base.Parallel;

/** About how many pairs each account has, by a sample of the payers, in a byte. */
final class Degrees {
  private static final VarHandle COUNTS = MethodHandles.arrayElementVarHandle(int[].class);

  static final int PAIRS_A_SAMPLED_ONE = 8;
  private static final int FEWEST_SAMPLED = 1 << 19;
  private static final int QUARTER_OCTAVE_BITS = 21;
  private static final int GRAIN = 1 << 16;

  private Degrees() {}

  /**
   * Gives by id zero for an account with no pair, and else one more than the quarter octaves of
   * their number.
   *
   * @param counts by id, how many payees each has; this overwrites them
   */
  static void classify(Payments payments, int[] counts, byte[] classes) {
    int oneIn = Math.clamp(payments.pairs() / FEWEST_SAMPLED, 1, PAIRS_A_SAMPLED_ONE);
    payments.forSample(1.0 / oneIn, rows -> count(rows, oneIn, counts));
    Parallel.forRange(
        counts.length,
        GRAIN,
        (from, to) -> {
          for (int id = from; id < to; id++) {
            classes[id] = counts[id] > 0 || payments.isPaid(id) ? classOf(counts[id]) : 0;
          }
        });
  }

  private static void count(RowBatch rows, int each, int[] counts) {
    for (int pair = 0, pairs = rows.pairs(); pair < pairs; pair++) {
      var _ = (int) COUNTS.getAndAdd(counts, rows.target[pair], each);
    }
  }

  static byte classOf(double degree) {
    int bits = Float.floatToRawIntBits((float) Math.max(1, degree)) - Float.floatToRawIntBits(1);
    return (byte) Math.min(Byte.MAX_VALUE, 1 + (bits >>> QUARTER_OCTAVE_BITS));
  }

  /** The lowest degree of a class. */
  static int of(byte degreeClass) {
    return (int)
        Float.intBitsToFloat(Float.floatToRawIntBits(1) + (degreeClass - 1 << QUARTER_OCTAVE_BITS));
  }
}
