package org.crosscut.graph;

import java.util.Arrays;
import org.crosscut.base.Counts;

/**
 * Sorts the entries of a few neighbouring rows by row and then by target, and adds up parallel
 * ones. It is a radix sort, since comparisons within short rows mispredict once an entry. One
 * thread uses it for one bucket after another, so its buffers stay in cache.
 */
final class BucketSorter {
  private static final int MOST_DIGIT_BITS = 11;

  private final int[] target;
  private final float[] weight;
  private final char[] row;
  private final int digits;
  private final int digitBits;
  private final int[] nextOfDigit;

  /** Each is a target above its entry's number or, once sorted, above its weight. */
  private long[] keys = new long[0];

  private long[] spare = new long[0];

  /** The arrays are by entry, with rows counted from each bucket's first. */
  BucketSorter(int[] target, float[] weight, char[] row, int vertices) {
    this.target = target;
    this.weight = weight;
    this.row = row;
    int targetBits = Integer.SIZE - Integer.numberOfLeadingZeros(vertices | 1);
    this.digits = Math.ceilDiv(targetBits, MOST_DIGIT_BITS);
    this.digitBits = Math.ceilDiv(targetBits, digits);
    this.nextOfDigit = new int[1 << digitBits];
  }

  /**
   * Sorts the entries from {@code from} to {@code to}, and leaves what remains of them at the front
   * of that range. Returns where each row ends, counted from there.
   */
  int[] sort(int from, int to, int rows) {
    int count = to - from;
    if (keys.length < count) {
      keys = new long[count + count / 8];
      spare = new long[keys.length];
    }
    for (int e = from; e < to; e++) {
      keys[e - from] = (long) target[e] << Integer.SIZE | e;
    }
    for (int digit = 0; digit < digits; digit++) {
      sortByDigit(count, Integer.SIZE + digit * digitBits);
    }
    int[] ends = sortByRow(from, to, rows);
    for (int r = 0, begin = 0, out = from; r < rows; r++) {
      out = writeRow(begin, ends[r], out);
      begin = ends[r];
      ends[r] = out - from;
    }
    return ends;
  }

  private void sortByDigit(int count, int shift) {
    long[] source = keys;
    long[] sorted = spare;
    int[] next = nextOfDigit;
    Arrays.fill(next, 0);
    for (int i = 0; i < count; i++) {
      next[(int) (source[i] >>> shift) & (next.length - 1)]++;
    }
    Counts.toStartsInPlace(next);
    for (int i = 0; i < count; i++) {
      long key = source[i];
      sorted[next[(int) (key >>> shift) & (next.length - 1)]++] = key;
    }
    keys = sorted;
    spare = source;
  }

  /** Into {@link #spare}, with weights in place of the entries' numbers. Returns the rows' ends. */
  private int[] sortByRow(int from, int to, int rows) {
    int[] next = new int[rows];
    for (int e = from; e < to; e++) {
      next[row[e]]++;
    }
    Counts.toStartsInPlace(next);
    for (int i = 0; i < to - from; i++) {
      long key = keys[i];
      int e = (int) key;
      spare[next[row[e]]++] = key - e | Integer.toUnsignedLong(Float.floatToRawIntBits(weight[e]));
    }
    return next;
  }

  private int writeRow(int begin, int end, int firstOut) {
    int out = firstOut;
    for (int i = begin; i < end; out++) {
      int first = i++;
      int neighbour = (int) (spare[first] >>> Integer.SIZE);
      while (i < end && (int) (spare[i] >>> Integer.SIZE) == neighbour) {
        i++;
      }
      target[out] = neighbour;
      weight[out] = i - first == 1 ? Float.intBitsToFloat((int) spare[first]) : sum(first, i);
    }
    return out;
  }

  /** Adds in order of weight, so that both ends of an edge get the same sum. */
  private float sum(int from, int to) {
    if (to - from > 2) {
      Arrays.sort(spare, from, to);
    }
    double sum = 0;
    for (int i = from; i < to; i++) {
      sum += Float.intBitsToFloat((int) spare[i]);
    }
    return (float) sum;
  }
}
