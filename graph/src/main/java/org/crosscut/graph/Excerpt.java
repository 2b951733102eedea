package org.crosscut.graph;

import it.unimi.dsi.fastutil.floats.FloatArrays;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;

/** Packs the entries of {@link Graph#excerpt}. An instance is one thread's scratch space. */
final class Excerpt {
  private final Rows rows;
  private final int[] vertex = new int[Graph.PAGE_ROWS];
  private float[] scratch = new float[0];
  private int count;

  private Excerpt(Graph graph) {
    this.rows = graph.rows();
  }

  static Entries of(Graph graph, long[] marks, Graph.Weigher weigher) {
    int pages = Math.ceilDiv(graph.owned(), Graph.PAGE_ROWS);
    int[] start = new int[graph.owned() + 1];
    boolean[] isCoded = new boolean[pages];
    Shelf targets = new Shelf(pages, graph.entryCount());
    Shelf weights = new Shelf(pages, graph.entryCount());
    Pool<Excerpt> pool = new Pool<>(() -> new Excerpt(graph));
    Parallel.forRange(
        graph.owned(),
        Graph.PAGE_ROWS,
        (from, to) ->
            pool.use(page -> {
              page.read(marks, from, to, weigher);
              int size = page.dropZeros(start);
              for (int v = from + 1; v < to; v++) start[v + 1] += start[v];
              Rows rows = page.rows;
              int index = from / Graph.PAGE_ROWS;
              targets.put(index, rows.coder().writePlain(rows.target(), 0, size));
              isCoded[index] = EntryCode.encode(rows.weight(), size, rows.codes());
              weights.put(index, rows.coder().writePlain(rows.codes(), 0, size));
            }));
    long entries = 0;
    for (int page = 1; page <= pages; page++) {
      entries += start[(int) Math.min((long) page * Graph.PAGE_ROWS, graph.owned())];
    }
    return new Entries.InColumns(start, entries, targets.seal(), weights.seal(), isCoded);
  }

  private void read(long[] marks, int from, int to, Graph.Weigher weigher) {
    rows.clear();
    count = 0;
    for (int first = from; first < to; first += Long.SIZE) {
      for (long bits = marks[first >>> 6]; bits != 0; bits &= bits + Long.lowestOneBit(bits)) {
        int begin = first + Long.numberOfTrailingZeros(bits);
        int end = first + Long.numberOfTrailingZeros(bits + Long.lowestOneBit(bits));
        rows.add(begin, end);
        for (int v = begin; v < end; v++) {
          vertex[count++] = v;
        }
      }
    }
    scratch = FloatArrays.grow(scratch, rows.size(), 0);
    weigher.weigh(rows, vertex, count, scratch);
  }

  /** Notes each row's new length after its place, and returns their sum. */
  private int dropZeros(int[] lengths) {
    int[] start = rows.start();
    int[] target = rows.target();
    float[] weight = rows.weight();
    Hoist.arrays(start, target, weight);
    int size = 0;
    for (int i = 0; i < count; i++) {
      int before = size;
      for (int e = start[i], end = start[i + 1]; e < end; e++) {
        target[size] = target[e];
        weight[size] = weight[e];
        size += -Float.floatToRawIntBits(weight[e]) >>> 31;
      }
      lengths[vertex[i] + 1] = size - before;
    }
    return size;
  }
}
