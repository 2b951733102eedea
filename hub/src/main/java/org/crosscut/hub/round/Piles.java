package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.crosscut.base.Hoist;
import org.crosscut.graph.EntryCode;
import org.crosscut.graph.Graph;

/**
 * One thread's entries of a strip of rows, in a <em>pile</em> for each page of the graph. Those of
 * other rows are dropped. A row here is an owned vertex, or a number beyond them.
 *
 * <pre>
 * Key = rowInPage:12 slot:31 entryCode:12
 * </pre>
 */
final class Piles {
  static final int ROW_SHIFT = EntryCode.BITS + Integer.SIZE - 1;

  /** Scratch space for more entries, as a merchant's page needs, is not kept for the next. */
  static final int MOST_KEPT = 1 << 20;

  private static final int PAGE_BITS = Integer.numberOfTrailingZeros(Graph.PAGE_ROWS);
  private static final int IN_PAGE = Graph.PAGE_ROWS - 1;

  /** The last that were used, which may still be in the cache. */
  private final Deque<long[]> spare = new ArrayDeque<>();

  // By page of the strip, and then for all other rows.
  private long[][] keys = new long[0][];
  private int[] sizes = new int[0];

  private int firstRow;

  /** For the rows in {@code [from, to)}, which begin a page. */
  void begin(int from, int to) {
    if (keys.length > 0) free(keys.length - 1);
    firstRow = from;
    sizes = new int[Math.ceilDiv(to - from, Graph.PAGE_ROWS) + 1];
    keys = new long[sizes.length][];
    Arrays.fill(keys, LongArrays.EMPTY_ARRAY);
  }

  /** Adds so many entries. Their rows and slots are each moved by a constant. */
  void add(int[] row, int rowShift, int[] slot, int slotShift, int[] code, int size) {
    long[][] piles = keys;
    int[] filled = sizes;
    int others = filled.length - 1;
    Hoist.arrays(row, slot, code, piles, filled);
    for (int e = 0, shift = rowShift - firstRow; e < size; e++) {
      int place = row[e] + shift;
      int page = Math.min(place >>> PAGE_BITS, others);
      long[] pile = piles[page];
      int at = filled[page]++;
      if (at >= pile.length) pile = grow(page, at, at + 1);
      pile[at] = key(place, slot[e] + slotShift, code[e]);
    }
    filled[others] = 0;
  }

  /** The same for rows that ascend. */
  void addInOrder(int[] row, int rowShift, int[] slot, int slotShift, int[] code, int size) {
    int shift = rowShift - firstRow;
    for (int from = firstFrom(-shift, row, size), to; from < size; from = to) {
      int page = (row[from] + shift) >> PAGE_BITS;
      if (page >= sizes.length - 1) return;
      to = firstFrom(((page + 1) << PAGE_BITS) - shift, row, size);
      int at = sizes[page] - from;
      long[] pile = grow(page, sizes[page], Math.addExact(at, to));
      sizes[page] = at + to;
      Hoist.arrays(row, slot, code, pile);
      for (int e = from; e < to; e++) {
        pile[at + e] = key(row[e] + shift, slot[e] + slotShift, code[e]);
      }
    }
  }

  private static int firstFrom(int least, int[] ascending, int size) {
    int low = 0;
    for (int high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      if (ascending[middle] < least) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static long key(int row, int slot, int code) {
    return (long) (row & IN_PAGE) << ROW_SHIFT | (long) slot << EntryCode.BITS | code;
  }

  private long[] grow(int page, int kept, int length) {
    long[] pile = keys[page].length == 0 && !spare.isEmpty() ? spare.pop() : keys[page];
    keys[page] = LongArrays.grow(pile, length, kept);
    return keys[page];
  }

  long[] keys(int page) {
    return keys[page];
  }

  int size(int page) {
    return sizes[page];
  }

  /** Once nothing more comes for a page, and its keys have been read. */
  void free(int page) {
    if (keys[page].length > 0 && keys[page].length <= MOST_KEPT) spare.push(keys[page]);
    keys[page] = LongArrays.EMPTY_ARRAY;
  }
}
