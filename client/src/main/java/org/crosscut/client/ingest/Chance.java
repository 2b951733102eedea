package org.crosscut.client.ingest;

import java.util.List;

/**
 * How many of a file's rows may equal saved ones by coincidence, where no further column tells. If
 * payments often happen to be equal, then they also are within the file, so that sets the rate.
 */
final class Chance {
  /** Whatever the rate, coincidences are under one row in so many. */
  private static final int RARE = 100;

  private static final double STANDARD_DEVIATIONS = 3;

  private final List<Prints> prints;
  private final long rows;
  private long repeats = -1;

  Chance(List<Prints> prints) {
    this.prints = prints;
    rows = prints.stream().mapToLong(Prints::rows).sum();
  }

  static boolean isRare(long equal, long among) {
    return RARE * equal < among;
  }

  /** Whether so many rows may happen to be among so many saved ones. */
  boolean explains(long equal, long saved) {
    if (repeats < 0) {
      repeats = prints.stream().mapToLong(Prints::repeats).sum();
    }
    // There are rows × saved pairs across the files, and rows² / 2 within this one.
    double ratio = 2.0 * saved / rows;
    double expected = (repeats + 1) * ratio;
    return isRare(equal, saved)
        && equal <= expected + STANDARD_DEVIATIONS * Math.sqrt(expected * (1 + ratio));
  }
}
