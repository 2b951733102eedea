package org.crosscut.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * Stretches of a rank's rows with about equally many entries, so that each is sorted in cache
 * however uneven the rows are. They are made of <em>granules</em> of {@code 1 << shift} rows.
 *
 * @param firstRow by bucket, and then the number of rows
 */
record Buckets(int shift, char[] ofGranule, int[] firstRow) {
  private static final int FEWEST_ENTRIES = 1 << 13;

  /** Entries are dealt to all at once, which needs a few lines of cache for each. */
  private static final int MOST_FULL_BUCKETS = 1 << 10;

  /** A row's lowest 16 bits tell it from all others in its bucket. */
  private static final int MOST_ROWS = 1 << Character.SIZE;

  private static final int GRANULE_BITS = 14;

  /** The shift for so many rows. */
  static int shift(int rows) {
    return Math.clamp(
        Integer.SIZE - Integer.numberOfLeadingZeros(rows) - GRANULE_BITS, 0, Character.SIZE);
  }

  /** {@code counts} are the entries by granule, in any number of parts. */
  static Buckets of(int rows, List<int[]> counts) {
    int shift = shift(rows);
    long[] entries = new long[Math.ceilDiv(rows, 1 << shift)];
    long total = 0;
    for (int[] part : counts) {
      for (int granule = 0; granule < entries.length; granule++) {
        entries[granule] += part[granule];
        total += part[granule];
      }
    }
    long enough = Math.max(FEWEST_ENTRIES, total / MOST_FULL_BUCKETS);
    char[] ofGranule = new char[entries.length];
    IntArrayList firstRow = new IntArrayList();
    long held = enough;
    for (int granule = 0; granule < entries.length; held += entries[granule++]) {
      if (held >= enough || (granule << shift) - firstRow.topInt() == MOST_ROWS) {
        firstRow.add(granule << shift);
        held = 0;
      }
      ofGranule[granule] = (char) (firstRow.size() - 1);
    }
    firstRow.add(rows);
    return new Buckets(shift, ofGranule, firstRow.toIntArray());
  }

  int count() {
    return firstRow.length - 1;
  }

  /** By bucket, the counts that are given by granule. */
  int[] add(int[] byGranule) {
    int[] counts = new int[count()];
    for (int granule = 0; granule < ofGranule.length; granule++) {
      counts[ofGranule[granule]] += byGranule[granule];
    }
    return counts;
  }
}
