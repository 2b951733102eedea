package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.crosscut.base.Counts;
import org.crosscut.base.Hoist;
import org.crosscut.graph.Column;
import org.crosscut.graph.EntryCode;
import org.crosscut.graph.Graph;
import org.crosscut.graph.GraphWriter;
import org.crosscut.hub.round.Tiling.Page;

/**
 * One thread's walk along a strip of the merged graph's rows. It deals each entry to its page's
 * {@link Piles pile}, and from there to its row, and sorts nothing. A row has its far entries, and
 * then its near ones.
 */
final class MergedRows {
  private static final int CODE_MASK = (1 << EntryCode.BITS) - 1;

  private final Uploaded uploaded;
  private final Reversed reversed;
  private final NearParts parts;
  private final GraphWriter graph;

  /** The rank's first vertex. */
  private final int first;

  private final Listed.Edges edges = new Listed.Edges();
  private final Piles far = new Piles();
  private final Piles near = new Piles();
  private final Twins twins = new Twins();

  // Of one page, which stays in a core's cache until it is written.
  private final int[] start = new int[Graph.PAGE_ROWS + 1];
  private final int[] next = new int[start.length];
  private long[] byRow = new long[0];
  private int[] slot = new int[0];
  private int[] code = new int[0];

  MergedRows(Uploaded uploaded, Reversed reversed, NearParts parts, GraphWriter graph, int first) {
    this.uploaded = uploaded;
    this.reversed = reversed;
    this.parts = parts;
    this.graph = graph;
    this.first = first;
  }

  /** Writes some whole pages. */
  void write(Waves.Range rows) {
    far.begin(rows.from(), rows.to());
    near.begin(rows.from(), rows.to());
    reversed.deal(rows, far, edges);
    int part = parts.firstInto(first + rows.from());
    for (int from = rows.from(), to, page = 0; from < rows.to(); from = to, page++) {
      to = from + Math.min(rows.to() - from, Graph.PAGE_ROWS);
      for (int last = parts.pageOf(first + to - 1); part <= last; part++) {
        Page listing = parts.page(part);
        if (listing.firstVertex() + listing.rows() > first + from) {
          uploaded.awaitFar(listing).forEach(this::dealListed);
        }
        if (parts.read(part, first + from, edges)) dealNear(listing, parts.reach(part));
      }
      makeRows(page);
      twins.join(far.keys(page), far.size(page), first + from, start, slot, code);
      far.free(page);
      near.free(page);
      if (slot.length <= Piles.MOST_KEPT) {
        graph.write(from, to, start, slot, code, edges.coder);
      } else {
        graph.write(from, to, start, slot, code, new Column.Coder());
        slot = new int[0];
        code = new int[0];
      }
    }
  }

  private void dealListed(Listed listed) {
    listed.read(edges);
    graph.toSlotsInPlace(edges.target, edges.size);
    int shift = listed.page().firstVertex() - first;
    far.addInOrder(edges.row, shift, edges.target, 0, edges.code, edges.size);
  }

  private void dealNear(Page page, int reach) {
    int size = edges.size;
    int lower = page.firstVertex() - first;
    int upper = page.firstOfBank() - first;
    if (lower >= 0 && reach - first <= graph.owned()) {
      near.add(edges.target, upper, edges.row, lower, edges.code, size);
      near.addInOrder(edges.row, lower, edges.target, upper, edges.code, size);
    } else {
      int[] sources = slots(edges.row, page.firstVertex(), size);
      near.add(edges.target, upper, sources, 0, edges.code, size);
      int[] targets = slots(edges.target, page.firstOfBank(), size);
      near.addInOrder(edges.row, lower, targets, 0, edges.code, size);
    }
  }

  /** Where a block crosses ranks. */
  private int[] slots(int[] rows, int firstId, int size) {
    int[] slots = Arrays.stream(rows, 0, size).map(row -> firstId + row).toArray();
    graph.toSlotsInPlace(slots, size);
    return slots;
  }

  private void makeRows(int page) {
    Arrays.fill(start, 0);
    count(far.keys(page), far.size(page), start);
    count(near.keys(page), near.size(page), start);
    int size = Counts.toStartsInPlace(start);
    System.arraycopy(start, 0, next, 0, start.length);
    slot = IntArrays.grow(slot, size, 0);
    code = IntArrays.grow(code, size, 0);
    byRow = LongArrays.grow(byRow, size, 0);
    place(far.keys(page), far.size(page), next, byRow);
    place(near.keys(page), near.size(page), next, byRow);
    split(byRow, size, slot, code);
    if (size > Piles.MOST_KEPT) byRow = new long[0];
  }

  private static void count(long[] keys, int size, int[] counts) {
    Hoist.arrays(keys, counts);
    for (int i = 0; i < size; i++) {
      counts[(int) (keys[i] >>> Piles.ROW_SHIFT)]++;
    }
  }

  private static void place(long[] keys, int size, int[] next, long[] into) {
    Hoist.arrays(keys, next, into);
    for (int i = 0; i < size; i++) {
      into[next[(int) (keys[i] >>> Piles.ROW_SHIFT)]++] = keys[i];
    }
  }

  private static void split(long[] keys, int size, int[] slot, int[] code) {
    Hoist.arrays(keys, slot, code);
    for (int i = 0; i < size; i++) {
      slot[i] = (int) (keys[i] >>> EntryCode.BITS) & Integer.MAX_VALUE;
    }
    for (int i = 0; i < size; i++) {
      code[i] = (int) keys[i] & CODE_MASK;
    }
  }
}
