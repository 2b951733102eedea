package org.crosscut.spectral.sparsify;

import org.crosscut.graph.Graph;

/**
 * Brings rows that are about to be searched into the cache.
 *
 * <p>A search waits for its cache misses one at a time. Java has no prefetch instruction, but a
 * flat loop that only loads keeps dozens of misses in flight, and the real loop then finds its
 * values near.
 */
final class Prefetch {
  /** Few enough rows that what they touch stays in the second-level cache. */
  static final int ROWS = 128;

  /** Written only so that the JIT cannot drop the loads. */
  @SuppressWarnings("unused")
  private static int sink;

  private Prefetch() {}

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
