package org.crosscut.spectral.pass;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;
import org.crosscut.graph.Tables;

/**
 * One thread's copy of the rows of a few chosen vertices. The arrays may be longer than is needed,
 * and last until other rows are read.
 *
 * <p>Most of a sweep's time is spent waiting for the labels of distant neighbours. Read in one flat
 * loop, many of those waits overlap; read row by row, hardly any do.
 */
public final class Neighbours {
  /** The most rows at a time. Their entries fit the first-level cache. */
  public static final int BATCH = 256;

  private final Rows rows;
  private final int[] vertex = new int[BATCH];

  private int count;

  /** Adds a batch of rows to some sums. */
  @FunctionalInterface
  public interface Summand {
    void add(Neighbours rows, double[] sums);
  }

  public Neighbours(Graph graph) {
    this.rows = graph.rows();
  }

  /** Visits the rows of the marked owned vertices. One thread has all those of a word. */
  public static void forEach(Graph graph, long[] marks, Consumer<Neighbours> body) {
    var _ = sums(graph, marks, 0, (rows, _) -> body.accept(rows));
  }

  /** The same with so many sums, which are this rank's alone. */
  public static double[] sums(Graph graph, long[] marks, int width, Summand body) {
    Pool<Neighbours> readers = new Pool<>(() -> new Neighbours(graph));
    Parallel.RangeSums range =
        (from, to, sums) ->
            readers.use(rows -> rows.visit(marks, from, to, () -> body.add(rows, sums)));
    return Parallel.sums(graph.owned(), Vertices.grain(graph.owned(), width), width, range);
  }

  /** The same, with the numbers that the batches list, in order. */
  public static int[] collect(Graph graph, long[] marks, BiConsumer<Neighbours, IntList> body) {
    Parallel.RangeMap<int[]> range =
        (from, to) -> {
          IntArrayList list = new IntArrayList();
          Neighbours rows = new Neighbours(graph);
          rows.visit(marks, from, to, () -> body.accept(rows, list));
          return list.toIntArray();
        };
    return Tables.join(Parallel.mapRanges(graph.owned(), Vertices.grain(graph.owned(), 0), range));
  }

  /** Reads the marked rows of a range of whole words, and runs the body after each batch. */
  public void visit(long[] marks, int from, int to, Runnable body) {
    for (int word = from >>> 6, end = Math.ceilDiv(to, Long.SIZE); word < end; ) {
      int size = 0;
      for (; word < end && size + Long.SIZE <= BATCH; word++) {
        size = list(word, marks[word], size);
      }
      if (size > 0) {
        read(vertex, 0, size);
        body.run();
      }
    }
  }

  /** Reads the marked rows of one word. */
  public void read(int word, long marks) {
    read(vertex, 0, list(word, marks, 0));
  }

  private int list(int word, long marks, int from) {
    int size = from;
    for (long bits = marks; bits != 0; bits &= bits - 1) {
      vertex[size++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
    }
    return size;
  }

  /** Reads the rows of at most a batch of ascending vertices. */
  public void read(int[] vertices, int from, int to) {
    count = to - from;
    System.arraycopy(vertices, from, vertex, 0, count);
    rows.clear();
    for (int i = 0, end; i < count; i = end) {
      end = i + 1;
      while (end < count && vertex[end] == vertex[end - 1] + 1) {
        end++;
      }
      rows.add(vertex[i], vertex[end - 1] + 1);
    }
  }

  public int count() {
    return count;
  }

  public int[] vertices() {
    return vertex;
  }

  /** The i-th row is the entries from {@code start[i]} to {@code start[i + 1]}. */
  public int[] start() {
    return rows.start();
  }

  /** The neighbours, as slots. */
  public int[] target() {
    return rows.target();
  }

  public float[] weight() {
    return rows.weight();
  }

  /** The neighbours' labels, in place of the targets. Call it once for a batch. */
  public int[] lookUp(int[] label) {
    return lookUpInPlace(target(), rows.size(), label);
  }

  /** Replaces so many slots by their labels, and returns them. */
  public static int[] lookUpInPlace(int[] slots, int size, int[] label) {
    Hoist.arrays(slots, label);
    for (int at = 0; at < size; at++) {
      slots[at] = label[slots[at]];
    }
    return slots;
  }
}
