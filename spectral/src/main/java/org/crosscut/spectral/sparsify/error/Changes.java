package org.crosscut.spectral.sparsify.error;

import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Tile;

/** Follows a tile of a sample beside the share's, whose entries are in the same order. */
final class Changes {
  private static final long NO_ENTRY = Long.MAX_VALUE;

  private final Tile kept;

  // The sample's next entries, and after them one that matches nothing.
  private final long[] keys = new long[4 * Tile.CHUNK + 1];
  private final int[] weights = new int[keys.length];

  // By entry of the share's chunk: its key, and the bits of its kept weight.
  private final long[] wanted = new long[Tile.CHUNK + 1];
  private final int[] found = new int[Tile.CHUNK];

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
    int size = exact.size();
    order(size, exact.near, exact.far, wanted);
    wanted[size] = NO_ENTRY - 1;
    int half = Math.ceilDiv(size, 2);
    int middle = Arrays.binarySearch(keys, next, end, wanted[half - 1] + 1);
    next = match(half, middle < 0 ? ~middle : middle);
    Columns.toFloats(size, found, change);
    subtractInPlace(size, exact.weight, change);
  }

  /** Each step waits for the last, so the chunk's halves are followed side by side. */
  private int match(int half, int middle) {
    Hoist.arrays(wanted, keys, weights, found);
    int early = next;
    int late = middle;
    for (int i = 0; i < half; i++) {
      int isEarlyKept = (int) ((keys[early] ^ wanted[i]) - 1 >> 63);
      int isLateKept = (int) ((keys[late] ^ wanted[half + i]) - 1 >> 63);
      found[i] = weights[early] & isEarlyKept;
      found[half + i] = weights[late] & isLateKept;
      early -= isEarlyKept;
      late -= isLateKept;
    }
    requireMatched(early == middle);
    return late;
  }

  private static void order(int size, int[] near, int[] far, long[] into) {
    Hoist.arrays(near, far, into);
    for (int i = 0; i < size; i++) {
      into[i] = Tile.order(near[i], far[i]);
    }
  }

  private static void subtractInPlace(int size, float[] exact, float[] kept) {
    Hoist.arrays(exact, kept);
    for (int i = 0; i < size; i++) {
      kept[i] -= exact[i];
    }
  }

  private void refill() {
    System.arraycopy(keys, next, keys, 0, end - next);
    System.arraycopy(weights, next, weights, 0, end - next);
    end -= next;
    next = 0;
    while (end + Tile.CHUNK < keys.length && kept.next()) {
      order(kept.size(), kept.near, kept.far, wanted);
      System.arraycopy(wanted, 0, keys, end, kept.size());
      System.arraycopy(kept.weightBits, 0, weights, end, kept.size());
      end += kept.size();
    }
    keys[end] = NO_ENTRY;
  }

  /** Call it after the share's last chunk. */
  void end() {
    requireMatched(next == end && !kept.next());
  }

  private void requireMatched(boolean all) {
    if (!all) {
      throw new IllegalStateException(
          "a sample has a pair that its share lacks, in tile " + kept.index());
    }
  }
}
