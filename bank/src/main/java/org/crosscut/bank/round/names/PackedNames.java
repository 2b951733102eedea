package org.crosscut.bank.round.names;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.Names;

/**
 * Names on their way between ranks. A bank's ids mostly follow one pattern, so only the bits in
 * which they differ are sent: 6 of an IBAN's 22 bytes, if its bank has one code.
 *
 * <pre>
 * Packed = count:varint lengths:Column Column*       each has the next 8 bytes of those that long
 * Column = common:u64 varying:u64 bits:longs         each value's varying bits, the lowest first
 * </pre>
 */
final class PackedNames {
  private final List<Names> lists;
  private final int[] binOf;
  private final int[] binStart;

  /** One column of all the bins, each of which begins at its start. */
  private final long[] values;

  private final ByteWriter[] out;

  /** Puts a list's values at the next places of their bins. */
  private interface Deal {
    void list(Names list, int firstName, int[] next);
  }

  private PackedNames(List<Names> lists, int[] binOf, int[] binStart) {
    this.lists = lists;
    this.binOf = binOf;
    this.binStart = binStart;
    this.values = new long[binOf.length];
    this.out = new ByteWriter[binStart.length - 1];
    for (int bin = 0; bin < out.length; bin++) {
      int count = binStart[bin + 1] - binStart[bin];
      out[bin] = new ByteWriter(Long.BYTES * count).writeVarInt(count);
    }
  }

  /**
   * The packed names of each bin. The lists are read front to back once for each column, since
   * picking a bin's names out of them would miss the cache for every one.
   *
   * @param binOf by name, with the lists end to end
   * @param binStart how many names lie in the bins before each, and then in all
   */
  static List<byte[]> encode(List<Names> lists, int[] binOf, int[] binStart) {
    PackedNames packed = new PackedNames(lists, binOf, binStart);
    packed.writeColumns(packed::dealLengths);
    long longest = Arrays.stream(packed.values).max().orElse(0);
    for (int at = 0; at < longest; at += Long.BYTES) {
      int offset = at;
      packed.writeColumns((list, first, next) -> packed.dealWords(list, first, next, offset));
    }
    return Stream.of(packed.out).map(ByteWriter::toArray).toList();
  }

  /** The names of all the messages, end to end. */
  static Names decode(List<ByteReader> messages) {
    int[] starts = new int[messages.size() + 1];
    for (int i = 0; i < messages.size(); i++) {
      starts[i + 1] = starts[i] + messages.get(i).readVarInt();
    }
    int[] from = new int[starts[messages.size()]];
    int[] to = new int[from.length];
    int end = 0;
    for (int i = 0; i < messages.size(); i++) {
      end =
          layOut(readColumn(messages.get(i), starts[i + 1] - starts[i]), starts[i], end, from, to);
    }
    Names names = new Names(new byte[end], from, to);
    for (int i = 0; i < messages.size(); i++) {
      int at = 0;
      while (writeWords(messages.get(i), names, starts[i], starts[i + 1], at) > 0) {
        at += Long.BYTES;
      }
    }
    return names;
  }

  /** Gives each name whole words, and returns where the last ends. */
  private static int layOut(long[] lengths, int first, int firstByte, int[] from, int[] to) {
    int end = firstByte;
    for (int i = 0; i < lengths.length; i++) {
      from[first + i] = end;
      to[first + i] = end + (int) lengths[i];
      end = Math.addExact(end, ((int) lengths[i] + Long.BYTES - 1) & -Long.BYTES);
    }
    return end;
  }

  private void writeColumns(Deal deal) {
    int[] next = binStart.clone();
    int first = 0;
    for (Names list : lists) {
      deal.list(list, first, next);
      first += list.size();
    }
    Parallel.forEach(out.length, bin -> writeColumn(values, binStart[bin], next[bin], out[bin]));
  }

  private void dealLengths(Names list, int first, int[] next) {
    for (int i = 0; i < list.size(); i++) {
      values[next[binOf[first + i]]++] = (long) list.to()[i] - list.from()[i];
    }
  }

  /** From each name that is long enough, the eight bytes at this place, or all that are left. */
  private void dealWords(Names list, int first, int[] next, int at) {
    byte[] bytes = list.bytes();
    for (int i = 0; i < list.size(); i++) {
      int from = list.from()[i] + at;
      int left = list.to()[i] - from;
      if (left > 0) {
        long word =
            from <= bytes.length - Long.BYTES
                ? (long) Packed.LONGS.get(bytes, from)
                : (long) Packed.LONGS.get(Arrays.copyOfRange(bytes, from, from + Long.BYTES), 0);
        values[next[binOf[first + i]]++] =
            word & -1L >>> Byte.SIZE * Math.max(0, Long.BYTES - left);
      }
    }
  }

  private static int writeWords(ByteReader in, Names names, int first, int end, int at) {
    int size = 0;
    for (int i = first; i < end; i++) {
      size += names.to()[i] - names.from()[i] > at ? 1 : 0;
    }
    long[] words = readColumn(in, size);
    for (int i = first, next = 0; next < size; i++) {
      if (names.to()[i] - names.from()[i] > at) {
        Packed.LONGS.set(names.bytes(), names.from()[i] + at, words[next++]);
      }
    }
    return size;
  }

  /** An empty column takes no bytes. */
  private static void writeColumn(long[] values, int from, int to, ByteWriter out) {
    if (from == to) {
      return;
    }
    long varying = 0;
    for (int i = from; i < to; i++) {
      varying |= values[i] ^ values[from];
    }
    int width = Long.bitCount(varying);
    long[] bits = new long[(int) ((long) (to - from) * width / Long.SIZE) + 2];
    long bit = 0;
    for (int i = from; i < to; i++, bit += width) {
      long value = Long.compress(values[i], varying);
      int word = (int) (bit >>> 6);
      bits[word] |= value << bit;
      bits[word + 1] = value >>> 1 >>> ~bit;
    }
    out.writeLong(values[from] & ~varying).writeLong(varying).writeLongs(bits);
  }

  private static long[] readColumn(ByteReader in, int size) {
    long[] values = new long[size];
    if (size > 0) {
      long common = in.readLong();
      long varying = in.readLong();
      long[] bits = in.readLongs();
      int width = Long.bitCount(varying);
      long bit = 0;
      for (int i = 0; i < size; i++, bit += width) {
        int word = (int) (bit >>> 6);
        values[i] = common | Long.expand(bits[word] >>> bit | bits[word + 1] << 1 << ~bit, varying);
      }
    }
    return values;
  }
}
