package org.crosscut.graph;

import java.util.concurrent.atomic.AtomicLongArray;
import org.crosscut.base.Parallel;

/**
 * The distinct ids among many, numbered in ascending order. One bit for each vertex of the whole
 * graph is 50 MB at 400 million, and needs no sorting.
 */
public final class Distinct {
  private static final int GRAIN = 1 << 16;

  private final AtomicLongArray marks;
  private final int[] before;

  private Distinct(AtomicLongArray marks) {
    this.marks = marks;
    this.before = new int[marks.length() + 1];
    for (int word = 0; word < marks.length(); word++) {
      before[word + 1] = before[word] + Long.bitCount(marks.getPlain(word));
    }
  }

  /** Those among the ids, which are all below {@code limit}. */
  public static Distinct of(int[] ids, int limit) {
    return outside(ids, ids.length, limit, 0, 0);
  }

  /** Those among the first {@code count} ids that are not from {@code first} up to {@code end}. */
  static Distinct outside(int[] ids, int count, int limit, int first, int end) {
    AtomicLongArray marks = new AtomicLongArray(Math.ceilDiv(limit, Long.SIZE));
    Parallel.forRange(
        count,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            int id = ids[i];
            if (id < first || id >= end) {
              mark(marks, id);
            }
          }
        });
    return new Distinct(marks);
  }

  /** Looks again rather than test the swap, whose rare failure would discard the compiled code. */
  private static void mark(AtomicLongArray marks, int id) {
    for (long word = marks.get(id >> 6); (word & 1L << id) == 0; word = marks.get(id >> 6)) {
      marks.compareAndExchange(id >> 6, word, word | 1L << id);
    }
  }

  /** A new array of the ids, ascending. */
  public int[] ids() {
    int[] ids = new int[before[marks.length()]];
    for (int word = 0, next = 0; word < marks.length(); word++) {
      for (long bits = marks.getPlain(word); bits != 0; bits &= bits - 1) {
        ids[next++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return ids;
  }

  /** How many of the ids are below this one. */
  public int numberOf(int id) {
    return before[id >> 6] + Long.bitCount(marks.getPlain(id >> 6) & ((1L << id) - 1));
  }
}
