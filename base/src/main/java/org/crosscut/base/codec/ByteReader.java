package org.crosscut.base.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Objects;
import org.crosscut.base.Room;

/** Reads what {@link ByteWriter} wrote. Reading past the end throws {@link FormatException}. */
public final class ByteReader {
  /** In each byte of a varint, the bit that says that another follows. */
  private static final long MORE_BITS = 0x8080808080808080L;

  private final byte[] bytes;
  private final int end;
  private int position;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    this.position = Objects.checkFromToIndex(from, to, bytes.length);
    this.end = to;
  }

  /** A number from 0 to 255. */
  public int readByte() {
    return bytes[take(1)] & 0xff;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readInt() {
    return (int) Packed.INTS.get(bytes, take(Integer.BYTES));
  }

  public long readLong() {
    return (long) Packed.LONGS.get(bytes, take(Long.BYTES));
  }

  public float readFloat() {
    return Float.intBitsToFloat(readInt());
  }

  public double readDouble() {
    return Double.longBitsToDouble(readLong());
  }

  /** Lengths vary at random, so a number of up to eight bytes is read with no branch on them. */
  public long readVarLong() {
    long word = remaining() < Long.BYTES ? MORE_BITS : (long) Packed.LONGS.get(bytes, position);
    int length = varLength(word);
    if (length > Long.BYTES) {
      return readVarLongByBytes();
    }
    position += length;
    return varValue(word);
  }

  /** The bytes of the varint with which a word begins, or 9 if it has more than the word. */
  public static int varLength(long word) {
    return (Long.numberOfTrailingZeros(~word & MORE_BITS) >>> 3) + 1;
  }

  /** A number that was written with its sign. */
  public static long signed(long zigzag) {
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** The varint with which a word begins, if it ends there too. */
  public static long varValue(long word) {
    long lastBytes = ~word & MORE_BITS;
    long digits = word & (lastBytes ^ (lastBytes - 1));
    digits = (digits & 0x007f007f007f007fL) | (digits & 0x7f007f007f007f00L) >>> 1;
    digits = (digits & 0x00003fff00003fffL) | (digits & 0x3fff00003fff0000L) >>> 2;
    return (digits & 0x000000000fffffffL) | (digits & 0x0fffffff00000000L) >>> 4;
  }

  private long readVarLongByBytes() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new FormatException("a number runs past 64 bits");
  }

  public int readVarInt() {
    long value = readVarLong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new FormatException("expected a number below 2^31, found " + value);
    }
    return (int) value;
  }

  public long readSignedVarLong() {
    return signed(readVarLong());
  }

  public byte[] readRaw(int length) {
    int from = take(length);
    return Room.make(length, () -> Arrays.copyOfRange(bytes, from, from + length));
  }

  public byte[] readBytes() {
    return readRaw(readVarInt());
  }

  public String readString() {
    return new String(readBytes(), UTF_8);
  }

  public int[] readInts() {
    return Packed.ints(readBytes());
  }

  public long[] readLongs() {
    return Packed.longs(readBytes());
  }

  /** The offset of the next byte in the backing array. */
  public int position() {
    return position;
  }

  public int remaining() {
    return end - position;
  }

  public void skip(int length) {
    take(length);
  }

  /** Refuses bytes that are left over. */
  public void expectEnd() {
    if (remaining() > 0) {
      throw new FormatException(remaining() + " bytes follow the last field");
    }
  }

  /** Moves past the next bytes, and returns where they begin. */
  private int take(int length) {
    if (Integer.compareUnsigned(length, remaining()) > 0) {
      throw new FormatException("expected " + length + " more bytes, found " + remaining());
    }
    position += length;
    return position - length;
  }
}
