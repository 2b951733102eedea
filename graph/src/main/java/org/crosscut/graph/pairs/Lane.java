package org.crosscut.graph.pairs;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import org.crosscut.base.Hoist;

/**
 * The unsorted entries of one tile whose far ends are in one span of vertices, which is short
 * enough for an entry to fit a word. From the top, that has the far end's place in the span, the
 * near end's in the tile, and the weight. Only the last page is in the heap.
 */
final class Lane {
  static final int FAR_SHIFT = Pairs.WEIGHT_BITS + Chunk.bitsBelow(Tiles.MAX_VERTICES);
  static final int SPAN_BITS = Long.SIZE - FAR_SHIFT;

  /** This bit of a far end is turned over, so that entries order as signed numbers. */
  static final int HALF_SPAN = 1 << (SPAN_BITS - 1);

  private static final long NEAR_MASK = Tiles.MAX_VERTICES - 1L << Pairs.WEIGHT_BITS;
  private static final long[] NONE = {};

  private final Pages pages;
  private final IntArrayList full = new IntArrayList();
  private long[] last = NONE;
  private int size;

  Lane(Pages pages) {
    this.pages = pages;
  }

  static long entry(int placeInTile, int far, int weightCode) {
    return (long) (far ^ HALF_SPAN) << FAR_SHIFT
        | (long) placeInTile << Pairs.WEIGHT_BITS
        | weightCode;
  }

  /** Its place in the span. */
  static int far(long entry) {
    return (int) (entry >>> FAR_SHIFT) ^ HALF_SPAN;
  }

  static boolean isSamePair(long entry, long other) {
    return (entry ^ other) >>> Pairs.WEIGHT_BITS == 0;
  }

  /**
   * Of some entries, if the tile begins at {@code base}. A loop for two fields is not vectorized.
   */
  static void nearEnds(long[] entries, int first, int count, int base, int[] into) {
    Hoist.arrays(entries, into);
    for (int i = 0; i < count; i++) {
      into[i] = base + ((int) (entries[first + i] >>> Pairs.WEIGHT_BITS) & Tiles.MAX_VERTICES - 1);
    }
  }

  /** The same, if the span begins there. */
  static void farEnds(long[] entries, int first, int count, int base, int[] into) {
    Hoist.arrays(entries, into);
    for (int i = 0; i < count; i++) {
      into[i] = base + far(entries[first + i]);
    }
  }

  static void weightBits(long[] entries, int first, int count, int[] into) {
    Hoist.arrays(entries, into);
    for (int i = 0; i < count; i++) {
      into[i] = ((int) entries[first + i] & Pairs.WEIGHT_MASK) << Pairs.DROPPED_BITS;
    }
  }

  /** Counts the near ends from a place, and shifts them up, so that no bits are idle above them. */
  static void spreadInPlace(long[] entries, int from, int to, int firstPlace, int shift) {
    Hoist.arrays(entries, entries);
    long first = (long) firstPlace << Pairs.WEIGHT_BITS;
    for (int i = from; i < to; i++) {
      entries[i] = entries[i] & ~NEAR_MASK | (entries[i] & NEAR_MASK) - first << shift;
    }
  }

  /** Undoes that. */
  static void unspreadInPlace(long[] entries, int from, int to, int firstPlace, int shift) {
    Hoist.arrays(entries, entries);
    long first = (long) firstPlace << Pairs.WEIGHT_BITS;
    for (int i = from; i < to; i++) {
      entries[i] = entries[i] & ~NEAR_MASK | ((entries[i] & NEAR_MASK) >>> shift) + first;
    }
  }

  synchronized void add(long[] entries, int from, int to) {
    while (from < to) {
      int count = Math.min(to - from, Pages.LONGS - size);
      if (size + count > last.length) {
        last = Arrays.copyOf(last, Math.min(Pages.LONGS, Math.max(4 * size, size + count)));
      }
      System.arraycopy(entries, from, last, size, count);
      from += count;
      size += count;
      if (size == Pages.LONGS) {
        full.add(pages.put(last));
        size = 0;
      }
    }
  }

  synchronized int size() {
    return Math.toIntExact((long) full.size() * Pages.LONGS + size);
  }

  /**
   * Shows all entries, some at a time at the start of an array, and frees their pages.
   *
   * @param room for a page, if the lane has that many entries
   */
  synchronized void drain(long[] room, ObjIntConsumer<long[]> reader) {
    for (int i = 0; i < full.size(); i++) {
      pages.take(full.getInt(i), room);
      reader.accept(room, Pages.LONGS);
    }
    reader.accept(last, size);
    full.clear();
    last = NONE;
    size = 0;
  }
}
