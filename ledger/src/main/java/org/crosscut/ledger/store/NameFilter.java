package org.crosscut.ledger.store;

import java.util.Arrays;

/**
 * A Bloom filter in the heap that many of the newest {@link NameFile}s share, so that a new name
 * costs one word, and not a search of each. One thread adds, always before it shows others the file
 * that has the name.
 */
final class NameFilter {
  /** When it is full, one absent name in a hundred passes. */
  private static final int NAMES_A_WORD = 5;

  private static final long MOST_WORDS = Runtime.getRuntime().maxMemory() / 128 / Long.BYTES;

  private final long[] words;
  private long names;

  NameFilter(long wantedNames) {
    words = new long[(int) Math.min(wantedNames / NAMES_A_WORD + 1, MOST_WORDS)];
  }

  boolean isFull() {
    return names >= (long) NAMES_A_WORD * words.length;
  }

  void add(long lead) {
    words[word(lead)] |= bits(lead);
    names++;
  }

  /** The places of the names that may have been added. */
  int[] sift(long[] leads) {
    int[] passed = new int[leads.length];
    int count = 0;
    for (int name = 0; name < leads.length; name++) {
      if ((bits(leads[name]) & ~words[word(leads[name])]) == 0) passed[count++] = name;
    }
    return Arrays.copyOf(passed, count);
  }

  private int word(long lead) {
    return (int) ((lead >>> Integer.SIZE) * words.length >>> Integer.SIZE);
  }

  /** A shift takes six bits of its distance. */
  private static long bits(long lead) {
    return 1L << lead | 1L << (lead >>> 6) | 1L << (lead >>> 12) | 1L << (lead >>> 18);
  }
}
