package org.crosscut.bank.flows;

import java.util.Arrays;

/**
 * Picks the highest of some scores without sorting them. All are {@linkplain #count counted}, the
 * bar is {@linkplain #set set}, and all are offered again. Of equals, the first offered pass.
 */
final class Bar {
  private final int lowest;
  private final int[] counts;
  private int height;
  private int ties;

  /** Scores beyond these count as at them. */
  Bar(int lowest, int highest) {
    this.lowest = lowest;
    this.counts = new int[highest - lowest + 1];
  }

  void count(int score) {
    counts[stepOf(score)]++;
  }

  /** Counts all that another with the same limits has. */
  void add(Bar other) {
    for (int step = 0; step < counts.length; step++) counts[step] += other.counts[step];
  }

  int counted() {
    return Arrays.stream(counts).sum();
  }

  /** So that just so many pass, or all. */
  void set(int quota) {
    ties = quota;
    for (height = counts.length - 1; height > 0 && counts[height] <= ties; height--) {
      ties -= counts[height];
    }
  }

  /** No lower score passes. */
  int height() {
    return lowest + height;
  }

  boolean passes(int score) {
    int step = stepOf(score);
    return step > height || (step == height && ties-- > 0);
  }

  private int stepOf(int score) {
    return Math.clamp(score - lowest, 0, counts.length - 1);
  }
}
