package org.crosscut.spectral.components;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;
import org.crosscut.spectral.pass.Marks;

/**
 * Marks most of a rank's part of the giant component, in one pass that looks at few entries. A row
 * that is not marked yet joins if a neighbour is, and then marks its neighbours in its stripe.
 *
 * <p>Stripes are read in growing waves, and each sees of the others only what earlier waves have
 * marked. So the set does not depend on threads, as nothing may that a rank sends.
 *
 * @param known the marks before this wave
 */
@SuppressWarnings("ArrayRecordComponent")
record Flood(long[] marks, long[] known, int first, int end, int owned) {
  private static final int STRIPE_BITS = 6;
  private static final int STRIPES = 1 << STRIPE_BITS;
  private static final int GROWTH = 4;
  private static final int FIRST_ROWS = 256;

  /** Marks some owned vertices that are connected among themselves, and one if there is any. */
  static long[] of(Graph graph) {
    int owned = graph.owned();
    long[] marks = Marks.none(owned);
    if (owned == 0) {
      return marks;
    }
    Partition stripes = Partition.even(marks.length, STRIPES);
    int source = stripes.owner(spring(graph, marks) / Long.SIZE);
    for (int done = 0, wave = 1; done < STRIPES; done += wave, wave *= GROWTH) {
      long[] known = marks.clone();
      int before = done;
      Parallel.forEach(
          Math.min(wave, STRIPES - done),
          i -> {
            // A wave is spread over all rows.
            int stripe = (source + (Integer.reverse(before + i) >>> -STRIPE_BITS)) % STRIPES;
            int end = (int) Math.min(owned, (long) stripes.first(stripe + 1) * Long.SIZE);
            new Flood(marks, known, stripes.first(stripe) * Long.SIZE, end, owned)
                .run(graph.rows());
          });
    }
    return marks;
  }

  /**
   * Marks the first vertices, breadth first from the one of a sample with most owned neighbours,
   * and returns that.
   */
  private static int spring(Graph graph, long[] marks) {
    Rows row = graph.rows();
    int owned = graph.owned();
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
        if (u < owned && !Marks.has(marks, u)) {
          Marks.set(marks, u);
          queue.add(u);
        }
      }
    }
    return queue.getInt(0);
  }

  private void run(Rows rows) {
    for (int from = first, to; from < end; from = to) {
      to = from + Math.min(end - from, Graph.ROWS_A_CHUNK);
      rows.read(from, to);
      int[] start = rows.start();
      int[] target = rows.target();
      for (int word = from; word < to; word += Long.SIZE) {
        long inRange = -1L >>> -Math.min(Long.SIZE, to - word);
        for (long dry = ~marks[word >>> 6] & inRange; dry != 0; dry &= dry - 1) {
          int v = word + Long.numberOfTrailingZeros(dry);
          join(v, target, start[v - from], start[v - from + 1]);
        }
      }
    }
  }

  private void join(int v, int[] target, int from, int to) {
    Hoist.arrays(target, known, marks);
    // The end of a merged row is near its vertex, and in the cache.
    for (int e = to - 1; e >= from; e--) {
      int u = target[e];
      if (u < owned && Marks.has(outside(u) == 0 ? marks : known, u)) {
        mark(v, target, from, to);
        return;
      }
    }
  }

  private void mark(int v, int[] target, int from, int to) {
    Marks.set(marks, v);
    for (int e = from; e < to; e++) {
      Marks.set(marks, target[e] + ((v - target[e]) & outside(target[e])));
    }
  }

  /** -1 or 0. */
  private int outside(int slot) {
    return ((slot - first) | (end - 1 - slot)) >> 31;
  }
}
