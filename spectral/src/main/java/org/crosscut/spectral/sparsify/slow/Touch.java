package org.crosscut.spectral.sparsify.slow;

import org.crosscut.base.Hoist;

/**
 * Brings scattered numbers into the cache. A loop that does nothing else has many more misses under
 * way at once than the one that uses them.
 */
final class Touch {
  /** Written now and then, so that the JIT cannot drop the reads. */
  static int sink;

  private Touch() {}

  static void rows(int size, int[] rows, int width, int offset, float[] table) {
    Hoist.arrays(rows, table);
    int sum = 0;
    for (int i = 0; i < size; i++) {
      sum += Float.floatToRawIntBits(table[width * rows[i] + offset]);
    }
    use(sum);
  }

  static void rows(int size, int[] rows, int width, int[] table) {
    Hoist.arrays(rows, table);
    int sum = 0;
    for (int i = 0; i < size; i++) {
      sum += table[width * rows[i]];
    }
    use(sum);
  }

  /** The rows' numbers stand so many bits up in some entries. */
  static void rows(int from, int to, int[] entries, int shift, int width, int[] table) {
    Hoist.arrays(entries, table);
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += table[width * (entries[i] >>> shift)];
    }
    use(sum);
  }

  private static void use(int sum) {
    if (sum == 1) {
      sink++;
    }
  }
}
