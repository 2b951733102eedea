package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.crosscut.base.Counts;
import org.crosscut.base.Hoist;
import org.crosscut.base.codec.FormatException;
import org.crosscut.graph.EntryCode;
import org.crosscut.graph.Graph;

/**
 * Two banks each list a pair of their accounts that pay each other. This joins such entries in a
 * page of rows. A filter of bits finds the few rows that may have any, and only those are sorted.
 * An instance is one thread's scratch space.
 */
final class Twins {
  private static final long SCATTER = 0x9E3779B97F4A7C15L;
  private static final int MOST_WORDS = 1 << 14;

  private final long[] filter = new long[MOST_WORDS];
  private final long[] suspects = new long[Graph.PAGE_ROWS / Long.SIZE];
  private final int[] lost = new int[Graph.PAGE_ROWS + 1];

  /**
   * The page has so many far keys of {@link Piles}, which are used up. Its rows change in place.
   */
  void join(long[] keys, int size, int firstVertex, int[] start, int[] slot, int[] code) {
    suspect(keys, size);
    long[] sorted = keys;
    // The entries from this one on must still move down by as many as have been lost.
    int unmoved = 0;
    int gone = 0;
    for (int word = 0; word < suspects.length; word++) {
      for (long bits = suspects[word]; bits != 0; bits &= bits - 1) {
        int row = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        sorted = LongArrays.ensureCapacity(sorted, start[row + 1] - start[row], 0);
        int end = joinRow(start[row], start[row + 1], firstVertex + row, slot, code, sorted);
        if (end == start[row + 1]) continue;
        moveDown(unmoved, end, gone, slot, code);
        unmoved = start[row + 1];
        lost[row] = unmoved - end;
        gone += lost[row];
      }
    }
    if (gone == 0) return;
    moveDown(unmoved, start[Graph.PAGE_ROWS], gone, slot, code);
    Counts.toStartsInPlace(lost);
    for (int row = 0; row < start.length; row++) start[row] -= lost[row];
    Arrays.fill(lost, 0);
  }

  /** Each key sets two bits of one word. */
  private void suspect(long[] keys, int size) {
    long[] seen = filter;
    int words = Math.min(MOST_WORDS, Integer.highestOneBit(size / 2 + 1));
    Arrays.fill(seen, 0, words, 0);
    Arrays.fill(suspects, 0);
    Hoist.arrays(keys, seen, suspects);
    for (int i = 0; i < size; i++) {
      int hash = (int) ((keys[i] >>> EntryCode.BITS) * SCATTER >>> Integer.SIZE);
      long bits = 1L << (hash >>> 26) | 1L << (hash >>> 20);
      int word = hash >>> 6 & (words - 1);
      if ((bits & ~seen[word]) == 0) {
        int row = (int) (keys[i] >>> Piles.ROW_SHIFT);
        suspects[row / Long.SIZE] |= 1L << row;
      }
      seen[word] |= bits;
    }
  }

  /** Returns the row's new end. */
  private static int joinRow(int from, int to, int vertex, int[] slot, int[] code, long[] sorted) {
    for (int e = from; e < to; e++) sorted[e - from] = (long) slot[e] << EntryCode.BITS | code[e];
    Arrays.sort(sorted, 0, to - from);
    int end = from;
    for (int i = 0; i < to - from; i++) {
      int itsSlot = (int) (sorted[i] >>> EntryCode.BITS);
      int itsCode = (int) sorted[i] & ((1 << EntryCode.BITS) - 1);
      if (i == 0 || itsSlot != slot[end - 1]) {
        slot[end] = itsSlot;
        code[end++] = itsCode;
      } else if (((itsCode ^ code[end - 1]) & EntryCode.PAID) != 0
          && code[end - 1] >>> EntryCode.BITS == 0) {
        code[end - 1] = EntryCode.sum(code[end - 1], itsCode);
      } else {
        throw new FormatException("a bank has listed a pair of vertex " + vertex + " twice");
      }
    }
    return end;
  }

  private static void moveDown(int from, int to, int by, int[] slot, int[] code) {
    System.arraycopy(slot, from, slot, from - by, to - from);
    System.arraycopy(code, from, code, from - by, to - from);
  }
}
