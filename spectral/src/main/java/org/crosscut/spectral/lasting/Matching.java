package org.crosscut.spectral.lasting;

import java.util.Arrays;
import java.util.BitSet;

/** Gives each new cluster the id of the earlier one that it shares the most accounts with. */
final class Matching {
  private Matching() {}

  /**
   * The id for each label: a permutation of the k clusters' ids, and one of the islands'. Cells
   * claim ids greedily, largest first, which is optimal whenever each cluster has a clear heir.
   *
   * @param limit the number of clusters and islands
   */
  static int[] ids(Overlaps overlaps, int k, int limit) {
    int[] id = new int[limit];
    Arrays.fill(id, -1);
    BitSet taken = new BitSet();
    for (int cell = 0; cell < overlaps.size(); cell++) {
      int now = overlaps.now()[cell];
      int before = overlaps.before()[cell];
      boolean fits = before >= 0 && before < limit && (before < k) == (now < k);
      if (fits && id[now] < 0 && !taken.get(before)) {
        id[now] = before;
        taken.set(before);
      }
    }
    // Clusters come first, and exactly as many ids below k are free as clusters lack one.
    for (int now = 0, free = -1; now < limit; now++) {
      if (id[now] < 0) {
        free = taken.nextClearBit(free + 1);
        id[now] = free;
      }
    }
    return id;
  }
}
