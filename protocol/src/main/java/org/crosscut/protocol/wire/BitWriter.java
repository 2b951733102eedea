package org.crosscut.protocol.wire;

import org.crosscut.base.codec.ByteWriter;

/**
 * Writes <em>Bits</em>: numbers of any width, the lowest bit first, padded to a whole byte. It
 * suits messages too short to pay for a {@link SymbolWriter}'s tables, and numbers with no pattern.
 */
public final class BitWriter {
  private final ByteWriter out;
  private long pending;
  private int count;

  public BitWriter(ByteWriter out) {
    this.out = out;
  }

  /** The bits that numbers below the limit take. */
  public static int widthBelow(int limit) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, limit - 1));
  }

  /** The best Rice code for the gaps between so many random numbers below {@code range}. */
  public static int riceBits(long range, int numbers) {
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(range / (numbers + 1L) | 1);
  }

  /** Appends a number of up to 56 bits. */
  public void put(long value, int width) {
    if (value >>> width != 0)
      throw new IllegalArgumentException(value + " has over " + width + " bits");
    pending |= value << count;
    for (count += width; count >= Byte.SIZE; count -= Byte.SIZE, pending >>>= Byte.SIZE) {
      out.writeByte((int) pending & 0xff);
    }
  }

  /** Appends the {@code low} bits, a zero for each unit above them, and a one. */
  public void putRice(long value, int low) {
    put(value & ((1L << low) - 1), low);
    for (long high = value >>> low; high > 0; high--) put(0, 1);
    put(1, 1);
  }

  public ByteWriter finish() {
    put(0, -count & (Byte.SIZE - 1));
    return out;
  }
}
