package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.crosscut.base.Counts;
import org.crosscut.base.Hoist;
import org.crosscut.graph.EntryCode;
import org.crosscut.graph.Graph;
import org.crosscut.protocol.wire.SplitReader;

/**
 * One thread's walk along some rows, which gives their near entries as keys of {@link MergedRows},
 * for one page of the graph at a time. Edges come by their lower end, so they need only be dealt to
 * their rows, and no row need be sorted.
 */
final class NearEntries {
  private static final int PAGE_BITS = Integer.numberOfTrailingZeros(Graph.PAGE_ROWS);

  private final NearParts parts;
  private final int firstVertex;
  private final SplitReader reader = new SplitReader();
  private final Deque<Dealt> open = new ArrayDeque<>();
  private final Deque<Dealt> spare = new ArrayDeque<>();
  private int nextPart;

  /** The edges of one part, as each of their ends sees them, by the graph's page of that end. */
  private static final class Dealt {
    int firstPage;
    int[] lowerStart = new int[1];
    int[] upperStart = new int[1];
    long[] atLower = new long[0];
    long[] atUpper = new long[0];

    int endPage() {
      return firstPage + upperStart.length - 1;
    }
  }

  /** {@code firstVertex} is the rank's. */
  NearEntries(NearParts parts, int firstVertex) {
    this.parts = parts;
    this.firstVertex = firstVertex;
  }

  /** Begins a walk at an owned vertex. */
  void begin(int from) {
    spare.addAll(open);
    open.clear();
    nextPart = parts.firstInto(firstVertex + from);
  }

  /** The keys of the next page, of the owned vertices in {@code [from, to)}. A row's ascend. */
  List<Counts.Range> next(int from, int to) {
    int page = from >> PAGE_BITS;
    while (!open.isEmpty() && open.getFirst().endPage() <= page) spare.add(open.removeFirst());
    for (int last = parts.pageOf(firstVertex + to - 1); nextPart <= last; nextPart++) {
      if (parts.read(nextPart, firstVertex + from, reader)) open.add(deal(parts.page(nextPart)));
    }
    List<Counts.Range> keys = new ArrayList<>();
    open.forEach(part -> add(part.atUpper, part.upperStart, page - part.firstPage, keys));
    open.forEach(part -> add(part.atLower, part.lowerStart, page - part.firstPage, keys));
    return keys;
  }

  private static void add(long[] keys, int[] start, int page, List<Counts.Range> into) {
    if (page + 1 < start.length) into.add(new Counts.Range(keys, start[page], start[page + 1]));
  }

  private Dealt deal(Tiling.Page page) {
    Dealt dealt = spare.isEmpty() ? new Dealt() : spare.removeLast();
    dealt.firstPage = (page.firstVertex() - firstVertex) >> PAGE_BITS;
    // Rows are counted from the first of that page.
    int skipped = (page.firstVertex() - firstVertex) & (Graph.PAGE_ROWS - 1);
    int shift = skipped + page.firstOfBank() - page.firstVertex();
    dealt.lowerStart = new int[Math.ceilDiv(skipped + page.rows(), Graph.PAGE_ROWS) + 1];
    Arrays.setAll(dealt.lowerStart, i -> edgesBefore((i << PAGE_BITS) - skipped));
    int size = reader.size();
    dealt.upperStart = new int[Math.ceilDiv(reader.reach() + shift, Graph.PAGE_ROWS) + 1];
    count(reader.target(), size, shift, dealt.upperStart);
    Counts.toStartsInPlace(dealt.upperStart);
    dealt.atLower = LongArrays.grow(dealt.atLower, size, 0);
    dealt.atUpper = LongArrays.grow(dealt.atUpper, size, 0);
    scatter(page, size, skipped, dealt);
    return dealt;
  }

  private int edgesBefore(int row) {
    int low = 0;
    for (int high = reader.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (reader.source()[middle] < row) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static void count(int[] target, int size, int shift, int[] counts) {
    Hoist.arrays(target, counts);
    for (int e = 0; e < size; e++) {
      counts[(target[e] + shift) >> PAGE_BITS]++;
    }
  }

  private void scatter(Tiling.Page page, int size, int skipped, Dealt into) {
    int[] source = reader.source();
    int[] target = reader.target();
    int[] step = reader.step();
    int[] next = into.upperStart.clone();
    long[] atLower = into.atLower;
    long[] atUpper = into.atUpper;
    int first = page.firstVertex();
    int firstOfBank = page.firstOfBank();
    int shift = skipped + firstOfBank - first;
    Hoist.arrays(source, target, step, atLower, atUpper);
    for (int e = 0, mask = Graph.PAGE_ROWS - 1; e < size; e++) {
      int code = EntryCode.ofStep(step[e]);
      int upper = target[e] + shift;
      atLower[e] = MergedRows.key((source[e] + skipped) & mask, firstOfBank + target[e], code);
      atUpper[next[upper >> PAGE_BITS]++] = MergedRows.key(upper & mask, first + source[e], code);
    }
  }
}
