package org.crosscut.base.codec;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Numbers in no more bits than they need, for messages between ranks. Labels, classes and local ids
 * take a tenth to two thirds of an int, and packing one costs far less than sending the rest.
 *
 * <pre>
 * Ints    = count:u32 base:i32 width:u8 gaps:u8 word:u32*         lowest bits first
 * Varints = zigzag:varint*
 * </pre>
 *
 * <p>Each value is written less the base. With {@code gaps}, which suits lists that ascend, it then
 * becomes the base of the next.
 */
public final class Narrow {
  private static final int HEADER_BYTES = 2 * Integer.BYTES + 2;

  private Narrow() {}

  public static byte[] of(int[] values) {
    return of(values, 0, values.length);
  }

  /** Packs {@code values[from..to)}. */
  public static byte[] of(int[] values, int from, int to) {
    int least = from < to ? values[from] : 0;
    int most = least;
    int gapBits = 0;
    for (int i = from + 1; i < to; i++) {
      least = Math.min(least, values[i]);
      most = Math.max(most, values[i]);
      gapBits |= values[i] - values[i - 1];
    }
    int plainWidth = Integer.SIZE - Integer.numberOfLeadingZeros(most - least);
    int width = Math.min(plainWidth, Integer.SIZE - Integer.numberOfLeadingZeros(gapBits));
    boolean gaps = width < plainWidth;
    int base = gaps ? values[from] : least;
    byte[] bytes = new byte[length(to - from, width)];
    ByteBuffer out = Packed.view(bytes).putInt(to - from).putInt(base);
    out.put((byte) width).put((byte) (gaps ? 1 : 0));
    long pending = 0;
    for (int i = from, bits = 0; i < to; i++) {
      pending |= Integer.toUnsignedLong(values[i] - base) << bits;
      base = gaps ? values[i] : base;
      bits += width;
      if (bits >= Integer.SIZE) {
        out.putInt((int) pending);
        pending >>>= Integer.SIZE;
        bits -= Integer.SIZE;
      }
    }
    out.putInt((int) pending);
    return bytes;
  }

  /** The bytes that packed values take at the start of a message. */
  public static int length(byte[] message) {
    return length(Packed.view(message).getInt(), message[2 * Integer.BYTES]);
  }

  private static int length(int count, int width) {
    long words = (long) count * width / Integer.SIZE + 1;
    return Math.toIntExact(HEADER_BYTES + words * Integer.BYTES);
  }

  /** The values of all the messages, end to end. */
  public static int[] ints(byte[]... messages) {
    long count = Arrays.stream(messages).mapToLong(bytes -> Packed.view(bytes).getInt()).sum();
    int[] values = new int[Math.toIntExact(count)];
    int next = 0;
    for (byte[] message : messages) {
      next = unpack(message, values, next);
    }
    return values;
  }

  /** Writes the message's values from {@code into[first]} on, and returns where they end. */
  public static int unpack(byte[] message, int[] into, int first) {
    ByteBuffer in = Packed.view(message);
    int end = first + in.getInt();
    int base = in.getInt();
    int width = in.get();
    boolean gaps = in.get() != 0;
    long mask = (1L << width) - 1;
    long pending = 0;
    for (int i = first, bits = 0; i < end; i++) {
      if (bits < width) {
        pending |= Integer.toUnsignedLong(in.getInt()) << bits;
        bits += Integer.SIZE;
      }
      into[i] = base + (int) (pending & mask);
      base = gaps ? into[i] : base;
      pending >>>= width;
      bits -= width;
    }
    return end;
  }

  /** Packs {@code values[from..to)}, each in as many bytes as it needs. */
  public static byte[] varints(long[] values, int from, int to) {
    ByteWriter out = new ByteWriter();
    for (int i = from; i < to; i++) {
      out.writeSignedVarLong(values[i]);
    }
    return out.toArray();
  }

  /** Fills {@code into[from..to)} with what {@link #varints} wrote. */
  public static void readVarints(byte[] message, long[] into, int from, int to) {
    ByteReader in = new ByteReader(message);
    for (int i = from; i < to; i++) {
      into[i] = in.readSignedVarLong();
    }
    in.expectEnd();
  }
}
