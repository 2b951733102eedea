package org.crosscut.ledger.store;

import java.util.Arrays;

/**
 * A {@link Run} that is fetched a piece at a time.
 *
 * @param head its first bytes: all, or at least {@link #LEAST_BYTES}
 * @param pieceBytes how much to ask for while it is read in order
 */
@SuppressWarnings("ArrayRecordComponent")
public record RunPieces(int length, byte[] head, int pieceBytes, Fetch fetch, Marks marks) {
  /** Several times the longest sum. */
  public static final int LEAST_BYTES = 1 << 10;

  /** Gives a range of the run's bytes, or throws {@link Gone}. */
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
