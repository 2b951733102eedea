package org.crosscut.base;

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

  /** By bucket. A key is 31 bits of how far along its bucket the hash lies, above the item. */
  private final long[][] keys;

  private final int[] sizes;

  private HashOrder(int count) {
    sizes = new int[Math.min(count / KEYS_A_BUCKET + 1, MOST_BUCKETS)];
    int mean = count / sizes.length;
    keys = new long[sizes.length][mean + 4 * (int) Math.sqrt(mean) + 1];
  }

  /** The indices in order of their unsigned hashes, and of {@code ties} where those are equal. */
  public static int[] sort(long[] hashes, IntComparator ties) {
    HashOrder order = new HashOrder(hashes.length);
    for (int i = 0; i < hashes.length; i++) {
      order.add(hashes[i], i);
    }
    IntComparator exactly =
        (a, b) ->
            hashes[a] == hashes[b]
                ? ties.compare(a, b)
                : Long.compareUnsigned(hashes[a], hashes[b]);
    int[] starts = order.sizes.clone();
    int[] sorted = new int[Counts.toStartsInPlace(starts)];
    Parallel.forRange(
        starts.length,
        BUCKETS_A_TASK,
        (from, to) -> {
          for (int bucket = from; bucket < to; bucket++) {
            int[] items = items(order.takeSorted(bucket), exactly);
            System.arraycopy(items, 0, sorted, starts[bucket], items.length);
          }
        });
    return sorted;
  }

  private void add(long hash, int item) {
    int bucket = (int) Math.unsignedMultiplyHigh(hash, sizes.length);
    if (sizes[bucket] == keys[bucket].length) {
      keys[bucket] = Arrays.copyOf(keys[bucket], 2 * sizes[bucket]);
    }
    keys[bucket][sizes[bucket]++] =
        ((hash * sizes.length) >>> 1 & FRACTION_MASK) | Integer.toUnsignedLong(item);
  }

  private long[] takeSorted(int bucket) {
    long[] unsorted = keys[bucket];
    keys[bucket] = new long[0];
    long[] sorted = new long[sizes[bucket]];
    int[] next = new int[2 * sorted.length];
    int fullest = 0;
    for (int i = 0; i < sorted.length; i++) {
      fullest = Math.max(fullest, ++next[cell(unsorted[i], next.length)]);
    }
    Counts.toStartsInPlace(next);
    for (int i = 0; i < sorted.length; i++) {
      sorted[next[cell(unsorted[i], next.length)]++] = unsorted[i];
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

  private static int[] items(long[] sorted, IntComparator exactly) {
    int[] items = new int[sorted.length];
    for (int from = 0, to = 0; from < sorted.length; from = to) {
      for (; to < sorted.length && ((sorted[to] ^ sorted[from]) & FRACTION_MASK) == 0; to++) {
        items[to] = (int) sorted[to];
      }
      if (to - from > 1) {
        IntArrays.quickSort(items, from, to, exactly);
      }
    }
    return items;
  }
}
