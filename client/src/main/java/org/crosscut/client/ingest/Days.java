package org.crosscut.client.ingest;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.crosscut.base.Hashing;

/**
 * The days on which a file's rows fall, as a Bloom filter of how they are written. It takes 7% of
 * other days for those of a whole year, and under one in 10,000 for those of a month.
 *
 * @param words the filter; none if the days are not known
 */
record Days(List<Long> words) {
  static final Days UNKNOWN = new Days(List.of());

  private static final int BITS = 2048;
  private static final int PROBES = 3;
  private static final int SHORTEST_DAY = "1/3/26".length();

  /** Gathers a file's days. */
  static final class Tally {
    private final long[] words = new long[BITS / Long.SIZE];

    void add(int day) {
      for (int probe = 0; probe < PROBES; probe++) {
        int bit = bit(day, probe);
        words[bit / Long.SIZE] |= 1L << bit;
      }
    }

    Days days() {
      return new Days(LongStream.of(words).boxed().toList());
    }
  }

  /**
   * A hash of a date without its time or leading zeros. Banks store it, so it must never change.
   */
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
    return words.isEmpty()
        || IntStream.range(0, PROBES)
            .map(probe -> bit(day, probe))
            .allMatch(bit -> (words.get(bit / Long.SIZE) & 1L << bit) != 0);
  }

  boolean mayMeet(Days other) {
    return words.isEmpty()
        || other.words.isEmpty()
        || IntStream.range(0, words.size())
            .anyMatch(at -> (words.get(at) & other.words.get(at)) != 0);
  }

  private static int bit(int day, int probe) {
    return (int) Hashing.mix(probe, day) & (BITS - 1);
  }
}
