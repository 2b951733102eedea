package org.crosscut.bank.round.names;

import org.crosscut.base.codec.Packed;

/**
 * Long lists of numbers, in few bytes and little time.
 *
 * <pre>
 * List  = Block* padding:u8{8}
 * Block = width:u8 number:u{width}{256}    little-endian; of a rising list, the gaps
 * </pre>
 */
public enum PackedLists {
  /** Of numbers that are not negative. */
  ANY(0),
  RISING(-1);

  private static final int BLOCK = 1 << 8;

  /** Masks the number from which the next is counted. */
  private final int carried;

  PackedLists(int carried) {
    this.carried = carried;
  }

  public byte[] pack(int[] values, int from, int to) {
    byte[] widths = new byte[Math.ceilDiv(to - from, BLOCK)];
    int size = Long.BYTES;
    for (int block = 0, i = from, last = 0; i < to; block++) {
      int count = Math.min(BLOCK, to - i);
      int union = 0;
      for (int end = i + count; i < end; last = values[i++] & carried) union |= values[i] - last;
      widths[block] = (byte) (Integer.SIZE - Integer.numberOfLeadingZeros(union));
      size += 1 + Math.ceilDiv(count * widths[block], Byte.SIZE);
    }
    byte[] bytes = new byte[size];
    for (int block = 0, i = from, last = 0, at = 0; i < to; block++) {
      int width = widths[block];
      bytes[at++] = (byte) width;
      long word = 0;
      int bits = 0;
      for (int end = Math.min(to, i + BLOCK); i < end; last = values[i++] & carried) {
        word |= (long) (values[i] - last) << bits;
        bits += width;
        Packed.LONGS.set(bytes, at, word);
        at += bits >>> 3;
        word >>>= bits & ~7;
        bits &= 7;
      }
      at += Integer.signum(bits);
    }
    return bytes;
  }

  public void unpack(byte[] bytes, int[] values, int from, int to) {
    for (int i = from, last = 0, at = 0; i < to; ) {
      int width = bytes[at++];
      int mask = (int) ((1L << width) - 1);
      int bits = 0;
      for (int end = Math.min(to, i + BLOCK); i < end; last = values[i++] & carried) {
        long word = (long) Packed.LONGS.get(bytes, at + (bits >>> 3));
        values[i] = last + ((int) (word >>> (bits & 7)) & mask);
        bits += width;
      }
      at += Math.ceilDiv(bits, Byte.SIZE);
    }
  }
}
