package org.crosscut.graph;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.crosscut.base.Hashing;
import org.crosscut.base.Hoist;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * Numbers that mostly lie in one window, packed so that any range of them can be read. Those in the
 * window take its width, and those <em>outside</em> some high bits more. This is a patched frame of
 * reference (Zukowski, Héman, Nes and Boncz, 2006), with a bit for each number in place of a list
 * of patches, as a third of a graph's entries lead far away.
 *
 * <pre>
 * bytes = low:Lanes [high:Lanes isOutside:u64* outsideBefore:u32*]       the last for each 512
 * </pre>
 *
 * <p>A <em>plain</em> column takes whole bytes for each number, and has hardly any outside. It is
 * read about as fast as an array is copied.
 *
 * <p>The bytes may lie on the heap or in a mapped file.
 */
public record Column(int count, Field low, int outside, Field high, MemorySegment bytes) {
  private static final int SAMPLED = 128;
  private static final int WORDS_A_COUNT = 8;
  private static final int MOST_LENT = 1 << 19;
  private static final ValueLayout.OfLong FLAGS = ValueLayout.JAVA_LONG_UNALIGNED;

  /** A part of each number: the base, plus so many bits shifted up. */
  public record Field(int base, int shift, int width) {
    private static final Field NONE = new Field(0, 0, 0);
    private static final Field INT = new Field(0, 0, Integer.SIZE);

    /** The narrowest that holds all of some values. */
    private static Field around(int[] values, int from, int to) {
      int least = Integer.MAX_VALUE;
      int most = Integer.MIN_VALUE;
      int any = 0;
      Hoist.arrays(values, values);
      for (int i = from; i < to; i++) {
        least = Math.min(least, values[i]);
        most = Math.max(most, values[i]);
        any |= values[i];
      }
      int zeros = Integer.numberOfTrailingZeros(any);
      int width = Integer.SIZE - Integer.numberOfLeadingZeros((most - least) >>> zeros);
      return any == 0 ? NONE : new Field(least, zeros, width);
    }

    private Field inWholeBytes() {
      if (width > Character.SIZE) return INT;
      return new Field(base, shift, Math.ceilDiv(width, Byte.SIZE) * Byte.SIZE);
    }

    /** A window of one byte, if that holds nearly all of a sample, or else whole bytes for all. */
    private Field plain(int[] values, int from, int to) {
      if (width <= Byte.SIZE) return inWholeBytes();
      long[] sample = sample(values, from, to, SAMPLED / 4);
      int held = sample.length - sample.length / 8;
      for (int first = 0; first + held <= sample.length; first++) {
        long slack = (1 << Byte.SIZE) - 1 - (sample[first + held - 1] - sample[first]);
        if (slack >= 0) {
          return new Field(base + ((int) (sample[first] - slack / 2) << shift), shift, Byte.SIZE);
        }
      }
      return inWholeBytes();
    }

    private long[] sample(int[] values, int from, int to, int most) {
      long[] sample = new long[Math.min(most, to - from)];
      for (int i = 0; i < sample.length; i++) {
        int place = from + (int) Math.unsignedMultiplyHigh(Hashing.mix(0, i), to - from);
        sample[i] = Integer.toUnsignedLong((values[place] - base) >>> shift);
      }
      Arrays.sort(sample);
      return sample;
    }

    /** The window in this field that saves most on a sample of the values, or else this field. */
    private Field window(int[] values, int from, int to) {
      long[] sample = sample(values, from, to, SAMPLED);
      Field best = this;
      // It must save two bits a number: one for the flag, and one for the time that patches take.
      for (int bits = width - 1, saved = 2 * sample.length; bits >= 0; bits--) {
        for (int first = 0, last = 0; last < sample.length; last++) {
          // The window slides, and grows only where it holds more than ever before.
          long slack = (1L << bits) - 1 - (sample[last] - sample[first]);
          if (slack < 0) {
            first++;
          } else if ((last + 1 - first) * (width - bits) > saved) {
            saved = (last + 1 - first) * (width - bits);
            best = new Field(base + ((int) (sample[first] - slack / 2) << shift), shift, bits);
          }
        }
      }
      return best;
    }

    boolean isInt() {
      return width == Integer.SIZE && base == 0;
    }

    int mask() {
      return (int) ((1L << width) - 1);
    }

    private ByteWriter writeTo(ByteWriter out) {
      return out.writeInt(base).writeByte(shift).writeByte(width);
    }

    private static Field read(ByteReader in) {
      return new Field(in.readInt(), in.readByte(), in.readByte());
    }
  }

  /** A plain column of four bytes for each, whose size depends on their number alone. */
  public static Column ofInts(int[] values, int from, int to) {
    MemorySegment bytes = onHeap(Lanes.bytes(to - from, Integer.SIZE));
    Lanes.copy(MemorySegment.ofArray(values), (long) from * Integer.BYTES, bytes, 0, to - from);
    return new Column(to - from, Field.INT, 0, Field.NONE, bytes);
  }

  private static MemorySegment onHeap(long bytes) {
    return MemorySegment.ofArray(new byte[Math.toIntExact(bytes)]);
  }

  /** Appends it to a message. */
  public ByteWriter writeTo(ByteWriter out) {
    high.writeTo(low.writeTo(out.writeVarInt(count)).writeVarInt(outside));
    return out.writeBytes(bytes.toArray(ValueLayout.JAVA_BYTE));
  }

  public static Column read(ByteReader in) {
    return new Column(
        in.readVarInt(),
        Field.read(in),
        in.readVarInt(),
        Field.read(in),
        MemorySegment.ofArray(in.readBytes()));
  }

  /** The same column, whose bytes lie there. */
  Column at(MemorySegment place) {
    return new Column(count, low, outside, high, place);
  }

  private long highAt() {
    return Lanes.bytes(count, low.width);
  }

  private long flagsAt() {
    return highAt() + Lanes.bytes(outside, high.width);
  }

  private int words() {
    return outside == 0 ? 0 : Math.ceilDiv(count, Long.SIZE);
  }

  private long countAt(int word) {
    return flagsAt()
        + (long) words() * Long.BYTES
        + (long) Math.ceilDiv(word, WORDS_A_COUNT) * Integer.BYTES;
  }

  /** One thread's means to read and write columns. */
  public static final class Coder {
    private final Lanes lanes = new Lanes();
    private long[] flags = new long[0];
    private MemorySegment flagBytes = MemorySegment.ofArray(flags);
    private int[] highs = new int[0];
    private MemorySegment lent = MemorySegment.NULL;

    /** A column on the heap. */
    public Column write(int[] values, int from, int to) {
      Field all = Field.around(values, from, to);
      return write(values, from, to, all, all.window(values, from, to), Column::onHeap);
    }

    /** A plain one. */
    public Column writePlain(int[] values, int from, int to) {
      return writePlain(values, from, to, Column::onHeap);
    }

    private Column writePlain(int[] values, int from, int to, LongFunction<MemorySegment> room) {
      Field all = Field.around(values, from, to);
      return write(values, from, to, all, all.plain(values, from, to), room);
    }

    /** One that lasts only until the next, and is written to a file with no further copy. */
    Column lendPlain(int[] values, int from, int to) {
      if (lent.byteSize() == 0) lent = Arena.ofAuto().allocate(MOST_LENT);
      return writePlain(
          values, from, to, bytes -> bytes > MOST_LENT ? onHeap(bytes) : lent.asSlice(0, bytes));
    }

    private Column write(
        int[] values, int from, int to, Field all, Field low, LongFunction<MemorySegment> room) {
      int outside = low.width >= all.width ? 0 : listOutside(values, from, to, low);
      Field high = Field.around(highs, 0, outside);
      Column column = new Column(to - from, low, outside, high, MemorySegment.NULL);
      MemorySegment bytes = room.apply(column.countAt(column.words()));
      lanes.pack(values, from, to, low, bytes, 0);
      lanes.pack(highs, 0, outside, high, bytes, column.highAt());
      MemorySegment.copy(flagBytes, FLAGS, 0, bytes, FLAGS, column.flagsAt(), column.words());
      for (int word = 0, words = column.words(), before = 0; word < words; word++) {
        if (word % WORDS_A_COUNT == 0) {
          bytes.set(Lanes.WORD, column.countAt(word), before);
        }
        before += Long.bitCount(flags[word]);
      }
      return column.at(bytes);
    }

    private int listOutside(int[] values, int from, int to, Field low) {
      int words = Math.ceilDiv(to - from, Long.SIZE);
      makeRoom(words);
      highs = IntArrays.grow(highs, words * Long.SIZE, 0);
      System.arraycopy(values, from, highs, 0, to - from);
      keepHighInPlace(highs, to - from, low.base, -1 << (low.shift + low.width));
      Arrays.fill(highs, to - from, words * Long.SIZE, 0);
      flagNonZero(highs, words * Long.SIZE, flags);
      return keepFlaggedInPlace(flags, words, highs);
    }

    private static void keepHighInPlace(int[] values, int size, int base, int above) {
      Hoist.arrays(values, values);
      for (int i = 0; i < size; i++) {
        values[i] = (values[i] - base) & above;
      }
    }

    /** A loop for each word would cost more than its body. */
    private static void flagNonZero(int[] values, int size, long[] flags) {
      Hoist.arrays(values, flags);
      long bits = 0;
      for (int i = 0; i < size; i += 4) {
        long four =
            oneIfAny(values[i])
                | oneIfAny(values[i + 1]) << 1
                | oneIfAny(values[i + 2]) << 2
                | oneIfAny(values[i + 3]) << 3;
        bits = bits >>> 4 | four << Long.SIZE - 4;
        flags[i >>> 6] = bits;
      }
    }

    private static int oneIfAny(int bits) {
      return (bits | -bits) >>> 31;
    }

    private static int keepFlaggedInPlace(long[] flags, int words, int[] values) {
      Hoist.arrays(flags, values);
      int count = 0;
      for (int word = 0; word < words; word++) {
        for (long bits = flags[word]; bits != 0; bits &= bits - 1) {
          values[count++] = values[word * Long.SIZE + Long.numberOfTrailingZeros(bits)];
        }
      }
      return count;
    }

    /** Puts the numbers in {@code [from, to)} at {@code into[at]} and on. */
    public void read(Column column, int from, int to, int[] into, int at) {
      lanes.unpack(column.bytes, 0, column.count, column.low, from, to, into, at);
      if (column.outside == 0 || from == to) {
        return;
      }
      int first = from / Long.SIZE & -WORDS_A_COUNT;
      int words = Math.ceilDiv(to, Long.SIZE) - first;
      makeRoom(words);
      long flagsAt = column.flagsAt() + (long) first * Long.BYTES;
      MemorySegment.copy(column.bytes, FLAGS, flagsAt, flagBytes, FLAGS, 0, words);
      int skipped = from / Long.SIZE - first;
      int before = column.bytes.get(Lanes.WORD, column.countAt(first)) + ones(0, skipped);
      before += Long.bitCount(flags[skipped] & ~(-1L << from));
      flags[skipped] &= -1L << from;
      flags[words - 1] &= -1L >>> -to;
      int count = ones(skipped, words);
      highs = IntArrays.grow(highs, count, 0);
      long highAt = column.highAt();
      lanes.unpack(
          column.bytes, highAt, column.outside, column.high, before, before + count, highs, 0);
      patch(flags, skipped, words, highs, into, at - from + first * Long.SIZE);
    }

    private void makeRoom(int words) {
      if (flags.length < words) {
        flags = LongArrays.grow(flags, words, 0);
        flagBytes = MemorySegment.ofArray(flags);
      }
    }

    private int ones(int from, int to) {
      int ones = 0;
      for (int word = from; word < to; word++) {
        ones += Long.bitCount(flags[word]);
      }
      return ones;
    }

    private static void patch(long[] flags, int from, int to, int[] highs, int[] into, int shift) {
      Hoist.arrays(flags, highs, into);
      for (int word = from, next = 0; word < to; word++) {
        int first = shift + word * Long.SIZE;
        for (long bits = flags[word]; bits != 0; bits &= bits - 1) {
          into[first + Long.numberOfTrailingZeros(bits)] += highs[next++];
        }
      }
    }
  }
}
