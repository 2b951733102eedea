package org.crosscut.graph.pairs;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.crosscut.base.Hoist;

/** Sorts lanes by far end and then near end, a digit at a time. One thread uses it. */
final class LaneSorter {
  private static final int MOST_DIGIT_BITS = 13;
  private static final int LEAST_DIGIT_BITS = 6;

  private final int[] next = new int[1 << MOST_DIGIT_BITS];
  private long[] entries = {};
  private long[] spare = {};

  /** Those of the lane that was sorted last. */
  long[] entries() {
    return entries;
  }

  /** Empties the lane into {@link #entries}, and returns their number. Repeats are by weight. */
  int sort(Lane lane) {
    int size = lane.size();
    if (size > entries.length) {
      entries = new long[size + size / 8];
      spare = new long[entries.length];
    }
    lane.drain(entries);
    long varying = varyingBits(entries, size);
    sortBy(varying & (1L << Lane.FAR_SHIFT) - 1 & ~Pairs.WEIGHT_MASK, size);
    sortBy(varying & -1L << Lane.FAR_SHIFT, size);
    orderRepeats(entries, size);
    return size;
  }

  private static void orderRepeats(long[] entries, int size) {
    for (int i = 1; i < size; i++) {
      if (Lane.isSamePair(entries[i - 1], entries[i])) {
        int first = i - 1;
        while (i < size && Lane.isSamePair(entries[first], entries[i])) {
          i++;
        }
        LongArrays.quickSort(entries, first, i);
      }
    }
  }

  private static long varyingBits(long[] entries, int size) {
    long any = 0;
    long all = -1;
    for (int i = 0; i < size; i++) {
      any |= entries[i];
      all &= entries[i];
    }
    return any & ~all;
  }

  private void sortBy(long field, int size) {
    int most = Math.clamp(Chunk.nearBits(size), LEAST_DIGIT_BITS, MOST_DIGIT_BITS);
    int end = Long.SIZE - Long.numberOfLeadingZeros(field);
    for (int shift = Long.numberOfTrailingZeros(field); shift < end; ) {
      int bits = Math.ceilDiv(end - shift, Math.ceilDiv(end - shift, most));
      count(entries, size, shift, (1 << bits) - 1, next);
      deal(entries, size, shift, (1 << bits) - 1, next, spare);
      long[] sorted = spare;
      spare = entries;
      entries = sorted;
      shift += bits;
    }
  }

  /** Leaves the first place of each digit. */
  private static void count(long[] entries, int size, int shift, int mask, int[] next) {
    Hoist.arrays(entries, next);
    Arrays.fill(next, 0, mask + 1, 0);
    for (int i = 0; i < size; i++) {
      next[(int) (entries[i] >>> shift) & mask]++;
    }
    for (int digit = 0, place = 0; digit <= mask; digit++) {
      int count = next[digit];
      next[digit] = place;
      place += count;
    }
  }

  private static void deal(long[] entries, int size, int shift, int mask, int[] next, long[] into) {
    Hoist.arrays(entries, next, into);
    for (int i = 0; i < size; i++) {
      long entry = entries[i];
      into[next[(int) (entry >>> shift) & mask]++] = entry;
    }
  }
}
