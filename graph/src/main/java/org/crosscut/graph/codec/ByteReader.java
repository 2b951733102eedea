package org.crosscut.graph.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/** Reads what {@link ByteWriter} wrote. Reading past the end throws {@link FormatException}. */
public final class ByteReader {
  private final ByteBuffer buffer;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int from, int to) {
    buffer = Packed.view(bytes).limit(to).position(from);
  }

  /** A number from 0 to 255. */
  public int readByte() {
    return need(1).get() & 0xff;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readInt() {
    return need(Integer.BYTES).getInt();
  }

  public long readLong() {
    return need(Long.BYTES).getLong();
  }

  public float readFloat() {
    return need(Float.BYTES).getFloat();
  }

  public double readDouble() {
    return need(Double.BYTES).getDouble();
  }

  public long readVarLong() {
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
    long zigzag = readVarLong();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  public byte[] readRaw(int length) {
    need(length);
    byte[] bytes = new byte[length];
    buffer.get(bytes);
    return bytes;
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

  public float[] readFloats() {
    return Packed.floats(readBytes());
  }

  public double[] readDoubles() {
    return Packed.doubles(readBytes());
  }

  /** The offset of the next byte in the backing array. */
  public int position() {
    return buffer.position();
  }

  public int remaining() {
    return buffer.remaining();
  }

  public void skip(int bytes) {
    need(bytes).position(position() + bytes);
  }

  /** Refuses bytes that are left over. */
  public void expectEnd() {
    if (buffer.hasRemaining()) {
      throw new FormatException(remaining() + " bytes follow the last field");
    }
  }

  private ByteBuffer need(int bytes) {
    if (buffer.remaining() < bytes) {
      throw new FormatException("expected " + bytes + " more bytes, found " + remaining());
    }
    return buffer;
  }
}
