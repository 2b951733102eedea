package org.crosscut.spectral.pass;

import org.crosscut.base.Counts;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;

/**
 * Indices sorted by their labels, and ascending within each.
 *
 * @param start label c has the places from {@code start[c]} to {@code start[c + 1]}
 * @param index by place
 */
@SuppressWarnings("ArrayRecordComponent")
public record Members(int[] start, int[] index) {
  private static final int MOST_STRIPES = 12;

  /** Sorts the first n labels, and leaves out those not from 0 to {@code count - 1}. */
  public static Members of(int[] label, int n, int count) {
    return of(label, 0, n, count, 1);
  }

  /** The same for every {@code stride}-th of a range. */
  public static Members of(int[] label, int from, int to, int count, int stride) {
    int n = to - from;
    int wanted = Math.min(Parallel.threads(), n / (count + 1));
    Partition stripes =
        Partition.even(Math.ceilDiv(n, stride), Math.clamp(wanted, 1, MOST_STRIPES));
    int[][] next = new int[stripes.ranks()][count];
    Parallel.forEach(
        next.length,
        stripe -> {
          for (int at = stripes.first(stripe), end = stripes.first(stripe + 1); at < end; at++) {
            int i = from + at * stride;
            if (label[i] >= 0 && label[i] < count) {
              next[stripe][label[i]]++;
            }
          }
        });
    int[] start = new int[count + 1];
    for (int c = 0; c < count; c++) {
      start[c + 1] = Counts.toStartsInPlace(next, c, start[c]);
    }
    int[] index = new int[start[count]];
    Parallel.forEach(
        next.length,
        stripe -> {
          for (int at = stripes.first(stripe), end = stripes.first(stripe + 1); at < end; at++) {
            int i = from + at * stride;
            if (label[i] >= 0 && label[i] < count) {
              index[next[stripe][label[i]]++] = i;
            }
          }
        });
    return new Members(start, index);
  }

  public int size(int label) {
    return start[label + 1] - start[label];
  }
}
