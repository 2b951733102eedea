package org.crosscut.graph.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Appends fields to a growing array. {@link ByteReader} has the matching methods. */
public final class ByteWriter {
  private ByteBuffer buffer;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int capacity) {
    buffer = Packed.view(new byte[capacity]);
  }

  public ByteWriter writeByte(int value) {
    room(1).put((byte) value);
    return this;
  }

  public ByteWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public ByteWriter writeInt(int value) {
    room(Integer.BYTES).putInt(value);
    return this;
  }

  public ByteWriter writeLong(long value) {
    room(Long.BYTES).putLong(value);
    return this;
  }

  public ByteWriter writeFloat(float value) {
    room(Float.BYTES).putFloat(value);
    return this;
  }

  public ByteWriter writeDouble(double value) {
    room(Double.BYTES).putDouble(value);
    return this;
  }

  /** Unsigned LEB128. */
  public ByteWriter writeVarLong(long value) {
    ByteBuffer out = room(10);
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      out.put((byte) (rest | 0x80));
    }
    out.put((byte) rest);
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
    room(to - from).put(bytes, from, to - from);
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

  public ByteWriter writeFloats(float[] values) {
    return writeBytes(Packed.of(values));
  }

  public ByteWriter writeDoubles(double[] values) {
    return writeBytes(Packed.of(values));
  }

  public int size() {
    return buffer.position();
  }

  public byte[] toArray() {
    return Arrays.copyOf(buffer.array(), size());
  }

  private ByteBuffer room(int bytes) {
    if (buffer.remaining() < bytes) {
      int capacity = Math.max(Math.addExact(size(), bytes), size() + size() / 2);
      buffer = Packed.view(Arrays.copyOf(buffer.array(), capacity)).position(size());
    }
    return buffer;
  }
}
