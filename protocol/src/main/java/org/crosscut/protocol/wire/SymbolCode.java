package org.crosscut.protocol.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.IntStream;

/**
 * What {@link SymbolWriter} and {@link SymbolReader} must agree on: how a number splits into a
 * modelled token and raw bits, and how token counts become coding frequencies.
 *
 * <p>A number below 16 is its own token. A larger one is named by its leading three bits and their
 * position, and its other bits go raw. This is the hybrid integer of JPEG XL: it loses almost
 * nothing on any distribution that is smooth at the scale of a quarter of an octave.
 */
final class SymbolCode {
  static final int CONTEXTS = 256;
  static final int ALPHABET = of(Integer.MAX_VALUE) + 1;
  static final int FREQUENCY_BITS = 12;
  static final int FREQUENCY_TOTAL = 1 << FREQUENCY_BITS;
  static final int STATE_FLOOR = 1 << 16;

  private static final int DIRECT = 16;
  private static final int[] RAW_BITS =
      IntStream.range(0, ALPHABET).map(token -> token < DIRECT ? 0 : (token >>> 2) - 2).toArray();
  private static final int[] BASE =
      IntStream.range(0, ALPHABET)
          .map(token -> token < DIRECT ? token : (4 + (token & 3)) << RAW_BITS[token])
          .toArray();

  static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.BIG_ENDIAN);

  private SymbolCode() {}

  static int of(int value) {
    // Without a branch: small and large numbers alternate at random.
    int rawBits = 29 - Integer.numberOfLeadingZeros(value | DIRECT);
    int large = 4 * rawBits + 4 + (value >>> rawBits);
    return large ^ ((large ^ value) & ((value - DIRECT) >> 31));
  }

  static int rawBits(int token) {
    return RAW_BITS[token];
  }

  /** The smallest number that has this token. */
  static int base(int token) {
    return BASE[token];
  }

  /** The context, from 0 to 31, for a gap when {@code count} values remain in {@code room}. */
  static int gapContext(int room, int count) {
    // The bit length of room / count. A division would hold up each gap until the last was read.
    int shift = Integer.numberOfLeadingZeros(count) - Integer.numberOfLeadingZeros(room);
    return shift < 0 ? 0 : shift + 1 - ((room - (count << shift)) >>> 31);
  }

  /**
   * Each token's range of the {@link #FREQUENCY_TOTAL} slots, as {@code frequency << 16 | first}.
   * Every token that occurs gets at least one slot.
   */
  static int[] ranges(int[] counts) {
    long total = 0;
    int present = 0;
    int commonest = 0;
    for (int token = 0; token < counts.length; token++) {
      total += counts[token];
      present += counts[token] > 0 ? 1 : 0;
      commonest = counts[token] > counts[commonest] ? token : commonest;
    }
    int[] ranges = new int[counts.length];
    int first = 0;
    for (int token = 0; token < counts.length; token++) {
      if (counts[token] > 0 && token != commonest) {
        int frequency = 1 + (int) ((long) counts[token] * (FREQUENCY_TOTAL - present) / total);
        ranges[token] = frequency << Character.SIZE | first;
        first += frequency;
      }
    }
    ranges[commonest] = (FREQUENCY_TOTAL - first) << Character.SIZE | first;
    return ranges;
  }
}
