package org.crosscut.spectral.sparsify.error;

import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Tile;

/** Follows a tile of a sample beside the share's, whose entries are in the same order. */
final class Changes {
  private final Tile kept;

  // The sample's next entries, and after them one that matches nothing.
  private final long[] keys = new long[4 * Tile.CHUNK + 1];
  private final int[] weights = new int[keys.length];

  private int next;
  private int end;

  Changes(Tile kept) {
    this.kept = kept;
  }

  /** H's weight less G's, for the share's next chunk. */
  void of(Tile exact, float[] change) {
    if (end - next < Tile.CHUNK) {
      refill();
    }
    next = match(exact.size(), exact.near, exact.far, exact.weight, change);
  }

  private int match(int size, int[] near, int[] far, float[] weight, float[] change) {
    Hoist.arrays(near, far, weight, change);
    Hoist.arrays(keys, weights);
    int at = next;
    for (int i = 0; i < size; i++) {
      int isKept = (int) ((keys[at] ^ key(near[i], far[i])) - 1 >> 63);
      change[i] = Float.intBitsToFloat(weights[at] & isKept) - weight[i];
      at -= isKept;
    }
    return at;
  }

  private static long key(int near, int far) {
    return (long) far << Integer.SIZE | near;
  }

  private void refill() {
    System.arraycopy(keys, next, keys, 0, end - next);
    System.arraycopy(weights, next, weights, 0, end - next);
    end -= next;
    next = 0;
    while (end + Tile.CHUNK < keys.length && kept.next()) {
      append(kept.size(), kept.near, kept.far, kept.weight, end);
      end += kept.size();
    }
    keys[end] = Long.MAX_VALUE;
  }

  private void append(int size, int[] near, int[] far, float[] weight, int first) {
    Hoist.arrays(near, far, weight, keys, weights);
    for (int i = 0; i < size; i++) {
      keys[first + i] = key(near[i], far[i]);
      weights[first + i] = Float.floatToRawIntBits(weight[i]);
    }
  }

  /** Call it after the share's last chunk. */
  void end() {
    if (next < end || kept.next()) {
      throw new IllegalStateException(
          "a sample has a pair that its share lacks, in tile " + kept.index());
    }
  }
}
