package org.crosscut.ledger.store;

import java.util.Arrays;

/**
 * The newest {@link Records}, in the order in which they came. Adding one is three stores in a row,
 * and all other work is left to the thread that saves or searches them.
 */
final class RecordTable {
  private static final int LONGS = 3;

  /** A key's bits below its highest 32. Few records differ only in those. */
  private static final int LOW_BITS = Records.KEY_BITS - Integer.SIZE;

  private static final int DIGIT_BITS = 9;
  private static final int DIGITS = 1 << DIGIT_BITS;
  private static final int FETCHED = 256;

  private long[] longs;
  private int used;

  RecordTable(int expected) {
    longs = new long[expected * LONGS];
  }

  void add(long key, long note, long value) {
    if (used == longs.length) longs = Arrays.copyOf(longs, 2 * used + 8 * LONGS);
    longs[used] = key;
    longs[used + 1] = note;
    longs[used + 2] = value;
    used += LONGS;
  }

  int size() {
    return used / LONGS;
  }

  /** Only for a table that was never frozen, and whose cursors are done with. */
  void clear() {
    used = 0;
  }

  /** Those so far, for another thread to read while more are added. */
  RecordTable frozen() {
    RecordTable frozen = new RecordTable(0);
    frozen.longs = longs;
    frozen.used = used;
    return frozen;
  }

  /** A table of the keys from {@code from} up to {@code to}. */
  RecordTable copy(long from, long to) {
    RecordTable copy = new RecordTable(0);
    for (int at = 0; at < used; at += LONGS) {
      if (Long.compareUnsigned(longs[at] - from, to - from) < 0) {
        copy.add(longs[at], longs[at + 1], longs[at + 2]);
      }
    }
    return copy;
  }

  Records sorted() {
    long[] order = byHighBits();
    sortTies(order);
    long[] rows = longs;
    return new Records() {
      private final long[] fetched = new long[Math.min(order.length, FETCHED) * LONGS];
      private int next;

      @Override
      public boolean next() {
        if (next == order.length) return false;
        if (next % FETCHED == 0) fetch(rows, order, next, fetched);
        int at = next++ % FETCHED * LONGS;
        key = fetched[at];
        note = fetched[at + 1];
        value = fetched[at + 2];
        return true;
      }
    };
  }

  /** In a loop of its own, so that the misses of the cache overlap. */
  private static void fetch(long[] rows, long[] order, int first, long[] into) {
    for (int i = 0, count = Math.min(FETCHED, order.length - first); i < count; i++) {
      int at = (int) order[first + i];
      into[i * LONGS] = rows[at];
      into[i * LONGS + 1] = rows[at + 1];
      into[i * LONGS + 2] = rows[at + 2];
    }
  }

  /** For each record a word of its key's high bits and its place, by radix sort. */
  private long[] byHighBits() {
    long[] words = new long[size()];
    long differing = 0;
    for (int i = 0; i < words.length; i++) {
      words[i] = longs[i * LONGS] >>> LOW_BITS << Integer.SIZE | i * LONGS;
      differing |= longs[i * LONGS] ^ longs[0];
    }
    long[] spare = new long[words.length];
    for (long left = differing >>> LOW_BITS << Integer.SIZE; left != 0; ) {
      int shift = Long.numberOfTrailingZeros(left);
      left &= ~((DIGITS - 1L) << shift);
      distribute(words, spare, shift);
      long[] filled = spare;
      spare = words;
      words = filled;
    }
    return words;
  }

  private static void distribute(long[] from, long[] to, int shift) {
    int[] next = new int[DIGITS + 1];
    for (long word : from) next[((int) (word >>> shift) & DIGITS - 1) + 1]++;
    for (int digit = 1; digit < DIGITS; digit++) next[digit] += next[digit - 1];
    for (long word : from) to[next[(int) (word >>> shift) & DIGITS - 1]++] = word;
  }

  /** Records mostly come in the order of their low bits, so this seldom has work. */
  private void sortTies(long[] order) {
    long last = 0;
    for (int i = 0; i < order.length; i++) {
      long key = longs[(int) order[i]];
      if (key < last) {
        i = sortTie(order, i) - 1;
        key = longs[(int) order[i]];
      }
      last = key;
    }
  }

  /** Sorts the words whose high bits are those of one, and returns where they end. */
  private int sortTie(long[] order, int one) {
    long high = order[one] >>> Integer.SIZE;
    int from = one;
    while (from > 0 && order[from - 1] >>> Integer.SIZE == high) from--;
    int to = from;
    for (; to < order.length && order[to] >>> Integer.SIZE == high; to++) {
      int at = (int) order[to];
      order[to] = (longs[at] & (1 << LOW_BITS) - 1) << Integer.SIZE | at;
    }
    Arrays.sort(order, from, to);
    for (int i = from; i < to; i++) order[i] = high << Integer.SIZE | (int) order[i];
    return to;
  }
}
