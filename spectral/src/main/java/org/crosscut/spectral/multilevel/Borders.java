package org.crosscut.spectral.multilevel;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Neighbours;

/**
 * The entries of a range of rows that leave their nodes, in each weighting. A node's members may
 * lie anywhere, and a row is found here far faster than in a packed graph.
 *
 * <pre>
 * Row = leaving:i32 volume:f64{weightings} (label:i32 weight:f32{weightings}){leaving}
 * </pre>
 */
final class Borders {
  private final int first;
  private final int weightings;

  /** By page of the range, its rows. */
  private final int[][] pages;

  /** By vertex of the range, where its row starts in its page. */
  private final int[] place;

  /** One thread's scratch space. The graphs differ only in their weights. */
  static final class Reader {
    private final List<Neighbours> rows;
    private int[] leaving = new int[0];
    private int[] page = new int[0];
    private int size;

    Reader(List<Graph> weightings) {
      this.rows = weightings.stream().map(Neighbours::new).toList();
    }
  }

  /**
   * Reads the marked rows of a range of whole pages. Entries to a negative label count for nothing.
   *
   * @param label by slot
   */
  Borders(Pool<Reader> readers, int weightings, int[] label, long[] marks, int from, int to) {
    this.first = from;
    this.weightings = weightings;
    this.place = new int[to - from];
    this.pages = new int[Math.ceilDiv(to - from, Graph.PAGE_ROWS)][];
    Parallel.forRange(
        to - from,
        Graph.PAGE_ROWS,
        (begin, end) ->
            readers.use(reader -> {
              reader.size = 0;
              reader
                  .rows
                  .getFirst()
                  .visit(marks, from + begin, from + end, () -> append(reader, label));
              pages[begin / Graph.PAGE_ROWS] = Arrays.copyOf(reader.page, reader.size);
            }));
  }

  private void append(Reader reader, int[] label) {
    Neighbours rows = reader.rows.getFirst();
    int[] start = rows.start();
    int entries = start[rows.count()];
    int head = 1 + 2 * weightings;
    reader.leaving = IntArrays.grow(reader.leaving, entries + 1, 0);
    reader.page =
        IntArrays.grow(reader.page, reader.size + head * rows.count() + (1 + weightings) * entries);
    int[] far = rows.lookUp(label);
    int[] leaving = reader.leaving;
    Hoist.arrays(far, leaving);
    for (int i = 0, out = 0; i < rows.count(); i++) {
      int v = rows.vertices()[i];
      int own = label[v];
      int before = out;
      for (int e = start[i], end = start[i + 1]; e < end; e++) {
        int differs = far[e] ^ own;
        leaving[out] = e;
        out += (-differs & ~differs) >>> 31;
      }
      place[v - first] = reader.size;
      reader.page[reader.size] = out - before;
      reader.size += head + (1 + weightings) * (out - before);
    }
    for (int weighting = 0; weighting < weightings; weighting++) {
      if (weighting > 0) {
        reader.rows.get(weighting).read(rows.vertices(), 0, rows.count());
      }
      weigh(reader.rows.get(weighting), weighting, far, leaving, reader.page);
    }
  }

  private void weigh(Neighbours rows, int weighting, int[] far, int[] leaving, int[] page) {
    int[] start = rows.start();
    float[] weight = rows.weight();
    Hoist.arrays(weight, far, leaving, page);
    for (int i = 0, out = 0; i < rows.count(); i++) {
      double volume = 0;
      for (int e = start[i], end = start[i + 1]; e < end; e++) {
        volume += Float.intBitsToFloat(Float.floatToRawIntBits(weight[e]) & ~(far[e] >> 31));
      }
      int row = place[rows.vertices()[i] - first];
      page[row + 1 + 2 * weighting] = (int) (Double.doubleToRawLongBits(volume) >> Integer.SIZE);
      page[row + 2 + 2 * weighting] = (int) Double.doubleToRawLongBits(volume);
      for (int at = row + 1 + 2 * weightings, end = out + page[row];
          out < end;
          out++, at += 1 + weightings) {
        page[at] = far[leaving[out]];
        page[at + 1 + weighting] = Float.floatToRawIntBits(weight[leaving[out]]);
      }
    }
  }

  /** Adds the rows of a range of a list to their node's sums, which are by weighting. */
  void addTo(NodeRow[] sums, int[] vertices, int from, int to) {
    int[] leaving = new int[Math.min(to - from, Long.SIZE)];
    for (int at = from; at < to; at += leaving.length) {
      int count = Math.min(leaving.length, to - at);
      // A loop of its own lets the first reads of the rows, which miss the cache, overlap.
      for (int i = 0; i < count; i++) {
        int v = vertices[at + i] - first;
        leaving[i] = pages[v / Graph.PAGE_ROWS][place[v]];
      }
      for (int i = 0; i < count; i++) {
        int v = vertices[at + i] - first;
        add(sums, pages[v / Graph.PAGE_ROWS], place[v], leaving[i]);
      }
    }
  }

  private void add(NodeRow[] sums, int[] page, int row, int leaving) {
    int from = row + 1 + 2 * weightings;
    int to = from + (1 + weightings) * leaving;
    for (int weighting = 0; weighting < weightings; weighting++) {
      long bits =
          (long) page[row + 1 + 2 * weighting] << Integer.SIZE
              | Integer.toUnsignedLong(page[row + 2 + 2 * weighting]);
      NodeRow sum = sums[weighting];
      sum.addTotal(NodeRow.VOLUME, Double.longBitsToDouble(bits));
      for (int at = from; at < to; at += 1 + weightings) {
        sum.addLink(page[at], Float.intBitsToFloat(page[at + 1 + weighting]));
      }
    }
  }
}
