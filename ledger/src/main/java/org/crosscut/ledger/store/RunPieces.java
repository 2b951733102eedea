package org.crosscut.ledger.store;

import java.util.Arrays;

/**
 * A {@link Run} that is fetched a piece at a time.
 *
 * @param head its first bytes, which reach at least to the first sum
 * @param pieceBytes how much to ask for while it is read in order
 */
@SuppressWarnings("ArrayRecordComponent")
public record RunPieces(int length, byte[] head, int pieceBytes, Fetch fetch, Marks marks) {
  /** Ample, since an amount has under a hundred digits. */
  public static final int LONGEST_SUM_BYTES = 256;

  /** Several times the longest sum. */
  public static final int LEAST_BYTES = 1 << 10;

  /**
   * Gives a range of the run's bytes, or throws {@link Gone}. It may stop short, after more than
   * {@link #LONGEST_SUM_BYTES}.
   */
  public interface Fetch {
    byte[] bytes(int from, int to);
  }

  /** The same sums are still to be had, but divided into other runs. */
  public static final class Gone extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Where a sum begins, with the key and the bin of the one before. */
  record Mark(int position, long key, int bin) {}

  /** Evenly spaced places that some reader has passed, to which later ones can jump. */
  public static final class Marks {
    private final int spacing;
    private final int[] positions;
    private final long[] keys;
    private final int[] bins;
    private int count;

    public Marks(int runBytes, int spacing) {
      this.spacing = spacing;
      this.positions = new int[runBytes / spacing];
      this.keys = new long[positions.length];
      this.bins = new int[positions.length];
    }

    /** Hears where a reader stands, and returns the position at which it wants to hear again. */
    synchronized long pass(int position, long key, int bin) {
      if (position / spacing > count) {
        positions[count] = position;
        keys[count] = key;
        bins[count++] = bin;
      }
      return (count + 1L) * spacing;
    }

    /** Where a reader begins that skips to this key. */
    public int startOf(long key) {
      return before(key).position();
    }

    /** A position after the first sum with at least this key. It may be beyond the run. */
    public synchronized int beyond(long key) {
      int found = Arrays.binarySearch(keys, 0, count, key);
      int first = found < 0 ? ~found : found;
      return first < count ? positions[first] : Integer.MAX_VALUE;
    }

    /** The last one that has only lower keys before it, or else the start of the run. */
    synchronized Mark before(long key) {
      int found = Arrays.binarySearch(keys, 0, count, key);
      int last = found < 0 ? -found - 2 : found;
      while (last >= 0 && keys[last] == key) {
        last--;
      }
      return last < 0 ? new Mark(0, 0, 0) : new Mark(positions[last], keys[last], bins[last]);
    }
  }
}
