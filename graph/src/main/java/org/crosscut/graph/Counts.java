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
}
