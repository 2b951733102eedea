package org.crosscut.graph;

/** The middle step of a counting sort. */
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
}
