package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Counts;
import org.crosscut.base.Hoist;
import org.crosscut.base.codec.FormatException;
import org.crosscut.graph.EntryCode;
import org.crosscut.graph.Graph;
import org.crosscut.graph.GraphWriter;

/**
 * Sorts the {@link Uploaded} and the {@link Reversed} edges into the merged graph's rows, one
 * bucket at a time, and puts the {@link NearEntries} among them. An instance is one thread's
 * scratch space. An entry is sorted as one number:
 *
 * <pre>
 * Key = rowInPage:12 neighbour:31 entryCode:12
 * </pre>
 */
final class MergedRows {
  private static final int ROW_SHIFT = EntryCode.BITS + Integer.SIZE - 1;
  private static final int BUCKETS_AT_ONCE = 8;
  private static final int CODE_MASK = (1 << EntryCode.BITS) - 1;

  private final Uploaded uploaded;
  private final Reversed reversed;
  private final NearEntries near;

  /** The rank's first vertex. */
  private final int first;

  private final int bits;
  private final Reversed.Edges edges = new Reversed.Edges();

  // Of the bucket.
  private final int[] keyStart;
  private final int[] next;
  private long[] keys = new long[0];

  // Of one of its pages, which stays in a core's cache until it is written.
  private final int[] start = new int[Graph.PAGE_ROWS + 1];
  private final int[] nearBefore = new int[start.length];
  private final int[] nextNear = new int[start.length];
  private long[] farKeys = new long[0];
  private long[] sorted = new long[0];
  private int[] target = new int[0];
  private int[] code = new int[0];

  MergedRows(Uploaded uploaded, Reversed reversed, NearEntries near, int first) {
    this.uploaded = uploaded;
    this.reversed = reversed;
    this.near = near;
    this.first = first;
    this.bits = reversed.bucketBits();
    this.keyStart = new int[(1 << bits) + 1];
    this.next = new int[keyStart.length];
  }

  static long key(int row, int neighbour, int code) {
    return (long) row << ROW_SHIFT | (long) neighbour << EntryCode.BITS | code;
  }

  /** Writes some whole buckets. */
  void write(Waves.Range rows, GraphWriter graph) {
    near.begin(rows.from());
    int[] begins = new int[0];
    for (int from = rows.from(), to, read = 0;
        from < rows.to();
        from = to, read = (read + 1) % BUCKETS_AT_ONCE) {
      to = from + Math.min(rows.to() - from, 1 << bits);
      uploaded.read(from, to, edges.listed);
      if (read == 0) {
        int count = Math.min(BUCKETS_AT_ONCE, Math.ceilDiv(rows.to() - from, 1 << bits));
        begins = reversed.read(from >> bits, count, edges);
      }
      deal(first + from, begins[read], begins[read + 1]);
      for (int page = from, end; page < to; page = end) {
        end = page + Math.min(to - page, Graph.PAGE_ROWS);
        sort(page - from, first + from, near.next(page, end), end - page);
        graph.write(page, end, start, target, code, edges.listed.coder);
      }
    }
  }

  /** Deals the listed edges, and the reversed ones in {@code [from, to)}. */
  private void deal(int firstVertex, int from, int to) {
    Listed.Edges listed = edges.listed;
    Arrays.fill(keyStart, 0);
    count(edges.end, from, to, 0);
    count(listed.source, 0, listed.size, firstVertex);
    int size = Counts.toStartsInPlace(keyStart);
    System.arraycopy(keyStart, 0, next, 0, next.length);
    keys = LongArrays.grow(keys, size, 0);
    // A row's own edges mostly lead a little further on. Dealt there, few keys are out of order.
    int split = Arrays.binarySearch(edges.source, from, to, firstVertex + (1 << bits));
    split = split < 0 ? -split - 1 : split;
    dealReversed(from, split);
    deal(listed, firstVertex);
    dealReversed(split, to);
  }

  private void count(int[] rows, int from, int to, int base) {
    int[] counts = keyStart;
    Hoist.arrays(rows, counts);
    for (int e = from, mask = (1 << bits) - 1; e < to; e++) {
      counts[(rows[e] - base) & mask]++;
    }
  }

  private void dealReversed(int from, int to) {
    int[] source = edges.source;
    int[] end = edges.end;
    Hoist.arrays(source, end, keys, next);
    for (int e = from, mask = (1 << bits) - 1; e < to; e++) {
      put(end[e] & mask, source[e], end[e] >>> bits);
    }
  }

  private void deal(Listed.Edges listed, int firstVertex) {
    int[] source = listed.source;
    int[] other = listed.target;
    int[] itsCode = listed.code;
    Hoist.arrays(source, other, itsCode, keys, next);
    for (int e = 0, size = listed.size; e < size; e++) {
      put(source[e] - firstVertex, other[e], itsCode[e]);
    }
  }

  private void put(int row, int neighbour, int itsCode) {
    keys[next[row]++] = key(row % Graph.PAGE_ROWS, neighbour, itsCode);
  }

  /** Makes entries of the keys of the page that begins at this row of the bucket. */
  private void sort(int firstRow, int firstVertex, List<Counts.Range> nearKeys, int rows) {
    int begin = keyStart[firstRow];
    Arrays.setAll(start, row -> keyStart[firstRow + row] - begin);
    int far = start[Graph.PAGE_ROWS];
    farKeys = LongArrays.grow(farKeys, far, 0);
    System.arraycopy(keys, begin, farKeys, 0, far);
    Counts.finishRowsInPlace(farKeys, start);
    weave(firstVertex + firstRow, nearKeys);
    // A rank's last page may have near keys of the next rank's rows.
    int size = start[rows];
    target = IntArrays.grow(target, size, 0);
    code = IntArrays.grow(code, size, 0);
    boolean mayRepeat = !ascend(sorted, size, 1);
    // Only blocks that differ from page to page can have put a far key among the near ones.
    if (mayRepeat && !ascend(sorted, size, 0)) Counts.finishRowsInPlace(sorted, start);
    split(sorted, size, target, code);
    if (mayRepeat) joinRepeats(size, firstVertex + firstRow);
  }

  /**
   * A row has its far keys of lower neighbours, then its near keys, and then the other far ones.
   */
  private void weave(int firstVertex, List<Counts.Range> nearKeys) {
    Arrays.fill(nearBefore, 0);
    nearKeys.forEach(this::countNear);
    int far = start[Graph.PAGE_ROWS];
    sorted = LongArrays.grow(sorted, far + Counts.toStartsInPlace(nearBefore), 0);
    for (int row = 0; row < start.length; row++) {
      start[row] += nearBefore[row];
    }
    System.arraycopy(start, 0, nextNear, 0, start.length);
    placeFar(far, firstVertex);
    nearKeys.forEach(this::placeNear);
  }

  private void countNear(Counts.Range some) {
    long[] all = some.keys();
    int[] counts = nearBefore;
    Hoist.arrays(all, counts);
    for (int i = some.from(), end = some.to(); i < end; i++) {
      counts[(int) (all[i] >>> ROW_SHIFT)]++;
    }
  }

  private void placeFar(int size, int firstVertex) {
    long[] far = farKeys;
    long[] into = sorted;
    int[] before = nearBefore;
    int[] place = nextNear;
    Hoist.arrays(far, into, before, place);
    for (int i = 0; i < size; i++) {
      int row = (int) (far[i] >>> ROW_SHIFT);
      int isLater = (int) ((key(row, firstVertex + row, 0) - far[i]) >>> 63);
      into[i + before[row + isLater]] = far[i];
      place[row] += 1 - isLater;
    }
  }

  private void placeNear(Counts.Range some) {
    long[] all = some.keys();
    long[] into = sorted;
    int[] place = nextNear;
    Hoist.arrays(all, into, place);
    for (int i = some.from(), end = some.to(); i < end; i++) {
      into[place[(int) (all[i] >>> ROW_SHIFT)]++] = all[i];
    }
  }

  /** Whether the entries rise by at least so much each. */
  private static boolean ascend(long[] keys, int size, long least) {
    Hoist.arrays(keys, keys);
    long any = 0;
    for (int i = 1; i < size; i++) {
      any |= (keys[i] >>> EntryCode.BITS) - (keys[i - 1] >>> EntryCode.BITS) - least;
    }
    return any >= 0;
  }

  /** Two banks each list a pair of their accounts that pay each other. */
  private void joinRepeats(int size, int firstVertex) {
    int[] joined = new int[start.length];
    for (int i = 1, count = 1; i < size; i++) {
      long difference = sorted[i] ^ sorted[i - 1];
      int row = (int) (sorted[i] >>> ROW_SHIFT);
      if (difference >>> EntryCode.BITS != 0) {
        target[count] = target[i];
        code[count++] = code[i];
      } else if ((difference & EntryCode.PAID) != 0) {
        code[count - 1] = EntryCode.sum(code[count - 1], code[i]);
        joined[row]++;
      } else {
        throw new FormatException(
            "a bank has listed the pair of %d and %d twice"
                .formatted(firstVertex + row, target[i]));
      }
    }
    Counts.toStartsInPlace(joined);
    Arrays.setAll(start, row -> start[row] - joined[row]);
  }

  private static void split(long[] keys, int size, int[] target, int[] code) {
    Hoist.arrays(keys, target, code);
    for (int i = 0; i < size; i++) {
      target[i] = (int) (keys[i] >>> EntryCode.BITS) & Integer.MAX_VALUE;
    }
    for (int i = 0; i < size; i++) {
      code[i] = (int) keys[i] & CODE_MASK;
    }
  }
}
