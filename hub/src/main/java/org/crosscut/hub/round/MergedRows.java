package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.crosscut.base.Counts;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.base.codec.FormatException;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EntryCode;
import org.crosscut.graph.Graph;
import org.crosscut.graph.GraphWriter;

/**
 * Sorts the {@link Uploaded} and the {@link Reversed} edges into the merged graph's rows, one
 * bucket at a time. An instance is one thread's scratch space. An entry is sorted as one number:
 *
 * <pre>
 * Key = rowInBucket:16 neighbour:31 entryCode:12
 * </pre>
 */
final class MergedRows {
  private static final int ROW_SHIFT = EntryCode.BITS + Integer.SIZE - 1;
  private static final int CODE_MASK = (1 << EntryCode.BITS) - 1;

  private final int bits;

  // Of the bucket.
  private final int[] keyStart;
  private final int[] next;
  private long[] keys = new long[0];

  // Of one of its pages, which stays in a core's cache until it is written.
  private final int[] start = new int[Graph.PAGE_ROWS + 1];
  private long[] sorted = new long[0];
  private int[] target = new int[0];
  private int[] code = new int[0];

  private MergedRows(int bits) {
    this.bits = bits;
    this.keyStart = new int[(1 << bits) + 1];
    this.next = new int[keyStart.length];
  }

  /**
   * Collective.
   *
   * @param onArrival runs once every rank has its edges
   */
  static Graph of(Team team, Tiling tiling, Uploaded uploaded, Runnable onArrival) {
    Pool<Reversed.Edges> copies = new Pool<>(Reversed.Edges::new);
    Reversed reversed = new Reversed(team, tiling, uploaded, copies);
    uploaded.awaitAll();
    onArrival.run();
    GraphWriter graph =
        new GraphWriter(
            team, tiling.vertices(), reversed.neighbours(), uploaded.count() + reversed.count());
    int bits = reversed.bucketBits();
    int first = tiling.vertices().first(team.rank());
    Pool<MergedRows> sorters = new Pool<>(() -> new MergedRows(bits));
    int owned = tiling.vertices().count(team.rank());
    Parallel.forRange(
        owned,
        1 << bits,
        (from, to) ->
            copies.use(edges -> {
              uploaded.read(from, to, edges.listed);
              reversed.read(from >> bits, edges);
              sorters.use(rows -> {
                rows.deal(edges, first + from);
                for (int page = from, end; page < to; page = end) {
                  end = page + Math.min(to - page, Graph.PAGE_ROWS);
                  rows.sort(page - from, first + from);
                  graph.write(page, end, rows.start, rows.target, rows.code, edges.listed.coder);
                }
              });
            }));
    return graph.finish();
  }

  private void deal(Reversed.Edges reversed, int firstVertex) {
    Uploaded.Edges listed = reversed.listed;
    Arrays.fill(keyStart, 0);
    count(reversed.end, reversed.size, 0);
    count(listed.source, listed.size, firstVertex);
    int size = Counts.toStartsInPlace(keyStart);
    System.arraycopy(keyStart, 0, next, 0, next.length);
    keys = LongArrays.grow(keys, size, 0);
    // A row's own edges mostly lead a little further on. Dealt there, few keys are out of order.
    int split = Arrays.binarySearch(reversed.source, 0, reversed.size, firstVertex + (1 << bits));
    split = split < 0 ? -split - 1 : split;
    deal(reversed, 0, split);
    deal(listed, firstVertex);
    deal(reversed, split, reversed.size);
  }

  private void count(int[] rows, int size, int first) {
    int[] counts = keyStart;
    Hoist.arrays(rows, counts);
    for (int e = 0, mask = (1 << bits) - 1; e < size; e++) {
      counts[(rows[e] - first) & mask]++;
    }
  }

  private void deal(Reversed.Edges edges, int from, int to) {
    int[] source = edges.source;
    int[] end = edges.end;
    Hoist.arrays(source, end, keys, next);
    for (int e = from, mask = (1 << bits) - 1; e < to; e++) {
      put(end[e] & mask, source[e], end[e] >>> bits);
    }
  }

  private void deal(Uploaded.Edges edges, int firstVertex) {
    int[] source = edges.source;
    int[] other = edges.target;
    int[] itsCode = edges.code;
    Hoist.arrays(source, other, itsCode, keys, next);
    for (int e = 0, size = edges.size; e < size; e++) {
      put(source[e] - firstVertex, other[e], itsCode[e]);
    }
  }

  private void put(int row, int neighbour, int itsCode) {
    keys[next[row]++] = (long) row << ROW_SHIFT | (long) neighbour << EntryCode.BITS | itsCode;
  }

  /** Makes entries of the keys of the page that begins at this row of the bucket. */
  private void sort(int firstRow, int firstVertex) {
    Arrays.setAll(start, row -> keyStart[firstRow + row] - keyStart[firstRow]);
    int size = start[Graph.PAGE_ROWS];
    sorted = LongArrays.grow(sorted, size, 0);
    target = IntArrays.grow(target, size, 0);
    code = IntArrays.grow(code, size, 0);
    System.arraycopy(keys, keyStart[firstRow], sorted, 0, size);
    Counts.finishRowsInPlace(sorted, start);
    split(sorted, size, target, code);
    if (hasRepeats(sorted, size)) {
      joinRepeats(firstVertex + firstRow);
    }
  }

  private static boolean hasRepeats(long[] keys, int size) {
    Hoist.arrays(keys, keys);
    long any = 0;
    for (int i = 1; i < size; i++) {
      any |= ((keys[i] ^ keys[i - 1]) >>> EntryCode.BITS) - 1;
    }
    return any < 0;
  }

  /** Two banks each list a pair of their accounts that pay each other. */
  private void joinRepeats(int firstVertex) {
    int size = start[Graph.PAGE_ROWS];
    int[] joined = new int[start.length];
    for (int i = 1, count = 1; i < size; i++) {
      long difference = sorted[i] ^ sorted[i - 1];
      int row = (int) (sorted[i] >>> ROW_SHIFT) % Graph.PAGE_ROWS;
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
