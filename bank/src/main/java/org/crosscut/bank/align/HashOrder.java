package org.crosscut.bank.align;

import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.crosscut.graph.Parallel;

/** Orders accounts by a hash of their names, so that dictionary ids have no say in the order. */
public final class HashOrder {
  private static final int GRAIN = 1 << 13;

  private HashOrder() {}

  /** The ids by signed hash, and by name where hashes are equal. */
  public static int[] sort(int[] ids, IntUnaryOperator hash, IntFunction<byte[]> name) {
    return sortByIndex(ids, index -> hash.applyAsInt(ids[index]), name);
  }

  /** The same, with each hash given by its id's index in {@code ids}. */
  static int[] sortByIndex(int[] ids, IntUnaryOperator hash, IntFunction<byte[]> name) {
    long[] keys = new long[ids.length];
    Parallel.forRange(
        ids.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            keys[i] = (long) hash.applyAsInt(i) << Integer.SIZE | Integer.toUnsignedLong(ids[i]);
          }
        });
    Arrays.parallelSort(keys);
    int[] sorted = new int[ids.length];
    Arrays.setAll(sorted, i -> (int) keys[i]);
    for (int from = 0, to = 1; from < keys.length; from = to++) {
      while (to < keys.length && keys[to] >> Integer.SIZE == keys[from] >> Integer.SIZE) {
        to++;
      }
      if (to - from > 1) {
        int[] tied =
            Arrays.stream(sorted, from, to)
                .boxed()
                .sorted(Comparator.comparing(name::apply, Arrays::compareUnsigned))
                .mapToInt(Integer::intValue)
                .toArray();
        System.arraycopy(tied, 0, sorted, from, tied.length);
      }
    }
    return sorted;
  }
}
