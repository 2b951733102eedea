package org.crosscut.spectral.pass;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Sums of positive weights by label, for one thread. It lists the labels in the order in which they
 * first appeared, and clears in time proportional to their number. Adding takes no branch.
 */
public final class Tally implements AutoCloseable {
  private final Pool pool;
  private final double[] sums;
  private final int[] labels;
  private int size;

  /** Lends out empty tallies, so that a parallel loop makes one a thread and not one a chunk. */
  public static final class Pool {
    private final Queue<Tally> idle = new ConcurrentLinkedQueue<>();
    private final int labels;

    /** For labels from 0 to {@code labels - 1}. */
    public Pool(int labels) {
      this.labels = labels;
    }

    public Tally take() {
      Tally tally = idle.poll();
      return tally == null ? new Tally(this) : tally;
    }
  }

  private Tally(Pool pool) {
    this.pool = pool;
    this.sums = new double[pool.labels];
    this.labels = new int[pool.labels + 1];
  }

  public void add(int label, double weight) {
    double before = sums[label];
    // A listed label must have a sum above zero, or it would be listed twice.
    sums[label] = before + (weight + Double.MIN_NORMAL);
    labels[size] = label;
    size += (int) ((Double.doubleToRawLongBits(before) - 1) >>> 63);
  }

  /** The number of labels listed. */
  public int size() {
    return size;
  }

  public int label(int place) {
    return labels[place];
  }

  public double sum(int label) {
    return sums[label];
  }

  public void clear() {
    for (int place = 0; place < size; place++) {
      sums[labels[place]] = 0;
    }
    size = 0;
  }

  /** Gives this tally back to its pool. */
  @Override
  public void close() {
    clear();
    pool.idle.add(this);
  }
}
