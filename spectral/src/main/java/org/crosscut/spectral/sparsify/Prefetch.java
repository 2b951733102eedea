package org.crosscut.spectral.sparsify;

import org.crosscut.graph.Graph;

/**
 * Brings the neighbours' values for a run of rows into the cache.
 *
 * <p>A loop over rows mispredicts the end of nearly every row, so it waits for its cache misses a
 * few at a time. Java has no prefetch instruction, but a flat loop that only loads keeps dozens of
 * misses in flight, and the real loop then finds its values near.
 */
final class Prefetch {
  /** Few enough rows that what they touch stays in the second-level cache. */
  static final int ROWS = 128;

  /** Written only so that the JIT cannot drop the loads. */
  @SuppressWarnings("unused")
  private static int sink;

  private Prefetch() {}

  /** For a block with {@code width} floats a slot. */
  static void neighbours(Graph graph, int from, int to, float[] block, int width) {
    int[] target = graph.target();
    int seen = 0;
    for (int e = graph.start()[from], end = graph.start()[to]; e < end; e++) {
      seen += Float.floatToRawIntBits(block[target[e] * width]);
    }
    keep(seen);
  }

  /** For a search in the owned rows that some of a list of entries lead to. */
  static void farRows(Graph graph, int[] entries, int from, int to) {
    int[] start = graph.start();
    int[] target = graph.target();
    int seen = 0;
    for (int i = from; i < to; i++) {
      int u = Math.min(target[entries[i]], graph.owned() - 1);
      int last = Math.max(0, start[u + 1] - 1);
      int first = Math.min(start[u], last);
      seen += target[first] + target[(first + last) >>> 1] + target[last];
    }
    keep(seen);
  }

  /** Almost never writes, as all threads share the field's cache line. */
  private static void keep(int seen) {
    if ((seen & 0xff) == 1) {
      sink = seen;
    }
  }
}
