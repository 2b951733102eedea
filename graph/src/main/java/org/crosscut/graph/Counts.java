package org.crosscut.graph;

/** The steps that counting sorts share. */
public final class Counts {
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

  /** An insertion sort, for keys that dealing has left near their places. */
  public static void finishSortInPlace(long[] keys) {
    for (int i = 1; i < keys.length; i++) {
      long key = keys[i];
      int place = i;
      for (; place > 0 && keys[place - 1] > key; place--) {
        keys[place] = keys[place - 1];
      }
      keys[place] = key;
    }
  }
}
