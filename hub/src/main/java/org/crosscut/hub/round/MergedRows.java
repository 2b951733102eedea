package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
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
  private final int[] start;
  private final int[] next;
  private long[] keys = new long[0];
  private int[] target = new int[0];
  private int[] code = new int[0];

  private interface Bucket {
    void rows(int from, int to, List<Mends.Entry> mended);
  }

  private MergedRows(int bits) {
    this.bits = bits;
    this.start = new int[(1 << bits) + 1];
    this.next = new int[start.length];
  }

  /**
   * Collective.
   *
   * @param onArrival runs once every rank has its edges
   * @param mends may wait, and so is asked only once all rows are written
   */
  static Graph of(
      Team team, Tiling tiling, Uploaded uploaded, Runnable onArrival, Supplier<Mends> mends) {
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
    Bucket write =
        (from, to, mended) ->
            copies.use(edges -> {
              uploaded.read(from, to, edges.listed);
              reversed.read(from >> bits, edges);
              sorters.use(rows -> {
                rows.join(rows.sort(edges, first + from), first + from);
                mended.forEach(entry -> rows.mend(entry.vertex() - first - from, entry));
                graph.write(from, to, rows.start, rows.target, rows.code, edges.listed.coder);
              });
            });
    Parallel.forRange(owned, 1 << bits, (from, to) -> write.rows(from, to, List.of()));
    Mends late = mends.get();
    Parallel.forRange(
        owned,
        1 << bits,
        (from, to) -> {
          List<Mends.Entry> mended = late.at(first + from, first + to);
          if (!mended.isEmpty()) write.rows(from, to, mended);
        });
    return graph.finish();
  }

  private void mend(int row, Mends.Entry entry) {
    int place = Arrays.binarySearch(target, start[row], start[row + 1], entry.neighbour());
    if (place < 0) {
      throw new FormatException("a bank has mended a pair that it did not list: " + entry);
    }
    code[place] = EntryCode.ofStep(entry.step());
  }

  /** Returns the number of keys. */
  private int sort(Reversed.Edges reversed, int firstVertex) {
    Uploaded.Edges listed = reversed.listed;
    Arrays.fill(start, 0);
    count(reversed.end, reversed.size, 0);
    count(listed.source, listed.size, firstVertex);
    int size = Counts.toStartsInPlace(start);
    System.arraycopy(start, 0, next, 0, next.length);
    keys = LongArrays.grow(keys, size, 0);
    // A row's own edges mostly lead a little further on. Dealt there, few keys are out of order.
    int split = Arrays.binarySearch(reversed.source, 0, reversed.size, firstVertex + (1 << bits));
    split = split < 0 ? -split - 1 : split;
    deal(reversed, 0, split);
    deal(listed, firstVertex);
    deal(reversed, split, reversed.size);
    Counts.finishRowsInPlace(keys, start);
    return size;
  }

  private void count(int[] rows, int size, int first) {
    int[] counts = start;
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

  /**
   * Makes entries of the keys. Two banks each list a pair of their accounts that pay each other.
   */
  private void join(int size, int firstVertex) {
    target = IntArrays.grow(target, size, 0);
    code = IntArrays.grow(code, size, 0);
    Arrays.fill(start, 0);
    Hoist.arrays(keys, start, target, code);
    long last = -1;
    for (int i = 0, count = 0; i < size; i++) {
      long key = keys[i];
      int row = (int) (key >>> ROW_SHIFT);
      int neighbour = (int) (key >>> EntryCode.BITS) & Integer.MAX_VALUE;
      if ((key ^ last) >>> EntryCode.BITS != 0) {
        target[count] = neighbour;
        code[count++] = (int) key & CODE_MASK;
        start[row + 1] = count;
      } else if (((key ^ last) & EntryCode.PAID) != 0) {
        code[count - 1] = EntryCode.sum(code[count - 1], (int) key & CODE_MASK);
      } else {
        throw new FormatException(
            "a bank has listed the pair of %d and %d twice"
                .formatted(firstVertex + row, neighbour));
      }
      last = key;
    }
    for (int row = 1; row < start.length; row++) {
      start[row] = Math.max(start[row], start[row - 1]);
    }
  }
}
