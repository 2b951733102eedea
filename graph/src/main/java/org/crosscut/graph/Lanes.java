package org.crosscut.graph;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import org.crosscut.base.Hoist;

/**
 * Packs numbers of one width so that plain loops, which the JIT makes vector instructions of, read
 * and write them (Lemire and Boytsov, 2015). An instance is one thread's scratch space.
 *
 * <p>The numbers are cut into 32 <em>layers</em> of equal length. The i-th of each layer belong to
 * one <em>lane</em>, which so fills {@code width} words, lowest bits first. All lanes' first words
 * come first, and so on. Consecutive numbers thus lie at the same bits of consecutive words.
 *
 * <p>Whole ints simply follow each other.
 */
final class Lanes {
  static final ValueLayout.OfInt WORD = ValueLayout.JAVA_INT_UNALIGNED;

  private static final int AT_ONCE = 2048;

  // The JIT vectorizes a loop over two arrays only if it uses one index for both.
  private final int[] first = new int[AT_ONCE];
  private final int[] second = new int[AT_ONCE];

  // A copy that is given an array asks the JVM for its length, by a native call.
  private final MemorySegment firstBytes = MemorySegment.ofArray(first);
  private final MemorySegment secondBytes = MemorySegment.ofArray(second);

  static long bytes(int count, int width) {
    return (long) Math.ceilDiv(count, Integer.SIZE) * width * Integer.BYTES;
  }

  /** Writes the low bits of {@code (value - base) >> shift} for the values in a range. */
  void pack(int[] values, int from, int to, Column.Field field, MemorySegment into, long offset) {
    int width = field.width();
    if (field.isInt()) {
      copy(MemorySegment.ofArray(values), (long) from * Integer.BYTES, into, offset, to - from);
      return;
    }
    int lanes = width == 0 ? 0 : Math.ceilDiv(to - from, Integer.SIZE);
    for (int lane = 0; lane < lanes; lane += AT_ONCE) {
      int length = Math.min(AT_ONCE, lanes - lane);
      Arrays.fill(second, 0, length, 0);
      for (int layer = 0, bit = 0; layer < Integer.SIZE; layer++, bit += width) {
        int place = Math.min(to, from + layer * lanes + lane);
        int count = Math.min(length, to - place);
        System.arraycopy(values, place, first, 0, count);
        int up = bit % Integer.SIZE;
        deposit(first, second, count, field, up, 0);
        if (up + width >= Integer.SIZE) {
          long word = (long) (bit / Integer.SIZE) * lanes + lane;
          copy(secondBytes, 0, into, offset + word * Integer.BYTES, length);
          Arrays.fill(second, 0, length, 0);
          deposit(first, second, up + width > Integer.SIZE ? count : 0, field, 0, -up);
        }
      }
    }
  }

  private static void deposit(
      int[] values, int[] words, int count, Column.Field field, int up, int down) {
    Hoist.arrays(values, words);
    int base = field.base();
    int shift = field.shift();
    int mask = field.mask();
    for (int i = 0; i < count; i++) {
      words[i] |= ((values[i] - base) >> shift & mask) << up >>> down;
    }
  }

  /** Reads the numbers in {@code [from, to)}, of so many, as {@code base + (number << shift)}. */
  void unpack(
      MemorySegment bytes,
      long offset,
      int count,
      Column.Field field,
      int from,
      int to,
      int[] into,
      int at) {
    if (field.width() == 0) {
      Arrays.fill(into, at, at + to - from, field.base());
      return;
    }
    if (field.isInt()) {
      long place = offset + (long) from * Integer.BYTES;
      copy(bytes, place, MemorySegment.ofArray(into), (long) at * Integer.BYTES, to - from);
      return;
    }
    int lanes = Math.ceilDiv(count, Integer.SIZE);
    for (int next = from, length; next < to; next += length) {
      int lane = next % lanes;
      int bit = next / lanes * field.width();
      length = Math.min(AT_ONCE, Math.min(lanes - lane, to - next));
      long word = offset + ((long) (bit / Integer.SIZE) * lanes + lane) * Integer.BYTES;
      copy(bytes, word, firstBytes, 0, length);
      if (bit % Integer.SIZE + field.width() > Integer.SIZE) {
        copy(bytes, word + (long) lanes * Integer.BYTES, secondBytes, 0, length);
      }
      extract(first, second, length, field, bit % Integer.SIZE);
      System.arraycopy(first, 0, into, at + next - from, length);
    }
  }

  static void copy(MemorySegment from, long offset, MemorySegment to, long at, int words) {
    MemorySegment.copy(from, WORD, offset, to, WORD, at, words);
  }

  private static void extract(int[] words, int[] next, int count, Column.Field field, int down) {
    Hoist.arrays(words, next);
    int base = field.base();
    int shift = field.shift();
    int mask = field.mask();
    int up = Integer.SIZE - 1 - down;
    for (int i = 0; i < count; i++) {
      words[i] = base + (((words[i] >>> down | next[i] << 1 << up) & mask) << shift);
    }
  }
}
