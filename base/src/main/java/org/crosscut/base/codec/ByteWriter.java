package org.crosscut.base.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Appends fields to a growing array. {@link ByteReader} has the matching methods. */
public final class ByteWriter {
  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int capacity) {
    buffer = new byte[capacity];
  }

  public ByteWriter writeByte(int value) {
    makeRoom(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public ByteWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public ByteWriter writeInt(int value) {
    makeRoom(Integer.BYTES);
    Packed.INTS.set(buffer, size, value);
    size += Integer.BYTES;
    return this;
  }

  public ByteWriter writeLong(long value) {
    makeRoom(Long.BYTES);
    Packed.LONGS.set(buffer, size, value);
    size += Long.BYTES;
    return this;
  }

  public ByteWriter writeFloat(float value) {
    return writeInt(Float.floatToRawIntBits(value));
  }

  public ByteWriter writeDouble(double value) {
    return writeLong(Double.doubleToRawLongBits(value));
  }

  /** Unsigned LEB128. */
  public ByteWriter writeVarLong(long value) {
    makeRoom(10);
    if (value >>> 56 == 0) {
      // Lengths vary at random, so up to eight bytes are written with no branch on them.
      int last = (Long.SIZE - 1 - Long.numberOfLeadingZeros(value | 1)) / 7;
      long digits = (value & 0x000000000fffffffL) | (value & 0x00fffffff0000000L) << 4;
      digits = (digits & 0x00003fff00003fffL) | (digits & 0x0fffc0000fffc000L) << 2;
      digits = (digits & 0x007f007f007f007fL) | (digits & 0x3f803f803f803f80L) << 1;
      Packed.LONGS.set(
          buffer, size, digits | (0x8080808080808080L & ((1L << Byte.SIZE * last) - 1)));
      size += last + 1;
      return this;
    }
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      buffer[size++] = (byte) (rest | 0x80);
    }
    buffer[size++] = (byte) rest;
    return this;
  }

  /** A count or an id: never negative. */
  public ByteWriter writeVarInt(int value) {
    if (value < 0) {
      throw new IllegalArgumentException("expected a number >= 0, got " + value);
    }
    return writeVarLong(value);
  }

  /** Zigzag, then LEB128: small on either side of zero. */
  public ByteWriter writeSignedVarLong(long value) {
    return writeVarLong((value << 1) ^ (value >> 63));
  }

  /** The bytes alone, with no length. */
  public ByteWriter writeRaw(byte[] bytes, int from, int to) {
    makeRoom(to - from);
    System.arraycopy(bytes, from, buffer, size, to - from);
    size += to - from;
    return this;
  }

  /** The length, then the bytes. */
  public ByteWriter writeBytes(byte[] bytes) {
    return writeVarInt(bytes.length).writeRaw(bytes, 0, bytes.length);
  }

  public ByteWriter writeString(String text) {
    return writeBytes(text.getBytes(UTF_8));
  }

  public ByteWriter writeInts(int[] values) {
    return writeBytes(Packed.of(values));
  }

  public ByteWriter writeLongs(long[] values) {
    return writeBytes(Packed.of(values));
  }

  public int size() {
    return size;
  }

  /** Has the bytes so far at its start, until the next write. */
  public byte[] lendArray() {
    return buffer;
  }

  /** Begins again in the same room. */
  public ByteWriter clear() {
    size = 0;
    return this;
  }

  public byte[] toArray() {
    return Arrays.copyOf(buffer, size);
  }

  private void makeRoom(int bytes) {
    if (buffer.length - size < bytes) {
      buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, bytes), size + size / 2));
    }
  }
}
