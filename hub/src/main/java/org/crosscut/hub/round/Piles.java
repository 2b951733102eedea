package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.crosscut.base.Counts;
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

  private static final int PAGE_BITS = Integer.numberOfTrailingZeros(Graph.PAGE_ROWS);
  private static final int IN_PAGE = Graph.PAGE_ROWS - 1;

  private static final int AT_ONCE = 1 << 10;

  /** Keys gather in the cache, and go to their pile so many at a time. */
  private static final int HANDFUL = 64;

  /** With a stride of a power of two, the handfuls would evict each other. */
  private static final int STRIDE = HANDFUL + 8;

  private final long[] someKeys = new long[AT_ONCE];
  private final int[] somePages = new int[AT_ONCE];
  private long[] handfuls = new long[0];

  /** The last that were used, which may still be in the cache. */
  private final Deque<long[]> spare = new ArrayDeque<>();

  // By page of the strip, and then for all other rows.
  private long[][] keys = new long[0][];
  private int[] sizes = new int[0];
  private int[] inHand = new int[0];

  private int firstRow;

  /** For the rows in {@code [from, to)}, which begin a page. */
  void begin(int from, int to) {
    firstRow = from;
    sizes = new int[Math.ceilDiv(to - from, Graph.PAGE_ROWS) + 1];
    inHand = new int[sizes.length];
    handfuls = LongArrays.grow(handfuls, sizes.length * STRIDE, 0);
    keys = new long[sizes.length][];
    Arrays.fill(keys, LongArrays.EMPTY_ARRAY);
  }

  /** Adds so many entries. Their rows and slots are each moved by a constant. */
  void add(int[] row, int rowShift, int[] slot, int slotShift, int[] code, int size) {
    long[] key = someKeys;
    int[] page = somePages;
    int shift = rowShift - firstRow;
    int others = sizes.length - 1;
    Hoist.arrays(row, slot, code, key, page);
    for (int from = 0, count; from < size; from += count) {
      count = Math.min(AT_ONCE, size - from);
      for (int i = 0; i < count; i++) {
        key[i] = key(row[from + i] + shift, slot[from + i] + slotShift, code[from + i]);
      }
      System.arraycopy(row, from, page, 0, count);
      for (int i = 0; i < count; i++) {
        page[i] = Math.min((page[i] + shift) >>> PAGE_BITS, others);
      }
      gather(key, page, count);
    }
  }

  private void gather(long[] key, int[] page, int count) {
    long[] hands = handfuls;
    int[] held = inHand;
    Hoist.arrays(key, page, hands, held);
    for (int i = 0; i < count; i++) {
      int at = held[page[i]]++;
      hands[page[i] * STRIDE + at] = key[i];
      if (at == HANDFUL - 1) drop(page[i]);
    }
  }

  /** Puts a page's handful on its pile. */
  private void drop(int page) {
    int count = inHand[page];
    inHand[page] = 0;
    if (page == sizes.length - 1) return;
    long[] pile = grow(page, Math.addExact(sizes[page], count));
    System.arraycopy(handfuls, page * STRIDE, pile, sizes[page], count);
    sizes[page] += count;
  }

  /** The same for rows that ascend. */
  void addInOrder(int[] row, int rowShift, int[] slot, int slotShift, int[] code, int size) {
    int shift = rowShift - firstRow;
    for (int from = firstFrom(-shift, row, size), to; from < size; from = to) {
      int page = (row[from] + shift) >> PAGE_BITS;
      if (page >= sizes.length - 1) return;
      to = firstFrom(((page + 1) << PAGE_BITS) - shift, row, size);
      drop(page);
      int at = sizes[page] - from;
      long[] pile = grow(page, Math.addExact(at, to));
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

  private long[] grow(int page, int length) {
    long[] pile = keys[page].length == 0 && !spare.isEmpty() ? spare.pop() : keys[page];
    keys[page] = LongArrays.grow(pile, length, sizes[page]);
    return keys[page];
  }

  /** A page's keys so far. */
  Counts.Range of(int page) {
    drop(page);
    return new Counts.Range(keys[page], 0, sizes[page]);
  }

  /** Once nothing more comes for a page, and its keys have been read. */
  void free(int page) {
    if (keys[page].length > 0) spare.push(keys[page]);
    keys[page] = LongArrays.EMPTY_ARRAY;
  }
}
