package org.crosscut.client.ingest;

import java.util.ArrayList;
import java.util.List;

/**
 * Whose own export a file is or may be. Two banks' exports list the same transfers between them, so
 * if either was read as a file for all banks, the other would double those.
 *
 * @param banks as bits; none if the file is surely for all banks
 * @param guessed whether it was read as a file for all banks because nobody said otherwise
 * @param dealings for each pair of one such bank and a peer, a digest of their transfers in the
 *     high half, and one of those transfers' days in the low half
 */
record Exporter(long banks, boolean guessed, List<Long> dealings) {
  /** Sums a file's rows between each two banks. */
  static final class Tally {
    private final int banks;
    private final int[] transfers;
    private final int[] days;

    Tally(int banks) {
      this.banks = banks;
      transfers = new int[banks * banks];
      days = new int[banks * banks];
    }

    void add(int fromBank, int toBank, long transfer, long day) {
      int pair = Math.min(fromBank, toBank) * banks + Math.max(fromBank, toBank);
      transfers[pair] += (int) transfer;
      days[pair] += (int) day;
    }

    Exporter of(long exporters, boolean guessed) {
      List<Long> dealings = new ArrayList<>();
      for (int one = 0; one < banks; one++) {
        for (int other = one + 1; other < banks; other++) {
          int pair = one * banks + other;
          if (transfers[pair] != 0 && (exporters & (1L << one | 1L << other)) != 0) {
            dealings.add((long) transfers[pair] << 32 | Integer.toUnsignedLong(days[pair]));
          }
        }
      }
      return new Exporter(exporters, guessed, dealings);
    }
  }

  /** Whether the two may be different banks' exports of the same transfers between them. */
  boolean doubles(Exporter other, boolean daysCompare) {
    int ignoredBits = daysCompare ? 0 : 32;
    return (guessed || other.guessed)
        && Long.bitCount(banks | other.banks) > 1
        && dealings.stream()
            .anyMatch(
                own -> other.dealings.stream().anyMatch(its -> (own ^ its) >>> ignoredBits == 0));
  }
}
