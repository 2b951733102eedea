package org.crosscut.base;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/** Scans of all vertices, on all cores. A stream would take 5 ns for each, on one. */
public final class Indices {
  private static final int GRAIN = 1 << 14;

  private Indices() {}

  /** The numbers below {@code count} that pass, ascending. Several threads call the test. */
  public static int[] where(int count, IntPredicate test) {
    List<int[]> chunks = Parallel.mapRanges(count, GRAIN, (from, to) -> where(from, to, test));
    int[] all = new int[chunks.stream().mapToInt(chunk -> chunk.length).sum()];
    int next = 0;
    for (int[] chunk : chunks) {
      System.arraycopy(chunk, 0, all, next, chunk.length);
      next += chunk.length;
    }
    return all;
  }

  private static int[] where(int from, int to, IntPredicate test) {
    int[] found = new int[16];
    int size = 0;
    for (int i = from; i < to; i++) {
      if (test.test(i)) {
        found = size < found.length ? found : Arrays.copyOf(found, 4 * size);
        found[size++] = i;
      }
    }
    return Arrays.copyOf(found, size);
  }

  /** The places of the ones among some bits, ascending. It uses one core. */
  public static int[] of(long[] words) {
    int count = 0;
    for (long word : words) count += Long.bitCount(word);
    int[] places = new int[count];
    for (int word = 0, next = 0; word < words.length; word++) {
      for (long bits = words[word]; bits != 0; bits &= bits - 1) {
        places[next++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return places;
  }

  /** As {@link #where}, but a set. */
  public static BitSet setWhere(int count, IntPredicate test) {
    long[] words = new long[Math.ceilDiv(count, Long.SIZE)];
    Parallel.forRange(
        count,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) words[i >>> 6] |= (test.test(i) ? 1L : 0) << i;
        });
    return BitSet.valueOf(words);
  }

  /** Those of some ascending numbers that are from {@code low} to below {@code high}. */
  public static int[] between(int[] ascending, int low, int high) {
    return Arrays.copyOfRange(ascending, countBelow(ascending, low), countBelow(ascending, high));
  }

  /** How many of some strictly ascending numbers are below the value. */
  public static int countBelow(int[] ascending, int value) {
    int found = Arrays.binarySearch(ascending, value);
    return found < 0 ? -found - 1 : found;
  }

  /** Exact up to 2^53. */
  public static long sum(int[] values) {
    Parallel.RangeSum range =
        (from, to) -> {
          long sum = 0;
          for (int i = from; i < to; i++) {
            sum += values[i];
          }
          return sum;
        };
    return (long) Parallel.sum(values.length, GRAIN << 2, range);
  }
}
