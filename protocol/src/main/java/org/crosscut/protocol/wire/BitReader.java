package org.crosscut.protocol.wire;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.FormatException;

/** Reads what {@link BitWriter} wrote. It takes no byte before it is needed. */
public final class BitReader {
  private final ByteReader in;
  private long pending;
  private int count;

  public BitReader(ByteReader in) {
    this.in = in;
  }

  public long get(int width) {
    for (; count < width; count += Byte.SIZE) pending |= (long) in.readByte() << count;
    long value = pending & ((1L << width) - 1);
    pending >>>= width;
    count -= width;
    return value;
  }

  /** A number of the width that the limit needs. */
  public int getBelow(int limit) {
    return (int) below(get(BitWriter.widthBelow(limit)), limit);
  }

  /** A number that must be below {@code limit}. */
  public long getRice(int low, long limit) {
    long value = below(get(low), limit);
    while (get(1) == 0) value = below(value + (1L << low), limit);
    return value;
  }

  private static long below(long value, long limit) {
    if (value >= limit)
      throw new FormatException("expected a number below " + limit + ", found " + value);
    return value;
  }
}
