package org.crosscut.spectral.sparsify.rows;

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

  /** Written only so that the JIT cannot drop the loads. */
  @SuppressWarnings("unused")
  private static int sink;

  private Prefetch() {}

  /** The rows of a table that {@code rows[from..to)} name. */
  public static void rows(int[] table, int width, int[] rows, int from, int to) {
    int seen = 0;
    for (int i = from; i < to; i++) {
      seen += table[rows[i] * width];
    }
    keep(seen);
  }

  /** The ends and the middle of each span of a table, for a binary search. None is empty. */
  public static void spans(int[] table, int[] first, int[] length, int count) {
    int seen = 0;
    for (int i = 0; i < count; i++) {
      seen += table[first[i]] + table[first[i] + length[i] / 2] + table[first[i] + length[i] - 1];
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
