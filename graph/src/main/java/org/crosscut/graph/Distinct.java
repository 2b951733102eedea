package org.crosscut.graph;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.crosscut.base.Hoist;

/**
 * The distinct ids among many, numbered in ascending order. Two bits for each vertex of the whole
 * graph are 100 MB at 400 million, and need no sorting.
 */
public final class Distinct {
  private static final int SHIFT = 5;
  private static final int IDS_AT_ONCE = 256;
  private static final int LANDMARK_SHIFT = 7;
  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

  /** For each 32 ids, how many came before them, above a bit for each. */
  private final long[] words;

  private int count;

  /** The word of every 128th id, and then the last word. */
  private int[] landmarks = new int[0];

  /** With no id yet. All will be below {@code limit}. */
  public Distinct(int limit) {
    this.words = new long[(limit >> SHIFT) + 1];
  }

  /** Those among the ids, which are all below {@code limit}. */
  public static Distinct of(int[] ids, int limit) {
    Distinct distinct = new Distinct(limit);
    distinct.addAll(ids, 0, ids.length);
    distinct.number();
    return distinct;
  }

  /** Adds {@code ids[from..to)}. Several threads may do so at once. */
  public void addAll(int[] ids, int from, int to) {
    long[] all = words;
    int[] missing = new int[IDS_AT_ONCE];
    Hoist.arrays(ids, all);
    for (int next = from; next < to; ) {
      // An atomic write waits for its word alone, so plain reads first fetch many at once.
      int found = 0;
      for (int end = next + Math.min(to - next, IDS_AT_ONCE); next < end; next++) {
        missing[found] = ids[next];
        found += ~(int) all[ids[next] >> SHIFT] >>> ids[next] & 1;
      }
      for (int i = 0; i < found; i++) {
        long bit = 1L << (missing[i] & (Integer.SIZE - 1));
        var _ = (long) WORDS.getAndBitwiseOr(all, missing[i] >> SHIFT, bit);
      }
    }
  }

  /** The same for many ids that lie close together, with one atomic write for each 32. */
  public void addClose(int[] ids, int count) {
    Hoist.arrays(ids, words);
    int least = Integer.MAX_VALUE;
    int most = 0;
    for (int i = 0; i < count; i++) {
      least = Math.min(least, ids[i]);
      most = Math.max(most, ids[i]);
    }
    int first = least >> SHIFT;
    int[] bits = new int[Math.max(0, (most >> SHIFT) - first + 1)];
    for (int i = 0; i < count; i++) {
      bits[(ids[i] >> SHIFT) - first] |= 1 << ids[i];
    }
    for (int i = 0; i < bits.length; i++) {
      var _ = (long) WORDS.getAndBitwiseOr(words, first + i, Integer.toUnsignedLong(bits[i]));
    }
  }

  /** Adds one. No other thread may add any with the same quotient by 32 meanwhile. */
  public void add(int id) {
    words[id >> SHIFT] |= 1L << (id & (Integer.SIZE - 1));
  }

  /** Takes out the ids in {@code [from, to)}. */
  void remove(int from, int to) {
    for (int word = from >> SHIFT; word <= to >> SHIFT; word++) {
      words[word] &= ~within(word, from, to);
    }
  }

  private static long within(int word, int from, int to) {
    int low = Math.clamp(from - (word << SHIFT), 0, Integer.SIZE);
    int high = Math.clamp(to - (word << SHIFT), 0, Integer.SIZE);
    return (1L << high) - (1L << low);
  }

  /** Ends the adding. */
  void number() {
    for (int i = 0; i < words.length; i++) {
      int here = Long.bitCount(words[i]);
      words[i] |= (long) count << Integer.SIZE;
      count += here;
    }
    landmarks = new int[(count >> LANDMARK_SHIFT) + 2];
    for (int i = 0, word = 0; i < landmarks.length; i++) {
      while (word + 1 < words.length && before(word + 1) <= (long) i << LANDMARK_SHIFT) {
        word++;
      }
      landmarks[i] = word;
    }
  }

  private int before(int word) {
    return (int) (words[word] >>> Integer.SIZE);
  }

  int count() {
    return count;
  }

  /** The id with this number. */
  int id(int number) {
    int word = landmarks[number >> LANDMARK_SHIFT];
    for (int span = landmarks[(number >> LANDMARK_SHIFT) + 1] + 1 - word;
        span > 1;
        span -= span / 2) {
      word += span / 2 & (before(word + span / 2) - 1 - number) >> 31;
    }
    int bit = Integer.expand(1 << (number - before(word)), (int) words[word]);
    return word << SHIFT | Integer.numberOfTrailingZeros(bit);
  }

  /** A bit for each id in {@code [from, to)}, 64 to a word. */
  long[] bits(int from, int to) {
    long[] bits = new long[Math.ceilDiv(to - from, Long.SIZE)];
    for (int word = from >> SHIFT; word <= to >> SHIFT; word++) {
      long here = words[word] & within(word, from, to);
      int place = (word << SHIFT) - from;
      if (here != 0 && place < 0) {
        bits[0] |= here >>> -place;
      } else if (here != 0) {
        bits[place >> 6] |= here << place;
        long rest = here >>> 1 >>> ~place;
        bits[(place >> 6) + Long.signum(rest)] |= rest;
      }
    }
    return bits;
  }

  /** One if this is among the ids, and else zero. */
  public int oneIfHas(int id) {
    return (int) words[id >> SHIFT] >>> id & 1;
  }

  /** {@link #numberOf} the first so many ids. {@code found} is scratch space, and as long. */
  void numbersInPlace(int[] ids, int length, long[] found) {
    long[] all = words;
    Hoist.arrays(ids, all, found);
    // The shorter a loop, the more of its misses of the cache overlap.
    for (int i = 0; i < length; i++) {
      found[i] = all[ids[i] >> SHIFT];
    }
    for (int i = 0; i < length; i++) {
      ids[i] = numberOf(ids[i], found[i]);
    }
  }

  /** How many of the ids are below this one. */
  public int numberOf(int id) {
    return numberOf(id, words[id >> SHIFT]);
  }

  private static int numberOf(int id, long word) {
    return (int) (word >>> Integer.SIZE) + Integer.bitCount((int) word & ((1 << id) - 1));
  }
}
