package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.Hoist;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Column;
import org.crosscut.graph.EntryCode;
import org.crosscut.hub.round.Tiling.Page;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.SplitReader;

/** Some edges of one rank's pages, packed, each at the row that listed it. A page may have none. */
final class Listed {
  private final Tiling tiling;
  private final List<Page> pages;

  /** Owned vertices by page. */
  private final Partition rows;

  // By page.
  private final Column[] starts;
  private final Column[] targets;
  private final Column[] codes;

  /** By page, the codes of pairs that had none when they were put. */
  private final Column[] lateCodes;

  /** One thread's copy of the edges of some rows, with its scratch space. */
  static final class Edges {
    final Column.Coder coder = new Column.Coder();
    final SplitReader reader = new SplitReader();
    int size;

    // By edge: the global ids of its ends, and its EntryCode.
    int[] source = new int[0];
    int[] target = new int[0];
    int[] code = new int[0];

    private final int[] start = new int[EdgePage.ROWS + 1];

    // By edge to a ghost.
    private int[] places = new int[0];

    private void makeRoom(int edges) {
      source = IntArrays.grow(source, edges + 1);
      target = IntArrays.grow(target, edges);
      code = IntArrays.grow(code, edges);
    }

    /** Lists the edges whose target is at least the limit. A branch would be a guess. */
    private int listFrom(int limit, int[] all, int edges) {
      places = IntArrays.grow(places, edges, 0);
      int[] listed = places;
      Hoist.arrays(all, listed);
      int count = 0;
      for (int e = 0; e < edges; e++) {
        listed[count] = e;
        count += (limit - 1 - all[e]) >>> 31;
      }

      return count;
    }
  }

  Listed(Tiling tiling, List<Page> pages, Partition rows) {
    this.tiling = tiling;
    this.pages = pages;
    this.rows = rows;
    this.starts = new Column[pages.size()];
    this.targets = new Column[pages.size()];
    this.codes = new Column[pages.size()];
    this.lateCodes = new Column[pages.size()];
  }

  /** Takes a page's edges, and uses up their arrays. */
  void put(int page, EdgePage edges, int[] vertexOfGhost, Edges scratch) {
    putPairs(page, edges, vertexOfGhost, scratch);
    codes[page] = pack(edges.step(), edges.start()[edges.rows()], scratch);
  }

  /** The same without their steps. */
  void putPairs(int page, EdgePage edges, int[] vertexOfGhost, Edges scratch) {
    int bank = pages.get(page).bank();
    int size = edges.start()[edges.rows()];
    int[] target = edges.target();
    int bankRows = tiling.banks().count(bank);
    int count = scratch.listFrom(bankRows, target, size);
    int[] places = scratch.places;
    int first = tiling.banks().first(bank);
    Hoist.arrays(target, places, vertexOfGhost);
    for (int i = 0; i < count; i++) {
      target[places[i]] = vertexOfGhost[target[places[i]] - bankRows] - first;
    }
    for (int e = 0; e < size; e++) {
      target[e] += first;
    }
    starts[page] = scratch.coder.write(edges.start(), 0, edges.rows() + 1);
    targets[page] = scratch.coder.write(target, 0, size);
  }

  /** Takes the steps of those pairs, and uses them up. */
  void putSteps(int page, int[] steps, Edges scratch) {
    SplitReader.requireSteps(targets[page].count(), steps.length);
    lateCodes[page] = pack(steps, steps.length, scratch);
  }

  private static Column pack(int[] step, int size, Edges scratch) {
    Hoist.arrays(step, step);
    for (int e = 0; e < size; e++) {
      step[e] = EntryCode.ofStep(step[e]);
    }
    return scratch.coder.write(step, 0, size);
  }

  long count() {
    return Arrays.stream(targets).mapToLong(column -> column == null ? 0 : column.count()).sum();
  }

  /** Whether some of these owned vertices' pairs were put without their steps. */
  boolean hasLateCodes(int from, int to) {
    return IntStream.rangeClosed(rows.owner(from), rows.owner(to - 1))
        .anyMatch(page -> codes[page] == null);
  }

  /**
   * Appends the edges of the owned vertices in {@code [from, to)}.
   *
   * @param withLateCodes or else they are zero, whether they have come or not
   */
  void read(int from, int to, boolean withLateCodes, Edges into) {
    for (int first = from, end; first < to; first = end) {
      int page = rows.owner(first);
      end = Math.min(to, rows.first(page + 1));
      if (starts[page] != null)
        append(page, first - rows.first(page), end - first, withLateCodes, into);
    }
  }

  private void append(int page, int firstRow, int count, boolean withLateCodes, Edges into) {
    int[] start = into.start;
    into.coder.read(starts[page], firstRow, firstRow + count + 1, start, 0);
    int at = into.size;
    into.size = Math.addExact(at, start[count] - start[0]);
    into.makeRoom(into.size);
    into.coder.read(targets[page], start[0], start[count], into.target, at);
    if (codes[page] == null && !withLateCodes) {
      Arrays.fill(into.code, at, into.size, 0);
    } else {
      Column code = codes[page] == null ? lateCodes[page] : codes[page];
      into.coder.read(code, start[0], start[count], into.code, at);
    }
    // Each row marks its first edge, and the marks run on: a loop for each row would be a guess.
    int[] source = into.source;
    Hoist.arrays(start, source);
    Arrays.fill(source, at, into.size, 0);
    for (int i = 0, vertex = pages.get(page).firstVertex() + firstRow; i < count; i++) {
      source[at + start[i] - start[0]] = vertex + i;
    }
    for (int e = at, vertex = 0, end = into.size; e < end; e++) {
      vertex = Math.max(vertex, source[e]);
      source[e] = vertex;
    }
  }
}
