package org.crosscut.protocol.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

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

  /** A {@link SymbolColumn} takes numbers up to this. */
  static final long MOST_WIDE = (1L << 47) - 1;

  static final int WIDE_ALPHABET = of(MOST_WIDE) + 1;

  static final int FREQUENCY_BITS = 12;
  static final int FREQUENCY_TOTAL = 1 << FREQUENCY_BITS;
  static final int STATE_FLOOR = 1 << 16;

  private static final int DIRECT = 16;
  private static final int[] RAW_BITS =
      IntStream.range(0, 256).map(token -> token < DIRECT ? 0 : (token >>> 2) - 2).toArray();
  private static final long[] BASE =
      IntStream.range(0, 256)
          .mapToLong(token -> token < DIRECT ? token : (4L + (token & 3)) << RAW_BITS[token])
          .toArray();

  static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.BIG_ENDIAN);

  /** By frequency f, just over 2^63 / f: close enough to divide any 32-bit state exactly. */
  private static final long[] RECIPROCALS =
      LongStream.rangeClosed(0, FREQUENCY_TOTAL)
          .map(frequency -> Long.divideUnsigned(1L << 63, Math.max(1, frequency)) + 1)
          .toArray();

  private SymbolCode() {}

  static int of(long value) {
    // Without a branch: small and large numbers alternate at random.
    int rawBits = 61 - Long.numberOfLeadingZeros(value | DIRECT);
    int large = 4 * rawBits + 4 + (int) (value >>> rawBits);
    return large ^ (int) ((large ^ value) & ((value - DIRECT) >> 63));
  }

  static int rawBits(int token) {
    return RAW_BITS[token];
  }

  /** The smallest number that has this token. */
  static long base(int token) {
    return BASE[token];
  }

  /** -1 if a writer's state must give up a word before it takes a token of this range, or 0. */
  static int isFull(int state, int range) {
    return ((range >>> Character.SIZE) - 1 - (state >>> (Integer.SIZE - FREQUENCY_BITS))) >> 31;
  }

  /** A writer's state once it has taken a token of this range. */
  static int push(int state, int range) {
    int frequency = range >>> Character.SIZE;
    int quotient =
        (int) Math.unsignedMultiplyHigh(2 * Integer.toUnsignedLong(state), RECIPROCALS[frequency]);
    return state + quotient * (FREQUENCY_TOTAL - frequency) + (range & 0xffff);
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
