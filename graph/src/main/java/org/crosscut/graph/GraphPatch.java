package org.crosscut.graph;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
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
    int size;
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
    Pool<Page> scratch = new Pool<>(Page::new);
    int[] changed = IntStream.range(0, changes.length).filter(i -> !changes[i].isEmpty()).toArray();
    LongAdder count = new LongAdder();
    count.add(old.count());
    Parallel.forEach(
        changed.length,
        i ->
            scratch.use(page -> {
              count.add(change(changed[i], halo, page));
              targets.put(changed[i], page.coder.writePlain(page.target, 0, page.size));
              weights.put(changed[i], page.coder.writePlain(page.code, 0, page.size));
            }));
    return graph.with(
        new Entries.InColumns(
            old.start(), count.sum(), targets.seal(), weights.seal(), old.isCoded()));
  }

  /** Makes a page's changes, and returns how many entries it gains. New ones end their rows. */
  private int change(int index, Halo halo, Page page) {
    long[] keys = changes[index].toLongArray();
    Arrays.sort(keys);
    int first = index * Graph.PAGE_ROWS;
    int rows = Math.min(Graph.PAGE_ROWS, graph.owned() - first);
    int[] ends = old.start();
    int room = ends[first + rows] + keys.length;
    page.target = IntArrays.grow(page.target, room, 0);
    page.code = IntArrays.grow(page.code, room, 0);
    // The old entries stand at the end, and move down as new ones come between them.
    old.target().read(index, page.coder, 0, ends[first + rows], page.target, keys.length);
    old.weight().read(index, page.coder, 0, ends[first + rows], page.code, keys.length);
    int gained = 0;
    for (int row = 0, begin = 0, next = 0; row < rows; row++) {
      int end = ends[first + row + 1];
      System.arraycopy(page.target, begin + keys.length, page.target, begin + gained, end - begin);
      System.arraycopy(page.code, begin + keys.length, page.code, begin + gained, end - begin);
      int from = next;
      while (next < keys.length && keys[next] >>> ROW_SHIFT == row) requireOnce(keys, next++);
      page.size = end + gained;
      if (from < next) changeRow(Arrays.copyOfRange(keys, from, next), begin + gained, halo, page);
      gained = page.size - end;
      ends[first + row + 1] = page.size;
      begin = end;
    }
    return gained;
  }

  /** Of the page's last row so far, which begins at this entry. */
  private static void changeRow(long[] keys, int begin, Halo halo, Page page) {
    int[] slot = new int[keys.length];
    Arrays.setAll(slot, i -> halo.slotOf((int) (keys[i] >>> EntryCode.BITS) & Integer.MAX_VALUE));
    Int2IntMap place = new Int2IntOpenHashMap();
    Arrays.stream(slot).forEach(neighbour -> place.put(neighbour, -1));
    for (int e = begin; e < page.size; e++) place.replace(page.target[e], e);
    for (int i = 0; i < keys.length; i++) {
      int code = (int) keys[i] & CODE_MASK;
      int at = place.get(slot[i]);
      if (at < 0) {
        place.put(slot[i], page.size);
        page.target[page.size] = slot[i];
        page.code[page.size++] = code;
      } else {
        page.code[at] = EntryCode.replaced(page.code[at], code);
      }
    }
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
