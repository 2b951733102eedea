package org.crosscut.ledger.store;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Recent rows, unsorted, in one array for each partition. Adding a row is two stores, and each
 * partition is later sorted by itself, inside the processor's nearest cache.
 */
final class Memtable {
  private static final long KEY_MASK = (1L << Run.KEY_BITS) - 1;

  /** As a scale, it says that the units are an index into {@link #wideAmounts}. */
  private static final int WIDE = Decimal.MAX_SCALE + 1;

  /** Two longs a row: the scale above the key, then the units. */
  private final long[][] rows = new long[PairStore.PARTITIONS][0];

  private final int[] usedLongs = new int[PairStore.PARTITIONS];
  private final List<BigDecimal> wideAmounts = new ArrayList<>();
  private int size;

  void add(int partition, long key, Decimal amount) {
    int at = usedLongs[partition];
    if (at == rows[partition].length) {
      rows[partition] = Arrays.copyOf(rows[partition], 2 * at + 16);
    }
    boolean wide = amount.isWide();
    rows[partition][at] = (long) (wide ? WIDE : amount.scale()) << Run.KEY_BITS | key;
    rows[partition][at + 1] = wide ? wideAmounts.size() : amount.units();
    if (wide) {
      wideAmounts.add(amount.toBigDecimal());
    }
    usedLongs[partition] = at + 2;
    size++;
  }

  int size() {
    return size;
  }

  /** Sorts and sums one partition. */
  byte[] toRun(int partition) {
    int used = usedLongs[partition];
    long[] sorted = sort(Arrays.copyOf(rows[partition], used));
    Run.Writer run = new Run.Writer(used / 2);
    Decimal amount = new Decimal();
    for (int at = 0; at < used; at += 2) {
      int scale = (int) (sorted[at] >> Run.KEY_BITS);
      if (scale == WIDE) {
        amount.set(wideAmounts.get((int) sorted[at + 1]));
      } else {
        amount.set(sorted[at + 1], scale);
      }
      run.add(sorted[at] & KEY_MASK, amount, Run.tallyOfRow(amount.signum()));
    }
    return run.finish();
  }

  /** Radix sort by key, lowest byte first, skipping bits that no key uses. */
  private static long[] sort(long[] unsorted) {
    long unsortedBits = 0;
    for (int at = 0; at < unsorted.length; at += 2) {
      unsortedBits |= unsorted[at] & KEY_MASK;
    }
    long[] from = unsorted;
    long[] to = new long[from.length];
    while (unsortedBits != 0) {
      int shift = Long.numberOfTrailingZeros(unsortedBits);
      unsortedBits &= ~(0xffL << shift);
      distribute(from, to, shift);
      long[] spare = from;
      from = to;
      to = spare;
    }
    return from;
  }

  private static void distribute(long[] from, long[] to, int shift) {
    int[] next = new int[257];
    for (int at = 0; at < from.length; at += 2) {
      next[digit(from[at], shift) + 1] += 2;
    }
    for (int digit = 1; digit < next.length; digit++) {
      next[digit] += next[digit - 1];
    }
    for (int at = 0; at < from.length; at += 2) {
      int digit = digit(from[at], shift);
      to[next[digit]] = from[at];
      to[next[digit] + 1] = from[at + 1];
      next[digit] += 2;
    }
  }

  private static int digit(long scaleAndKey, int shift) {
    return (int) ((scaleAndKey & KEY_MASK) >>> shift) & 0xff;
  }
}
