package org.crosscut.graph.pairs;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.crosscut.base.Hoist;

/**
 * Steps on whole columns of a chunk. A loop that does only one of them has many more cache misses
 * under way at once, and leaves the arithmetic to loops that the JIT can vectorize.
 */
public final class Columns {
  /** A search for the next flag costs about as much as a look at so many. */
  private static final int ENTRIES_A_SEARCH = 40;

  private static final int[] ZEROS = new int[Tile.CHUNK];

  private Columns() {}

  /** The floats that have these bits. A loop that converts them is not vectorized. */
  public static void toFloats(int size, int[] bits, float[] into) {
    MemorySegment.copy(
        MemorySegment.ofArray(bits), 0, MemorySegment.ofArray(into), 0, (long) size * Float.BYTES);
  }

  /** The reverse of {@link #toFloats}. */
  public static void toBits(int size, float[] floats, int[] into) {
    MemorySegment.copy(
        MemorySegment.ofArray(floats),
        0,
        MemorySegment.ofArray(into),
        0,
        (long) size * Float.BYTES);
  }

  /** The result may overwrite the keys, or a table whose keys rise. */
  public static void lookUp(int size, int[] table, int[] keys, int[] into) {
    Hoist.arrays(table, keys, into);
    for (int i = 0; i < size; i++) {
      into[i] = table[keys[i]];
    }
  }

  /** The same for floats. */
  public static void lookUp(int size, float[] table, int[] keys, float[] into) {
    Hoist.arrays(table, keys, into);
    for (int i = 0; i < size; i++) {
      into[i] = table[keys[i]];
    }
  }

  /** The same for longs. */
  public static void lookUp(int size, long[] table, int[] keys, long[] into) {
    Hoist.arrays(table, keys, into);
    for (int i = 0; i < size; i++) {
      into[i] = table[keys[i]];
    }
  }

  /** The same for chars. */
  public static void lookUp(int size, char[] table, int[] keys, int[] into) {
    Hoist.arrays(table, keys, into);
    for (int i = 0; i < size; i++) {
      into[i] = table[keys[i]];
    }
  }

  /** The same for signed bytes. */
  public static void lookUp(int size, byte[] table, int[] keys, int[] into) {
    Hoist.arrays(table, keys, into);
    for (int i = 0; i < size; i++) {
      into[i] = table[keys[i]];
    }
  }

  /** Adds each value to the sum of its end. The sums begin with that of vertex {@code from}. */
  public static void addAt(int size, int[] end, int from, float[] values, double[] sums) {
    Hoist.arrays(end, values, sums);
    for (int i = 0; i < size; i++) {
      sums[end[i] - from] += values[i];
    }
  }

  /** Replaces ones and zeros by the places of the ones, and returns their number. */
  public static int listInPlace(int size, int[] flags) {
    int count = sum(size, flags);
    if (count * ENTRIES_A_SEARCH > size) {
      listManyInPlace(size, flags);
      return count;
    }
    for (int listed = 0, i = 0; listed < count; listed++) {
      i += Arrays.mismatch(flags, i, size, ZEROS, i, size);
      flags[listed] = i++;
    }
    return count;
  }

  private static int sum(int size, int[] values) {
    Hoist.arrays(values, values);
    int sum = 0;
    for (int i = 0; i < size; i++) {
      // The JIT vectorizes no sum that does nothing else.
      sum += values[i] & 1;
    }
    return sum;
  }

  private static void listManyInPlace(int size, int[] flags) {
    Hoist.arrays(flags, flags);
    int count = 0;
    int i = 0;
    // Four at once, since a load may wait for the address of the store before it.
    for (; i + 3 < size; i += 4) {
      int second = count + flags[i];
      int third = second + flags[i + 1];
      int fourth = third + flags[i + 2];
      int next = fourth + flags[i + 3];
      flags[count] = i;
      flags[second] = i + 1;
      flags[third] = i + 2;
      flags[fourth] = i + 3;
      count = next;
    }
    for (; i < size; i++) {
      int flag = flags[i];
      flags[count] = i;
      count += flag;
    }
  }
}
