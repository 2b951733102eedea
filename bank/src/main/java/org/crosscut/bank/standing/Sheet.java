package org.crosscut.bank.standing;

import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.store.Decimal;

/**
 * Some of a tile's exact sums, by rising {@linkplain Dealer key}, in columns of as few bits as they
 * need. Both directions of a pair are on one sheet. One thread reuses it.
 *
 * <pre>
 * Sheet  = size:i32 firstHigh:i64 Column(step << 16 | low) Column(units) Column(scale) Column(count)
 * Column = least:i64 bits:u8 (value - least):bits{size}       from the lowest bit, to a whole byte
 * </pre>
 *
 * <p>Numbers are little-endian. A key has {@code low} for its last 16 bits. The rest is that of the
 * key before, or {@code firstHigh}, plus {@code step}.
 */
final class Sheet {
  static final int MOST_SUMS = 1 << 11;

  private static final long HIGH = -1L << 16;
  private static final int COLUMNS = 4;
  private static final int HEAD_BYTES = Integer.BYTES + Long.BYTES;
  private static final int COLUMN_HEAD_BYTES = Long.BYTES + 1;

  /** Reading and writing may touch a word beyond the end. */
  static final int MOST_BYTES =
      HEAD_BYTES + COLUMNS * (COLUMN_HEAD_BYTES + Long.BYTES * MOST_SUMS) + Long.BYTES;

  /** Keeps a column of units within what one unaligned word can read. */
  private static final double MOST_UNITS = 0x1p52;

  int size;
  final long[] keys = new long[MOST_SUMS + 1];
  final long[] units = new long[MOST_SUMS];

  private final long[] scratch = new long[MOST_SUMS];
  private byte[] bytes = {};
  private int scalesAt;
  private int countsAt;

  /**
   * Writes the first {@link #size} {@link #keys}, with these {@link SumWords}, none of them wide.
   * Returns the end.
   */
  int write(long[] words, byte[] into, int from) {
    Packed.INTS.set(into, from, size);
    Packed.LONGS.set(into, from + Integer.BYTES, keys[0] & HIGH);
    for (int i = 0; i < size; i++) scratch[i] = keys[i] - (keys[Math.max(0, i - 1)] & HIGH);
    int at = pack(scratch, into, from + HEAD_BYTES);
    for (int i = 0; i < size; i++) units[i] = SumWords.units(words[i]);
    for (int i = 0; i < size; i++) scratch[i] = SumWords.scale(words[i]);
    toOneScale(scratch);
    at = pack(scratch, into, pack(units, into, at));
    for (int i = 0; i < size; i++) scratch[i] = SumWords.count(words[i]);
    return pack(scratch, into, at);
  }

  /** If all units can bear it. */
  private void toOneScale(long[] scale) {
    long common = Arrays.stream(scale, 0, size).max().orElseThrow();
    for (int i = 0; i < size; i++) {
      if (scale[i] < common && Math.abs(units[i] * Math.pow(10, common - scale[i])) > MOST_UNITS) {
        return;
      }
    }
    for (int i = 0; i < size; i++) {
      for (; scale[i] < common; scale[i]++) units[i] *= 10;
    }
  }

  private int pack(long[] values, byte[] into, int from) {
    long least = values[0];
    long most = values[0];
    for (int i = 0; i < size; i++) {
      least = Math.min(least, values[i]);
      most = Math.max(most, values[i]);
    }
    int bits = Long.SIZE - Long.numberOfLeadingZeros(most - least);
    Packed.LONGS.set(into, from, least);
    into[from + Long.BYTES] = (byte) bits;
    int at = from + COLUMN_HEAD_BYTES;
    long held = 0;
    int heldBits = 0;
    for (int i = 0; i < size && bits > 0; i++) {
      held |= values[i] - least << heldBits;
      Packed.LONGS.set(into, at, held);
      heldBits += bits;
      at += heldBits >>> 3;
      held >>>= heldBits & -Byte.SIZE;
      heldBits &= Byte.SIZE - 1;
    }
    return at + Integer.signum(heldBits);
  }

  /**
   * Reads the keys, after which comes the largest long, and the units. The array must stay as it is
   * while this sheet is used. Returns the end.
   */
  int read(byte[] source, int from) {
    bytes = source;
    size = (int) Packed.INTS.get(source, from);
    int unitsAt = unpack(from + HEAD_BYTES, keys);
    addHighsInPlace(size, (long) Packed.LONGS.get(source, from + Integer.BYTES), keys);
    keys[size] = Long.MAX_VALUE;
    scalesAt = unpack(unitsAt, units);
    countsAt = end(scalesAt);
    return end(countsAt);
  }

  private static void addHighsInPlace(int size, long high, long[] keys) {
    Hoist.arrays(keys, keys);
    for (int i = 0; i < size; i++) {
      long step = keys[i];
      keys[i] = high + step;
      high += step & HIGH;
    }
  }

  private int bits(int column) {
    return bytes[column + Long.BYTES];
  }

  private int end(int column) {
    return column + COLUMN_HEAD_BYTES + Math.ceilDiv(size * bits(column), Byte.SIZE);
  }

  private int unpack(int column, long[] into) {
    long least = (long) Packed.LONGS.get(bytes, column);
    unpack(size, bytes, column + COLUMN_HEAD_BYTES, bits(column), least, into);
    return end(column);
  }

  private static void unpack(int size, byte[] bytes, int from, int bits, long least, long[] into) {
    Hoist.arrays(bytes, into);
    for (int i = 0; i < size; i++) into[i] = least + field(bytes, from, bits, i);
  }

  private static long field(byte[] bytes, int from, int bits, int place) {
    int bit = place * bits;
    return (long) Packed.LONGS.get(bytes, from + (bit >>> 3)) >>> (bit & 7) & (1L << bits) - 1;
  }

  private long value(int column, int place) {
    return (long) Packed.LONGS.get(bytes, column)
        + field(bytes, column + COLUMN_HEAD_BYTES, bits(column), place);
  }

  int scale(int place) {
    return (int) value(scalesAt, place);
  }

  /** Payments less reversals. */
  long count(int place) {
    return value(countsAt, place);
  }

  /** Each sum's {@link Decimal#doubleValue}. */
  void amounts(double[] into) {
    if (bits(scalesAt) == 0) Decimal.doubleValues(size, units, scale(0), into);
    else for (int i = 0; i < size; i++) into[i] = Decimal.doubleValue(units[i], scale(i));
  }
}
