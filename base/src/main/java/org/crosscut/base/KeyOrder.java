package org.crosscut.base;

import java.util.Arrays;

/** Sorts by keys of any spread, on all cores, some bits at a time from the lowest that differ. */
public final class KeyOrder {
  private static final int DIGIT_BITS = 11;
  private static final int DIGITS = 1 << DIGIT_BITS;
  private static final int LEAST_GRAIN = 1 << 16;
  private static final int MOST_CHUNKS = 16;

  private final int grain;
  private long[] keys;
  private int[] order;
  private long[] spareKeys;
  private int[] spareOrder;

  private KeyOrder(long[] keys) {
    this.grain = Math.max(LEAST_GRAIN, Math.ceilDiv(keys.length, MOST_CHUNKS));
    this.keys = keys;
    this.order = new int[keys.length];
    this.spareKeys = new long[keys.length];
    this.spareOrder = new int[keys.length];
    Arrays.setAll(order, i -> i);
  }

  /** The indices by ascending key, and then by themselves. The keys are left in that order too. */
  public static int[] sortInPlace(long[] keys) {
    long differing = 0;
    for (long key : keys) differing |= key ^ keys[0];
    KeyOrder sort = new KeyOrder(keys);
    while (differing != 0) {
      int shift = Long.numberOfTrailingZeros(differing);
      sort.deal(shift);
      differing &= (long) -DIGITS << shift;
    }
    if (sort.keys != keys) System.arraycopy(sort.keys, 0, keys, 0, keys.length);
    return sort.order;
  }

  private static int digit(long key, int shift) {
    return (int) ((key ^ Long.MIN_VALUE) >>> shift) & DIGITS - 1;
  }

  private void deal(int shift) {
    long[] all = keys;
    int[] places = order;
    int[][] next =
        Parallel.mapRanges(all.length, grain, (from, to) -> count(from, to, shift))
            .toArray(int[][]::new);
    for (int digit = 0, first = 0; digit < DIGITS; digit++) {
      first = Counts.toStartsInPlace(next, digit, first);
    }
    Parallel.forRange(all.length, grain, (from, to) -> deal(from, to, shift, next[from / grain]));
    keys = spareKeys;
    order = spareOrder;
    spareKeys = all;
    spareOrder = places;
  }

  private int[] count(int from, int to, int shift) {
    long[] all = keys;
    int[] counts = new int[DIGITS];
    Hoist.arrays(all, counts);
    for (int i = from; i < to; i++) counts[digit(all[i], shift)]++;
    return counts;
  }

  private void deal(int from, int to, int shift, int[] next) {
    long[] all = keys;
    int[] places = order;
    long[] dealtKeys = spareKeys;
    int[] dealtPlaces = spareOrder;
    Hoist.arrays(all, places, dealtKeys, dealtPlaces, next);
    for (int i = from; i < to; i++) {
      int place = next[digit(all[i], shift)]++;
      dealtKeys[place] = all[i];
      dealtPlaces[place] = places[i];
    }
  }
}
