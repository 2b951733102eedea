package org.crosscut.graph;

/** Where a graph's entries are kept. */
sealed interface Entries {
  /** Zero, and then where each row ends. */
  int[] start();

  /** Zero if each end is counted from the start of its row's page, and else -1. */
  int pageStartMask();

  long count();

  /** Plain arrays, which may be longer than the entries. */
  @SuppressWarnings("ArrayRecordComponent")
  record InArrays(int[] start, int[] target, float[] weight) implements Entries {
    @Override
    public int pageStartMask() {
      return -1;
    }

    @Override
    public long count() {
      return start[start.length - 1];
    }
  }

  /**
   * Two columns for each page of rows.
   *
   * @param isCoded by page, whether its weights are {@link EntryCode}s, and not the bits of floats
   */
  @SuppressWarnings("ArrayRecordComponent")
  record InColumns(int[] start, long count, Shelf target, Shelf weight, boolean[] isCoded)
      implements Entries {
    @Override
    public int pageStartMask() {
      return 0;
    }
  }
}
