package org.crosscut.client.ingest;

import org.crosscut.base.Hashing;

/**
 * The days of a file that release 0.3 loaded, as a Bloom filter of how they are written. It takes
 * 7% of other days for those of a whole year, and under one in 10,000 for those of a month.
 *
 * @param words the filter; none if the days are not known
 */
record Days(long[] words) {
  private static final int BITS = 2048;
  private static final int PROBES = 3;
  private static final int SHORTEST_DAY = "1/3/26".length();

  /** A hash of a date without its time or leading zeros, as that release took it. */
  static int of(String date) {
    int hash = 0;
    boolean inNumber = false;
    for (int at = 0; at < date.length(); at++) {
      char next = date.charAt(at);
      if (at >= SHORTEST_DAY && (next == ' ' || next == 'T')) {
        break;
      }
      if (inNumber || next != '0') {
        hash = 31 * hash + next;
        inNumber = Character.isDigit(next);
      }
    }
    return hash;
  }

  boolean mayHave(int day) {
    for (int probe = 0; probe < PROBES && words.length == BITS / Long.SIZE; probe++) {
      int bit = (int) Hashing.mix(probe, day) & (BITS - 1);
      if ((words[bit / Long.SIZE] & 1L << bit) == 0) {
        return false;
      }
    }
    return true;
  }
}
