package org.crosscut.spectral.components;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Neighbours;

/**
 * Marks most of a rank's giant component, in one pass that looks at few entries. A row that is not
 * marked yet joins if a neighbour is, and then marks its near neighbours.
 *
 * <p>Threads may lose each other's marks, so the set varies from run to run. It is always
 * connected.
 */
@SuppressWarnings("ArrayRecordComponent")
record Flood(long[] marks, int owned) {
  /** They are read one by one until the marks have spread. */
  private static final int STRIPES = 64;

  /** Marks further away would miss the cache, and get in other threads' way. */
  private static final int REACH = 1 << 18;

  private static final int FIRST_ROWS = 256;

  /** Marks some of the owned vertices, and at least one, which are connected among themselves. */
  static long[] of(Graph graph) {
    long[] marks = Marks.none(graph.owned());

    Flood flood = new Flood(marks, graph.owned());
    flood.spring(graph.rows());
    int chunks = Math.ceilDiv(graph.owned(), Graph.ROWS_A_CHUNK);
    Partition stripes = Partition.even(chunks, STRIPES);
    IntConsumer stripe =
        place -> {
          Rows rows = graph.rows();
          for (int i = stripes.first(place); i < stripes.first(place + 1); i++) {
            int from = i * Graph.ROWS_A_CHUNK;
            int to = from + Math.min(graph.owned() - from, Graph.ROWS_A_CHUNK);
            rows.read(from, to);
            for (int first = from; first < to; first += Long.SIZE) {
              long inRange = -1L >>> -Math.min(Long.SIZE, to - first);
              for (long dry = ~marks[first >>> 6] & inRange; dry != 0; dry &= dry - 1) {
                int v = first + Long.numberOfTrailingZeros(dry);
                flood.join(
                    v,
                    rows.target(),
                    rows.weight(),
                    rows.start()[v - from],
                    rows.start()[v - from + 1]);
              }
            }
          }
        };
    int alone = 0;
    while (alone < STRIPES && Marks.count(marks) < graph.owned() / STRIPES / 2) {
      stripe.accept(alone++);
    }
    Parallel.forEach(STRIPES - alone, place -> stripe.accept(STRIPES - 1 - place));
    // Some rows were read before any of their neighbours had a mark.
    Neighbours.forEach(
        graph,
        Marks.others(marks, graph.owned()),
        rows -> {
          for (int i = 0; i < rows.count(); i++) {
            flood.join(
                rows.vertices()[i],
                rows.target(),
                rows.weight(),
                rows.start()[i],
                rows.start()[i + 1]);
          }
        });
    return marks;
  }

  /**
   * Marks the first vertices, breadth first from the one of a sample with most owned neighbours.
   */
  private void spring(Rows row) {
    IntArrayList queue = new IntArrayList();
    queue.add(0);
    for (long at = 0, most = 0; at < owned; at += 1 + owned / STRIPES) {
      row.read((int) at, (int) at + 1);
      long neighbours = Arrays.stream(row.target(), 0, row.size()).filter(u -> u < owned).count();
      queue.set(0, neighbours > most ? (int) at : queue.getInt(0));
      most = Math.max(most, neighbours);
    }
    Marks.set(marks, queue.getInt(0));
    for (int at = 0; at < Math.min(queue.size(), FIRST_ROWS); at++) {
      row.read(queue.getInt(at), queue.getInt(at) + 1);
      for (int e = 0; e < row.size(); e++) {
        int u = row.target()[e];
        if (u < owned && row.weight()[e] > 0 && !Marks.has(marks, u)) {
          Marks.set(marks, u);
          queue.add(u);
        }
      }
    }
  }

  private void join(int v, int[] target, float[] weight, int from, int to) {
    Hoist.arrays(target, weight, marks);
    // The middle of a row is near its vertex, and in the cache.
    for (int i = from, e = (from + to) >>> 1; i < to; i++, e = e + 1 < to ? e + 1 : from) {
      if (target[e] < owned && Marks.has(marks, target[e]) && weight[e] > 0) {
        mark(v, target, weight, from, to);
        return;
      }
    }
  }

  private void mark(int v, int[] target, float[] weight, int from, int to) {
    Marks.set(marks, v);
    for (int e = from; e < to; e++) {
      int counts =
          ((target[e] - owned)
                  & (Math.abs(target[e] - v) - REACH)
                  & -Float.floatToRawIntBits(weight[e]))
              >> 31;
      Marks.set(marks, (target[e] & counts) | (v & ~counts));
    }
  }
}
