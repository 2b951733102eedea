package org.crosscut.graph.pairs;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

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

  static boolean isSamePair(long entry, long other) {
    return (entry ^ other) >>> Pairs.WEIGHT_BITS == 0;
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

  /** Moves all entries to the start of an array, and frees their pages. */
  synchronized void drain(long[] into) {
    for (int i = 0; i < full.size(); i++) {
      pages.take(full.getInt(i), into, i * Pages.LONGS);
    }
    System.arraycopy(last, 0, into, full.size() * Pages.LONGS, size);
    full.clear();
    last = NONE;
    size = 0;
  }
}
