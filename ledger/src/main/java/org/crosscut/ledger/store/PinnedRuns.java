package org.crosscut.ledger.store;

/** The runs whose {@link Sums} are the partitions of one moment. */
public interface PinnedRuns {
  /** In bytes. */
  int[] lengths(int partition);

  /** A range of one of those runs, checked. */
  byte[] piece(int partition, int run, int from, int to);
}
