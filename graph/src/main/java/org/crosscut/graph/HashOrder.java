package org.crosscut.graph;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;

/**
 * Sorts by hash in linear time. Hashes are spread evenly, so each one says about where it belongs:
 * one pass deals them into buckets that fit the cache, another into cells that hold one or two, and
 * an insertion sort has little left to do.
 */
public final class HashOrder {
  private static final int KEYS_A_BUCKET = 1 << 12;
  private static final int MOST_BUCKETS = 1 << 12;
  private static final int BUCKETS_A_TASK = 8;

  /** Beyond this the hashes are not even after all, and insertion would take quadratic time. */
  private static final int MOST_IN_A_CELL = 32;

  private static final long FRACTION_MASK = (long) Integer.MAX_VALUE << Integer.SIZE;

  private HashOrder() {}

  /** The indices in order of their unsigned hashes, and of {@code ties} where those are equal. */
  public static int[] sort(long[] hashes, IntComparator ties) {
    int buckets = Math.min(hashes.length / KEYS_A_BUCKET + 1, MOST_BUCKETS);
    int[] ends = new int[buckets];
    for (long hash : hashes) {
      ends[(int) Math.unsignedMultiplyHigh(hash, buckets)]++;
    }
    Counts.toStartsInPlace(ends);
    // A key is 31 bits of how far along its bucket the hash lies, above the index.
    long[] keys = new long[hashes.length];
    for (int i = 0; i < hashes.length; i++) {
      int bucket = (int) Math.unsignedMultiplyHigh(hashes[i], buckets);
      keys[ends[bucket]++] = ((hashes[i] * buckets) >>> 1 & FRACTION_MASK) | i;
    }
    IntComparator exactly =
        (a, b) ->
            hashes[a] == hashes[b]
                ? ties.compare(a, b)
                : Long.compareUnsigned(hashes[a], hashes[b]);
    int[] order = new int[hashes.length];
    Parallel.forRange(
        buckets,
        BUCKETS_A_TASK,
        (from, to) -> {
          for (int bucket = from; bucket < to; bucket++) {
            int first = bucket == 0 ? 0 : ends[bucket - 1];
            writeIndices(sortBucket(keys, first, ends[bucket]), exactly, order, first);
          }
        });
    return order;
  }

  private static long[] sortBucket(long[] keys, int from, int to) {
    int[] next = new int[2 * (to - from)];
    int fullest = 0;
    for (int i = from; i < to; i++) {
      fullest = Math.max(fullest, ++next[cell(keys[i], next.length)]);
    }
    Counts.toStartsInPlace(next);
    long[] sorted = new long[to - from];
    for (int i = from; i < to; i++) {
      sorted[next[cell(keys[i], next.length)]++] = keys[i];
    }
    if (fullest > MOST_IN_A_CELL) {
      Arrays.sort(sorted);
    }
    Counts.finishSortInPlace(sorted);
    return sorted;
  }

  private static int cell(long key, int cells) {
    return (int) ((key >>> Integer.SIZE) * cells >>> (Integer.SIZE - 1));
  }

  private static void writeIndices(long[] sorted, IntComparator exactly, int[] order, int first) {
    for (int from = 0, to = 0; from < sorted.length; from = to) {
      for (; to < sorted.length && ((sorted[to] ^ sorted[from]) & FRACTION_MASK) == 0; to++) {
        order[first + to] = (int) sorted[to];
      }
      if (to - from > 1) {
        IntArrays.quickSort(order, first + from, first + to, exactly);
      }
    }
  }
}
