package org.crosscut.graph.pairs;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.crosscut.base.Hoist;

/** Sorts lanes by far end and then near end, a digit at a time. One thread uses it. */
final class LaneSorter {
  private static final int[] KINDS = {Tile.EARLIER, Tile.INSIDE, Tile.LATER, Tile.GHOSTS};
  private static final int MOST_DIGIT_BITS = 12;
  private static final int LEAST_DIGIT_BITS = 6;

  private final int[] near = new int[Tile.CHUNK];
  private final int[] far = new int[Tile.CHUNK];
  private final float[] weight = new float[Tile.CHUNK];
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
    int nearBits =
        Long.SIZE
            - Long.numberOfLeadingZeros(varying >>> Pairs.WEIGHT_BITS & Tiles.MAX_VERTICES - 1);
    int keyBits = Long.SIZE - Long.numberOfLeadingZeros(key(varying, nearBits));
    int most = Math.clamp(Chunk.bitsBelow(size), LEAST_DIGIT_BITS, MOST_DIGIT_BITS);
    for (int shift = 0; shift < keyBits; ) {
      int bits = Math.ceilDiv(keyBits - shift, Math.ceilDiv(keyBits - shift, most));
      count(entries, size, nearBits, shift, (1 << bits) - 1, next);
      deal(entries, size, nearBits, shift, (1 << bits) - 1, next, spare);
      long[] sorted = spare;
      spare = entries;
      entries = sorted;
      shift += bits;
    }
    orderRepeats(entries, size);
    return size;
  }

  /** Both ends with no gap between them, which saves a pass. */
  private static long key(long entry, int nearBits) {
    return entry >>> Lane.FAR_SHIFT << nearBits
        | entry >>> Pairs.WEIGHT_BITS & (1L << nearBits) - 1;
  }

  /** Empties one tile's lanes into its writer, and adds up repeats. */
  void write(Tiles tiles, int tile, Lane[] bySpan, TileWriter out) {
    int[] endOfKind = {tiles.from(tile), tiles.to(tile), tiles.own(), tiles.vertices()};
    for (int span = 0; span < bySpan.length; span++) {
      int unmerged = sort(bySpan[span]);
      int size = addRepeatsInPlace(entries, unmerged);
      int base = span << Lane.SPAN_BITS;
      for (int k = 0, from = 0; k < KINDS.length; k++) {
        for (int end = firstAt(entries, from, size, endOfKind[k] - base); from < end; ) {
          int count = Math.min(end - from, Tile.CHUNK);
          unpack(entries, from, count, tiles.from(tile), base);
          out.add(KINDS[k], count, near, far, weight);
          from += count;
        }
      }
    }
  }

  private void unpack(long[] sorted, int from, int count, int firstNear, int firstFar) {
    for (int i = 0; i < count; i++) {
      long entry = sorted[from + i];
      near[i] = firstNear + ((int) (entry >>> Pairs.WEIGHT_BITS) & Tiles.MAX_VERTICES - 1);
      far[i] = firstFar + far(entry);
      weight[i] = Pairs.weightOf((int) entry & Pairs.WEIGHT_MASK);
    }
  }

  private static int far(long entry) {
    return (int) (entry >>> Lane.FAR_SHIFT);
  }

  private static int addRepeatsInPlace(long[] entries, int size) {
    int kept = 0;
    for (int i = 0; i < size; ) {
      long entry = entries[i++];
      if (i < size && Lane.isSamePair(entry, entries[i])) {
        double sum = Pairs.weightOf((int) entry & Pairs.WEIGHT_MASK);
        while (i < size && Lane.isSamePair(entry, entries[i])) {
          sum += Pairs.weightOf((int) entries[i++] & Pairs.WEIGHT_MASK);
        }
        entry = entry & ~Pairs.WEIGHT_MASK | Pairs.codeOf((float) sum);
      }
      entries[kept++] = entry;
    }
    return kept;
  }

  /** The first entry whose far end is at least this. */
  private static int firstAt(long[] entries, int from, int to, int least) {
    while (from < to) {
      int middle = (from + to) >>> 1;
      if (far(entries[middle]) < least) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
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

  /** Leaves the first place of each digit. */
  private static void count(
      long[] entries, int size, int nearBits, int shift, int mask, int[] next) {
    Hoist.arrays(entries, next);
    Arrays.fill(next, 0, mask + 1, 0);
    for (int i = 0; i < size; i++) {
      next[(int) (key(entries[i], nearBits) >>> shift) & mask]++;
    }
    for (int digit = 0, place = 0; digit <= mask; digit++) {
      int count = next[digit];
      next[digit] = place;
      place += count;
    }
  }

  private static void deal(
      long[] entries, int size, int nearBits, int shift, int mask, int[] next, long[] into) {
    Hoist.arrays(entries, next, into);
    for (int i = 0; i < size; i++) {
      long entry = entries[i];
      into[next[(int) (key(entry, nearBits) >>> shift) & mask]++] = entry;
    }
  }
}
