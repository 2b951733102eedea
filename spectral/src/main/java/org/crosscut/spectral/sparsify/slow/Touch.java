package org.crosscut.spectral.sparsify.slow;

import org.crosscut.base.Hoist;

/**
 * Brings scattered numbers into the cache. A loop that does nothing else has many more misses under
 * way at once than the one that uses them.
 */
public final class Touch {
  /** Written now and then, so that the JIT cannot drop the reads. */
  static int sink;

  private Touch() {}

  public static void floats(int size, int[] places, float[] table) {
    Hoist.arrays(places, table);
    int sum = 0;
    for (int i = 0; i < size; i++) {
      sum += Float.floatToRawIntBits(table[places[i]]);
    }
    use(sum);
  }

  static void use(int sum) {
    if (sum == 1) {
      sink++;
    }
  }
}
