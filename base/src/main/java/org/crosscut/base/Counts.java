package org.crosscut.base;

import java.util.Arrays;
import java.util.List;

/** The steps that counting sorts share. */
public final class Counts {
  private static final int INSERTION_SORT_LIMIT = 32;

  private Counts() {}

  /** Replaces each count with the sum of those before it, and returns the sum of all. */
  public static int toStartsInPlace(int[] counts) {
    int sum = 0;
    for (int i = 0; i < counts.length; i++) {
      int count = counts[i];
      counts[i] = sum;
      sum += count;
    }
    return sum;
  }

  /**
   * The same for one column of counts that were made chunk by chunk, so that the chunks can then
   * deal their items at once. The sums begin at {@code first}, and the last is returned.
   */
  public static int toStartsInPlace(int[][] byChunk, int column, int first) {
    int sum = first;
    for (int[] counts : byChunk) {
      int count = counts[column];
      counts[column] = sum;
      sum = Math.addExact(sum, count);
    }
    return sum;
  }

  /** The keys from {@code from} to before {@code to}. */
  public record Range(long[] keys, int from, int to) {}

  /**
   * The ranges' keys, ascending, if each has its row above {@code rowShift} and most rows are
   * short.
   *
   * @param start zeros, one more than the rows; it is filled with where each row begins
   */
  public static long[] sortByRow(List<Range> ranges, int rowShift, int[] start) {
    for (Range range : ranges) {
      for (int i = range.from; i < range.to; i++) {
        start[(int) (range.keys[i] >>> rowShift)]++;
      }
    }
    long[] sorted = new long[toStartsInPlace(start)];
    int[] next = start.clone();
    for (Range range : ranges) {
      for (int i = range.from; i < range.to; i++) {
        sorted[next[(int) (range.keys[i] >>> rowShift)]++] = range.keys[i];
      }
    }
    finishRowsInPlace(sorted, start);
    return sorted;
  }

  /** Sorts keys that have been dealt to their rows, which begin at these places. */
  public static void finishRowsInPlace(long[] keys, int[] start) {
    for (int row = 0; row + 1 < start.length; row++) {
      if (start[row + 1] - start[row] > INSERTION_SORT_LIMIT) {
        Arrays.sort(keys, start[row], start[row + 1]);
      }
    }
    // No key moves further than its short row.
    finishSortInPlace(keys, 0, start[start.length - 1]);
  }

  /** An insertion sort, for keys that dealing has left near their places. */
  public static void finishSortInPlace(long[] keys) {
    finishSortInPlace(keys, 0, keys.length);
  }

  /** The same for the keys from {@code from} to before {@code to}. */
  public static void finishSortInPlace(long[] keys, int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long key = keys[i];
      int place = i;
      for (; place > from && keys[place - 1] > key; place--) {
        keys[place] = keys[place - 1];
      }
      keys[place] = key;
    }
  }
}
