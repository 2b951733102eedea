package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.graph.Column;
import org.crosscut.graph.EntryCode;
import org.crosscut.graph.Slabs;
import org.crosscut.hub.round.Tiling.Page;
import org.crosscut.protocol.wire.EdgeLayers;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.SplitReader;
import org.jspecify.annotations.Nullable;

/**
 * The far edges of one part of a page, each at the row that listed it.
 *
 * @param rows by edge, its row's place on the page, ascending
 * @param targets global ids
 * @param codes their {@link EntryCode}s, unless those are yet to come
 */
record Listed(Page page, Column rows, Column targets, @Nullable Column codes) {
  /** One thread's copy of some edges, with its means to read them. */
  static final class Edges {
    final Column.Coder coder = new Column.Coder();
    final SplitReader reader = new SplitReader();
    int size;
    int[] row = new int[0];
    int[] target = new int[0];
    int[] code = new int[0];
    private int[] spare = new int[0];

    void makeRoom(int edges) {
      size = edges;
      row = IntArrays.grow(row, edges + 1, 0);
      target = IntArrays.grow(target, edges, 0);
      code = IntArrays.grow(code, edges, 0);
    }

    /** The same, but it keeps those that it has. */
    void grow(int edges) {
      row = IntArrays.grow(row, edges, size);
      target = IntArrays.grow(target, edges, size);
      code = IntArrays.grow(code, edges, size);
      size = edges;
    }

    void read(Column rows, Column targets, @Nullable Column codes) {
      makeRoom(targets.count());
      coder.read(rows, 0, size, row, 0);
      coder.read(targets, 0, size, target, 0);
      if (codes != null) coder.read(codes, 0, size, code, 0);
    }

    /** Takes those of a near part. Their targets are rows of the bank. */
    void readNear(byte[] part, EdgeLayers of) {
      reader.readNear(part, of);
      makeRoom(reader.size());
      System.arraycopy(reader.source(), 0, row, 0, size);
      System.arraycopy(reader.target(), 0, target, 0, size);
      System.arraycopy(reader.step(), 0, code, 0, size);
      toCodesInPlace(code, size);
    }

    /** Scratch space by edge. */
    int[] spare() {
      spare = IntArrays.grow(spare, size, 0);
      return spare;
    }
  }

  /** Takes a page's pairs without their steps, and uses their targets up. */
  static Listed of(
      Page page, EdgePage edges, int bankRows, int[] vertexOfGhost, Slabs slabs, Edges scratch) {
    int size = edges.start()[edges.rows()];
    scratch.makeRoom(size);
    int[] target = edges.target();
    int[] places = scratch.row;
    int first = page.firstOfBank();
    Hoist.arrays(target, places, vertexOfGhost);
    for (int i = 0, count = listFrom(bankRows, target, size, places); i < count; i++) {
      target[places[i]] = vertexOfGhost[target[places[i]] - bankRows] - first;
    }
    for (int e = 0; e < size; e++) {
      target[e] += first;
    }
    toRows(edges.start(), scratch.row);
    return new Listed(
        page,
        slabs.keep(scratch.coder.writePlain(scratch.row, 0, size)),
        slabs.keep(Column.ofInts(target, 0, size)),
        null);
  }

  /** Lists the edges whose target is at least the limit. A branch would be a guess. */
  private static int listFrom(int limit, int[] target, int size, int[] places) {
    Hoist.arrays(target, places);
    int count = 0;
    for (int e = 0; e < size; e++) {
      places[count] = e;
      count += (limit - 1 - target[e]) >>> 31;
    }
    return count;
  }

  /** Each row marks its first edge, and the marks run on: a loop for each row would be a guess. */
  private static void toRows(int[] start, int[] row) {
    Hoist.arrays(start, row);
    int size = start[start.length - 1];
    Arrays.fill(row, 0, size, 0);
    for (int i = 0; i < start.length; i++) {
      row[start[i]] = i;
    }
    for (int e = 0, last = 0; e < size; e++) {
      last = Math.max(last, row[e]);
      row[e] = last;
    }
  }

  /** With the first of these steps, which it uses up. */
  Listed weighed(int[] steps, Slabs slabs, Edges scratch) {
    toCodesInPlace(steps, size());
    return new Listed(page, rows, targets, slabs.keep(scratch.coder.writePlain(steps, 0, size())));
  }

  private static void toCodesInPlace(int[] steps, int size) {
    Hoist.arrays(steps, steps);
    for (int e = 0; e < size; e++) {
      steps[e] = EntryCode.ofStep(steps[e]);
    }
  }

  int size() {
    return targets.count();
  }

  void read(Edges into) {
    into.read(rows, targets, codes);
  }
}
