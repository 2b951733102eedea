package org.crosscut.ledger;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;

/**
 * The names of one bucket of a {@link LabelTable}. A bank's ids mostly follow one pattern, so where
 * that is shorter, only the bits in which they differ are stored: 6 of an IBAN's 22 bytes, and 16
 * of a UUID's 36. Every voter hashes, receives and keeps them for each clustering.
 *
 * <pre>
 * Names  = name:bytes* | Packed                     no name is empty
 * Packed = 0:u8 count:varint shortest:varint longest:varint Column{words} Name{count}
 * Column = common:u64 varying:u64                   of one word of all the names
 * Name   = (length - shortest) varyingBits{words}   end to end, the lowest bit first
 * </pre>
 *
 * <p>The words are little-endian, filled up with zeros, and have their bytes {@link #SWAPPED}.
 */
final class NameBlock {
  /** Trades a to f, and A to F, for bytes that differ from the digits in fewer bits. */
  private static final byte[] SWAPPED = new byte[1 << Byte.SIZE];

  static {
    for (int value = 0; value < SWAPPED.length; value++) SWAPPED[value] = (byte) value;
    for (int i = 0; i < 6; i++) {
      ByteArrays.swap(SWAPPED, 'a' + i, 0x3a + i);
      ByteArrays.swap(SWAPPED, 'A' + i, 0x2a + i);
    }
  }

  private NameBlock() {}

  /** Writes the names from {@code from} to before {@code to}. */
  static void write(Names names, int from, int to, ByteWriter out) {
    if (from == to) return;
    int[] lengths = new int[to - from];
    int shortest = Integer.MAX_VALUE;
    int longest = 0;
    int plainBytes = 0;
    for (int i = 0; i < lengths.length; i++) {
      lengths[i] = names.to()[from + i] - names.from()[from + i];
      shortest = Math.min(shortest, lengths[i]);
      longest = Math.max(longest, lengths[i]);
      plainBytes += 1 + lengths[i];
    }
    int width = Math.ceilDiv(longest, Long.BYTES) * Long.BYTES;
    byte[] table = table(names, from, lengths, width);
    long[] varying = new long[width / Long.BYTES];
    int lengthBits = bitsOf(longest - shortest);
    int nameBits = lengthBits;
    for (int column = 0; column < varying.length; column++) {
      varying[column] = varying(table, column * Long.BYTES, width);
      nameBits += Long.bitCount(varying[column]);
    }
    int packedBytes = Math.ceilDiv(lengths.length * nameBits, Byte.SIZE);
    if (2 * width + packedBytes >= plainBytes) {
      for (int i = from; i < to; i++) names.write(i, out);
      return;
    }
    out.writeByte(0).writeVarInt(lengths.length).writeVarInt(shortest).writeVarInt(longest);
    long[] words = new long[2 * varying.length + packedBytes / Long.BYTES + 2];
    for (int column = 0; column < varying.length; column++) {
      words[2 * column] = word(table, column * Long.BYTES) & ~varying[column];
      words[2 * column + 1] = varying[column];
    }
    for (int i = 0, bit = 2 * width * Byte.SIZE; i < lengths.length; i++) {
      bit = put(words, bit, (long) lengths[i] - shortest, lengthBits);
      bit = putName(words, bit, table, i * width, varying);
    }
    out.writeRaw(Packed.of(words), 0, 2 * width + packedBytes);
  }

  /** The names from {@code from} on as words, in rows of one width. */
  private static byte[] table(Names names, int from, int[] lengths, int width) {
    byte[] table = new byte[lengths.length * width];
    for (int i = 0; i < lengths.length; i++) {
      System.arraycopy(names.bytes(), names.from()[from + i], table, i * width, lengths[i]);
    }
    swapInPlace(table);
    return table;
  }

  private static long varying(byte[] table, int first, int width) {
    long bits = 0;
    for (int at = first; at < table.length; at += width)
      bits |= word(table, at) ^ word(table, first);
    return bits;
  }

  private static int putName(long[] words, int firstBit, byte[] table, int at, long[] varying) {
    int bit = firstBit;
    for (int column = 0; column < varying.length; column++) {
      long mask = varying[column];
      bit =
          put(
              words,
              bit,
              Long.compress(word(table, at + column * Long.BYTES), mask),
              Long.bitCount(mask));
    }
    return bit;
  }

  /** A block's names as {@code name:bytes*}. Any other block is returned as it is. */
  static byte[] plain(byte[] block) {
    if (block.length == 0 || block[0] != 0) return block;
    ByteReader in = new ByteReader(block, 1, block.length);
    int[] lengths = new int[in.readVarInt()];
    int shortest = in.readVarInt();
    int longest = in.readVarInt();
    long[] common = new long[Math.ceilDiv(longest, Long.BYTES)];
    long[] varying = new long[common.length];

    int padded = (in.remaining() / Long.BYTES + 2) * Long.BYTES;
    long[] bits = Packed.longs(Arrays.copyOfRange(block, in.position(), in.position() + padded));
    for (int column = 0; column < common.length; column++) {
      common[column] = bits[2 * column];
      varying[column] = bits[2 * column + 1];
    }
    int width = common.length * Long.BYTES;
    byte[] table = new byte[lengths.length * width];
    int lengthBits = bitsOf(longest - shortest);
    for (int i = 0, at = 0, bit = 2 * width * Byte.SIZE; i < lengths.length; i++) {
      lengths[i] = shortest + ((int) get(bits, bit) & ((1 << lengthBits) - 1));
      bit += lengthBits;
      for (int column = 0; column < common.length; column++, at += Long.BYTES) {
        Packed.LONGS.set(table, at, common[column] | Long.expand(get(bits, bit), varying[column]));
        bit += Long.bitCount(varying[column]);
      }
    }
    swapInPlace(table);
    ByteWriter out = new ByteWriter(table.length + 2 * lengths.length + Long.BYTES);
    for (int i = 0; i < lengths.length; i++)
      out.writeVarInt(lengths[i]).writeRaw(table, i * width, i * width + lengths[i]);
    return out.toArray();
  }

  private static void swapInPlace(byte[] table) {
    for (int from = 0; from < table.length; from += Long.BYTES) {
      long values = word(table, from) ^ 0x3030303030303030L;
      boolean areDigits = ((values | (values + 0x0606060606060606L)) & 0xf0f0f0f0f0f0f0f0L) == 0;
      if (areDigits) continue;
      for (int i = 0; i < Long.BYTES; i++) table[from + i] = SWAPPED[table[from + i] & 0xff];
    }
  }

  private static long word(byte[] table, int at) {
    return (long) Packed.LONGS.get(table, at);
  }

  private static int bitsOf(int number) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(number);
  }

  /** Returns the next bit. */
  private static int put(long[] bits, int bit, long value, int width) {
    bits[bit >>> 6] |= value << bit;
    bits[(bit >>> 6) + 1] = value >>> 1 >>> ~bit;
    return bit + width;
  }

  /** The 64 bits from this one on. */
  private static long get(long[] bits, int bit) {
    return bits[bit >>> 6] >>> bit | bits[(bit >>> 6) + 1] << 1 << ~bit;
  }
}
