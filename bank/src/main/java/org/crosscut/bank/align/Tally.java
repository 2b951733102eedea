package org.crosscut.bank.align;

import java.util.Arrays;
import java.util.stream.Stream;
import org.crosscut.ledger.NameSource;
import org.crosscut.ledger.store.Visitor;

/**
 * A few hundred bytes that tell whether two sets of keyed hashes are equal and, if not, about how
 * far apart they are.
 *
 * @param sum of the hashes; different sets agree on it with probability 2^-64
 * @param counts how many hashes fall in each bucket
 */
record Tally(long sum, int[] counts) {
  /** The estimate's standard error is sqrt(2 / BUCKETS), an eighth. */
  static final int BUCKETS = 128;

  static Tally of(byte[] key, Stream<int[]> ids, NameSource names) {
    KeyedHash hasher = new KeyedHash(key);
    long[] sum = new long[1];
    int[] counts = new int[BUCKETS];
    Visitor add =
        (_, bytes, from, to) -> {
          long hash = hasher.hash(bytes, from, to);
          sum[0] += hash;
          counts[(int) hash & (BUCKETS - 1)]++;
        };
    ids.forEachOrdered(slice -> names.forEach(slice, add));
    return new Tally(sum[0], counts);
  }

  /** With the other's hashes added, or for -1 taken away. */
  Tally plus(int sign, Tally other) {
    int[] sums = new int[BUCKETS];
    Arrays.setAll(sums, bucket -> counts[bucket] + sign * other.counts[bucket]);
    return new Tally(sum + sign * other.sum, sums);
  }

  long size() {
    return Arrays.stream(counts).asLongStream().sum();
  }

  boolean matches(Tally other) {
    return sum == other.sum && Arrays.equals(counts, other.counts);
  }

  /**
   * Estimates how many hashes are in one set alone. Each moves one random bucket's difference by
   * one, so their number is the variance of the differences, summed over the buckets.
   */
  double distance(Tally other) {
    double gap = size() - other.size();
    double squares = 0;
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      double deviation = counts[bucket] - other.counts[bucket] - gap / BUCKETS;
      squares += deviation * deviation;
    }
    return Math.max(Math.abs(gap), squares * BUCKETS / (BUCKETS - 1));
  }
}
