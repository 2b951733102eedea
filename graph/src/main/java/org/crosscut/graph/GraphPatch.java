package org.crosscut.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.base.codec.FormatException;

/**
 * New entries and new weights for a graph that a {@link GraphWriter} has made. Only the pages that
 * they touch are made again.
 *
 * <pre>
 * Change = rowInPage:12 neighbour:31 entryCode:12
 * </pre>
 */
public final class GraphPatch {
  private static final int ROW_SHIFT = EntryCode.BITS + Integer.SIZE - 1;
  private static final int CODE_MASK = (1 << EntryCode.BITS) - 1;

  private final Graph graph;
  private final Entries.InColumns old;

  /** By page. */
  private final LongArrayList[] changes;

  private final IntArrayList neighbours = new IntArrayList();
  private final long[] touched;

  /** One thread's copy of a page, which grows in place. */
  private static final class Page {
    final Column.Coder coder = new Column.Coder();
    int[] target = new int[0];
    int[] code = new int[0];
  }

  public GraphPatch(Graph graph) {
    this.graph = graph;
    this.old = graph.columns();
    this.changes = new LongArrayList[old.isCoded().length];
    this.touched = new long[Math.ceilDiv(graph.owned(), Long.SIZE)];
    Arrays.setAll(changes, _ -> new LongArrayList());
  }

  /**
   * Gives an owned vertex's entry this step, in place of the one from the same bank, if any. The
   * caller keeps the graph symmetric.
   *
   * @param vertex a global id, as is the neighbour
   * @param code an {@link EntryCode} of one step
   */
  public void set(int vertex, int neighbour, int code) {
    int row = vertex - graph.first();
    changes[row / Graph.PAGE_ROWS].add(
        (long) (row % Graph.PAGE_ROWS) << ROW_SHIFT | (long) neighbour << EntryCode.BITS | code);
    neighbours.add(neighbour);
    touched[row / Long.SIZE] |= 1L << row;
  }

  /** A bit for each owned vertex whose row it changes. */
  public long[] touched() {
    return touched;
  }

  /**
   * The patched graph, which takes the other's place: that cannot be read afterwards. All slots
   * stay, and a few may follow. Collective.
   */
  public Graph apply() {
    Halo halo = graph.halo();
    halo.add(neighbours.toIntArray());
    long entries = (long) neighbours.size() * Graph.PAGE_ROWS;
    Shelf targets = new Shelf(old.target(), entries);
    Shelf weights = new Shelf(old.weight(), entries);
    GraphWriter writer = new GraphWriter(graph.team(), graph.partition(), halo, targets, weights);
    Pool<Page> scratch = new Pool<>(Page::new);
    Parallel.forEach(
        changes.length,
        index ->
            scratch.use(page -> {
              int from = index * Graph.PAGE_ROWS;
              int to = from + Math.min(Graph.PAGE_ROWS, graph.owned() - from);
              int[] start = Arrays.copyOfRange(old.start(), from, to + 1);
              if (!changes[index].isEmpty()) {
                int size = change(index, halo, start, page);
                targets.put(index, page.coder.write(page.target, 0, size));
                weights.put(index, page.coder.write(page.code, 0, size));
              }
              writer.count(from, to, start, 0);
            }));
    return writer.finish();
  }

  /** Makes a page's changes, from its end backwards, and returns its new size. */
  private int change(int index, Halo halo, int[] start, Page page) {
    long[] keys = changes[index].toLongArray();
    Arrays.sort(keys);
    int[] slot = new int[keys.length];
    Arrays.setAll(slot, i -> halo.slotOf((int) (keys[i] >>> EntryCode.BITS) & Integer.MAX_VALUE));
    int base = start[0];
    int unmoved = start[start.length - 1] - base;
    int end = unmoved + keys.length;
    page.target = IntArrays.grow(page.target, end, 0);
    old.target().read(index, page.coder, 0, unmoved, page.target, 0);
    page.code = IntArrays.grow(page.code, end, 0);
    old.weight().read(index, page.coder, 0, unmoved, page.code, 0);
    int[] target = page.target;
    int[] code = page.code;
    int[] added = new int[start.length];
    int free = end;
    for (int i = keys.length - 1; i >= 0; i--) {
      int row = (int) (keys[i] >>> ROW_SHIFT);
      int itsCode = (int) keys[i] & CODE_MASK;
      requireOnce(keys, i);
      if (i + 1 < keys.length && (keys[i] ^ keys[i + 1]) >>> EntryCode.BITS == 0) {
        code[free] = EntryCode.replaced(code[free], itsCode);
        continue;
      }
      int first = start[row] - base;
      int after = Math.min(unmoved, start[row + 1] - base);
      while (after > first && halo.precedes(slot[i], target[after - 1])) after--;
      free -= unmoved - after;
      System.arraycopy(target, after, target, free, unmoved - after);
      System.arraycopy(code, after, code, free, unmoved - after);
      boolean isNew = after == first || target[after - 1] != slot[i];
      unmoved = isNew ? after : after - 1;
      code[--free] = isNew ? itsCode : EntryCode.replaced(code[unmoved], itsCode);
      target[free] = slot[i];
      added[row + 1] += isNew ? 1 : 0;
    }
    System.arraycopy(target, free, target, unmoved, end - free);
    System.arraycopy(code, free, code, unmoved, end - free);
    for (int row = 1, before = 0; row < start.length; row++) {
      before += added[row];
      start[row] += before;
    }
    return unmoved + end - free;
  }

  /** An entry has at most one change from each of its two banks. */
  private static void requireOnce(long[] keys, int i) {
    for (int j = i + 1; j < keys.length && (keys[i] ^ keys[j]) >>> EntryCode.BITS == 0; j++) {
      if (((keys[i] ^ keys[j]) & EntryCode.PAID) == 0) {
        throw new FormatException("a bank has patched one pair twice");
      }
    }
  }
}
