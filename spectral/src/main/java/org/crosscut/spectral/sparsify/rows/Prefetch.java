package org.crosscut.spectral.sparsify.rows;

import org.crosscut.base.Hoist;
import org.crosscut.graph.Graph;

/**
 * Brings values that are about to be read into the cache.
 *
 * <p>A loop that does much with each value has few cache misses in flight. Java has no prefetch
 * instruction, but a flat loop that only loads has dozens, and the real loop then finds its values
 * near.
 */
public final class Prefetch {
  /** Few enough rows that what they touch stays in the cache. */
  public static final int ROWS = 128;

  private static final int ENTRIES = 1 << 10;

  /** Written only so that the JIT cannot drop the loads. */
  @SuppressWarnings("unused")
  private static int sink;

  private Prefetch() {}

  /** The rows of a table that {@code rows[from..to)} name. */
  public static void rows(int[] table, int width, int[] rows, int from, int to) {
    int seen = 0;
    Hoist.arrays(table, rows);
    for (int i = from; i < to; i++) {
      seen += table[rows[i] * width];
    }
    keep(seen);
  }

  /** The same, for a table of briefs. */
  public static void rows(char[] table, int[] rows, int from, int to) {
    int seen = 0;
    Hoist.arrays(table, rows);
    for (int i = from; i < to; i++) {
      seen += table[rows[i]];
    }
    keep(seen);
  }

  /**
   * What some of a graph's rows name in a table by slot: those from {@code from} on, as many as fit
   * the cache, and at least one. Returns the row after them, which is at most {@code to}.
   */
  public static int neighbours(Graph graph, int from, int to, int[] table) {
    int end = batchEnd(graph.start(), from, to);
    rows(table, 1, graph.target(), graph.start()[from], graph.start()[end]);
    return end;
  }

  /** The same, for rows of {@code width} numbers. */
  public static int neighbours(Graph graph, int from, int to, float[] table, int width) {
    int end = batchEnd(graph.start(), from, to);
    int[] target = graph.target();
    int seen = 0;
    Hoist.arrays(table, target);
    for (int e = graph.start()[from], last = graph.start()[end]; e < last; e++) {
      seen += Float.floatToRawIntBits(table[target[e] * width]);
    }
    keep(seen);
    return end;
  }

  private static int batchEnd(int[] start, int from, int to) {
    int end = from + 1;
    while (end < to && start[end] - start[from] < ENTRIES) {
      end++;
    }
    return end;
  }

  /** Almost never writes, as all threads share the field's cache line. */
  private static void keep(int seen) {
    if ((seen & 0xff) == 1) {
      sink = seen;
    }
  }
}
