package org.crosscut.graph;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.crosscut.base.Hashing;
import org.crosscut.base.Hoist;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;

/**
 * Numbers that mostly lie in one window, packed so that any range of them can be read. Those in the
 * window take its width, and the others some high bits more. This is a patched frame of reference
 * (Zukowski, Héman, Nes and Boncz, 2006), with a bit for each number in place of a list of patches,
 * as a quarter of a graph's entries lead far away.
 *
 * <pre>
 * Column = end:u32{groups + 1} Group*                  the first end is that of the ends
 * Group  = isOutside:u64 low:lowBits{64} high:highBits*       to a whole byte; lowest bits first
 * </pre>
 *
 * <p>The bytes may lie on the heap or in a mapped file.
 */
public record Column(Frame frame, MemorySegment bytes) {
  private static final int GROUP = Long.SIZE;
  private static final int SAMPLED = 128;
  private static final ValueLayout.OfInt END =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  /**
   * A number is stored without the zeros that all end in, and less the base, modulo 2^bits.
   *
   * @param bits of the largest, without those zeros
   */
  public record Frame(int zeros, int bits, int base, int lowBits) {
    static Frame of(int[] values, int from, int to) {
      int any = 0;
      Hoist.arrays(values, values);
      for (int i = from; i < to; i++) {
        any |= values[i];
      }
      if (any == 0) {
        return new Frame(0, 0, 0, 0);
      }
      int zeros = Integer.numberOfTrailingZeros(any);
      long[] sample = new long[Math.min(SAMPLED, to - from)];
      for (int i = 0; i < sample.length; i++) {
        int place = (int) Math.unsignedMultiplyHigh(Hashing.mix(0, i), to - from);
        sample[i] = Integer.toUnsignedLong(values[from + place] >>> zeros);
      }
      Arrays.sort(sample);
      return cheapest(sample, zeros, Integer.SIZE - Integer.numberOfLeadingZeros(any >>> zeros));
    }

    private static Frame cheapest(long[] sample, int zeros, int bits) {
      int lowBits = bits;
      long base = 0;
      for (int low = bits - 1, best = 0; low >= 0; low--) {
        for (int first = 0, last = 0; last < sample.length; last++) {
          // The window slides, and grows only where it holds more than ever before.
          long slack = (1L << low) - 1 - (sample[last] - sample[first]);
          if (slack < 0) {
            first++;
          } else if ((last + 1 - first) * (bits - low) > best) {
            best = (last + 1 - first) * (bits - low);
            lowBits = low;
            base = Math.clamp(sample[first] - slack / 2, 0, (1L << bits) - (1L << low));
          }
        }
      }
      return new Frame(zeros, bits, (int) base, lowBits);
    }

    private int mask() {
      return (int) ((1L << bits) - 1);
    }
  }

  /** Appends it to a message. */
  public ByteWriter writeTo(ByteWriter out) {
    out.writeByte(frame.zeros).writeByte(frame.bits).writeInt(frame.base).writeByte(frame.lowBits);
    return out.writeBytes(bytes.toArray(ValueLayout.JAVA_BYTE));
  }

  public static Column read(ByteReader in) {
    Frame frame = new Frame(in.readByte(), in.readByte(), in.readInt(), in.readByte());
    return new Column(frame, MemorySegment.ofArray(in.readBytes()));
  }

  /** One thread's means to read and write columns. */
  public static final class Coder {
    private byte[] copy = new byte[0];

    /** A column on the heap. */
    public Column write(int[] values, int from, int to) {
      Frame frame = Frame.of(values, from, to);
      int groups = Math.ceilDiv(to - from, GROUP);
      int at = (groups + 1) * Integer.BYTES;
      makeRoom(Math.toIntExact(at + (groups * (frame.bits + 1L) + 1) * Long.BYTES));
      Packed.INTS.set(copy, 0, at);
      for (int group = 0; group < groups; group++) {
        int first = from + group * GROUP;
        at = pack(frame, values, first, Math.min(GROUP, to - first), copy, at);
        Packed.INTS.set(copy, (group + 1) * Integer.BYTES, at);
      }
      return new Column(frame, MemorySegment.ofArray(Arrays.copyOf(copy, at)));
    }

    /** Puts the numbers in {@code [from, to)} at {@code into[at]} and on. */
    public void read(Column column, int from, int to, int[] into, int at) {
      if (from == to) {
        return;
      }
      // A copy costs next to nothing, and the loops then read a plain array.
      int begin = column.bytes.getAtIndex(END, from / GROUP);
      int length = column.bytes.getAtIndex(END, Math.ceilDiv(to, GROUP)) - begin;
      makeRoom(length + Long.BYTES);
      MemorySegment.copy(column.bytes, ValueLayout.JAVA_BYTE, begin, copy, 0, length);
      for (int first = from & -GROUP, next = 0; first < to; first += GROUP) {
        int skipped = Math.max(0, from - first);
        int end = Math.min(GROUP, to - first);
        unpackLow(column.frame, copy, next + Long.BYTES, skipped, end, into, at + first - from);
        next = patch(column.frame, copy, next, skipped, end, into, at + first - from);
      }
    }

    private void makeRoom(int bytes) {
      if (copy.length < bytes) {
        copy = new byte[Math.max(bytes, bytes + bytes / 4)];
      }
    }
  }

  /** Returns where the group ends. Each word is written whether or not it is full: no branch. */
  private static int pack(Frame frame, int[] values, int first, int count, byte[] bytes, int at) {
    Hoist.arrays(values, bytes);
    int low = frame.lowBits;
    int base = frame.base;
    int zeros = frame.zeros;
    long mask = Integer.toUnsignedLong(frame.mask());
    long outside = 0;
    long pending = 0;
    for (int i = 0, next = at + Long.BYTES, bits = 0; i < count; i++) {
      long value = ((values[first + i] >>> zeros) - base) & mask;
      outside |= -(value >>> low) >>> 63 << i;
      pending |= (value & ((1L << low) - 1)) << bits;
      Packed.LONGS.set(bytes, next, pending);
      bits += low;
      next += bits >>> 3;
      pending >>>= bits & -Byte.SIZE;
      bits &= Byte.SIZE - 1;
    }
    Packed.LONGS.set(bytes, at, outside);
    int next = at + Long.BYTES * (1 + low);
    int bits = 0;
    for (pending = 0; outside != 0; outside &= outside - 1) {
      long value = ((values[first + Long.numberOfTrailingZeros(outside)] >>> zeros) - base) & mask;
      pending |= value >>> low << bits;
      Packed.LONGS.set(bytes, next, pending);
      bits += frame.bits - low;
      next += bits >>> 3;
      pending >>>= bits & -Byte.SIZE;
      bits &= Byte.SIZE - 1;
    }
    return next + Integer.signum(bits);
  }

  private static void unpackLow(
      Frame frame, byte[] bytes, int at, int from, int to, int[] into, int shift) {
    Hoist.arrays(bytes, into);
    int low = frame.lowBits;
    int mask = (int) ((1L << low) - 1);
    int base = frame.base;
    int zeros = frame.zeros;
    for (int i = from, bit = from * low; i < to; i++, bit += low) {
      long word = (long) Packed.LONGS.get(bytes, at + (bit >>> 3));
      into[shift + i] = (base + ((int) (word >>> (bit & 7)) & mask)) << zeros;
    }
  }

  /** Adds the high bits, and returns where the group ends. */
  private static int patch(
      Frame frame, byte[] bytes, int at, int from, int to, int[] into, int shift) {
    Hoist.arrays(bytes, into);
    long outside = (long) Packed.LONGS.get(bytes, at);
    int highAt = at + Long.BYTES * (1 + frame.lowBits);
    int high = frame.bits - frame.lowBits;
    int up = frame.lowBits + frame.zeros;
    int mask = frame.mask() << frame.zeros;
    int bit = Long.bitCount(outside & ~(-1L << from)) * high;
    for (long left = outside & (-1L << from) & (-1L >>> -to); left != 0; left &= left - 1) {
      int i = shift + Long.numberOfTrailingZeros(left);
      long word = (long) Packed.LONGS.get(bytes, highAt + (bit >>> 3));
      into[i] = (into[i] + ((int) (word >>> (bit & 7)) << up)) & mask;
      bit += high;
    }
    return highAt + Math.ceilDiv(Long.bitCount(outside) * high, Byte.SIZE);
  }
}
