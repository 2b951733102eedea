package org.crosscut.graph;

/**
 * The distinct ids among many, numbered in ascending order. Two bits for each vertex of the whole
 * graph are 100 MB at 400 million, and need no sorting.
 */
public final class Distinct {
  private static final int SHIFT = 5;

  /** For each 32 ids, how many came before them, above a bit for each. */
  private final long[] words;

  private int count;

  /** With no id yet. All will be below {@code limit}. */
  Distinct(int limit) {
    this.words = new long[Math.ceilDiv(limit, Integer.SIZE)];
  }

  /** Those among the ids, which are all below {@code limit}. */
  public static Distinct of(int[] ids, int limit) {
    Distinct distinct = new Distinct(limit);
    for (int id : ids) {
      distinct.add(id);
    }
    distinct.number();
    return distinct;
  }

  /** Returns one if the id is new, and else zero. */
  int add(int id) {
    long word = words[id >> SHIFT];
    words[id >> SHIFT] = word | 1L << (id & (Integer.SIZE - 1));
    return ~(int) word >>> id & 1;
  }

  /** Ends the adding. */
  void number() {
    for (int i = 0; i < words.length; i++) {
      int here = Long.bitCount(words[i]);
      words[i] |= (long) count << Integer.SIZE;
      count += here;
    }
  }

  /** A new array of the ids, ascending. */
  public int[] ids() {
    int[] ids = new int[count];
    for (int i = 0, next = 0; i < words.length; i++) {
      for (int bits = (int) words[i]; bits != 0; bits &= bits - 1) {
        ids[next++] = i * Integer.SIZE + Integer.numberOfTrailingZeros(bits);
      }
    }
    return ids;
  }

  /** How many of the ids are below this one. */
  public int numberOf(int id) {
    long word = words[id >> SHIFT];
    return (int) (word >>> Integer.SIZE) + Integer.bitCount((int) word & ((1 << id) - 1));
  }
}
