package org.crosscut.client.ingest;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How many of a file's rows may equal saved ones by coincidence, where no further column tells. The
 * file itself gives the rate: by its rows that are equal, and where it is too small to have
 * several, by how often two of its rows have the same accounts, and how often the same amount.
 */
final class Chance {
  /** Whatever the rate, coincidences are under one row in so many. */
  private static final int RARE = 100;

  /** Fewer equal rows in one file are payments made twice, and give no rate. */
  private static final int REPEATS_THAT_SHOW = 3;

  private static final double STANDARD_DEVIATIONS = 3;
  private static final double LEAST_PROBABILITY = 0.002;
  private static final int SAMPLE_ROWS = 100_000;

  private final List<Share> shares;
  private final long rows;
  private long repeats = -1;
  private double independentRate = -1;

  Chance(List<Share> shares) {
    this.shares = shares;
    rows = shares.stream().mapToLong(share -> share.prints().rows()).sum();
  }

  static boolean isRare(long equal, long among) {
    return RARE * equal < among;
  }

  /** Whether so many rows may happen to be among so many saved ones. */
  boolean explains(long equal, long saved) {
    return isRare(equal, saved) && (byRepeats(equal, saved) || byFields(equal, saved));
  }

  private boolean byRepeats(long equal, long saved) {
    if (repeats < 0) {
      repeats = shares.stream().mapToLong(share -> share.prints().repeats()).sum();
    }
    // There are rows × saved pairs across the files, and rows² / 2 within this one.
    double ratio = 2.0 * saved / rows;
    double expected = repeats * ratio;
    return repeats >= REPEATS_THAT_SHOW
        && equal <= expected + STANDARD_DEVIATIONS * Math.sqrt(expected * (1 + ratio));
  }

  /** By Chernoff's bound on the tail of a Poisson count. */
  private boolean byFields(long equal, long saved) {
    if (independentRate < 0) {
      independentRate = measureIndependentRate();
    }
    double expected = independentRate * rows * saved;
    return equal <= expected
        || equal - expected + equal * Math.log(expected / equal) >= Math.log(LEAST_PROBABILITY);
  }

  /** Only rows that go to the same bank can be equal. */
  private double measureIndependentRate() {
    int step = (int) Math.ceilDiv(rows, SAMPLE_ROWS);
    double equal = 0;
    for (Share share : shares) {
      BitSet drawn = new BitSet();
      IntStream.iterate(0, row -> row < share.prints().rows(), row -> row + step)
          .forEach(drawn::set);
      Tally ends = new Tally();
      Tally amounts = new Tally();
      share
          .spool()
          .forEach(
              drawn,
              share.file().bankNames(),
              (row, _) -> {
                ends.add(List.of(row.fromBank(), row.fromAccount(), row.toBank(), row.toAccount()));
                amounts.add(row.amount());
              });
      equal += ends.rate() * amounts.rate() * Math.pow(share.prints().rows(), 2);
    }
    return equal / rows / rows;
  }

  /** How often two values are equal. */
  private static final class Tally {
    private final Object2IntOpenHashMap<Object> counts = new Object2IntOpenHashMap<>();
    private long pairs;
    private long equalPairs;
    private long values;

    void add(Object value) {
      pairs += values++;
      equalPairs += counts.addTo(value, 1);
    }

    double rate() {
      return (double) equalPairs / Math.max(1, pairs);
    }
  }
}
