package org.crosscut.bank.align;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;

/**
 * A few hundred bytes that tell whether two sets of keyed hashes are equal and, if not, about how
 * far apart they are. A payer offers one for each slice of its ghosts.
 *
 * <pre>
 * Offer = Envelope("offer", 3, size:varint [sum:u64 (bucket:u8{size} | count:varint{128})])
 * </pre>
 *
 * <p>An empty set has no sum, and one with fewer hashes than buckets names the bucket of each.
 *
 * @param sum of the hashes; different sets agree on it with probability 2^-64
 * @param counts how many hashes fall in each bucket
 */
record Tally(long sum, int[] counts) {
  /** The estimate's standard error is sqrt(2 / BUCKETS), an eighth. */
  private static final int BUCKETS = 128;

  private static final String FORMAT = "offer";

  static Tally of(LongStream hashes) {
    long[] sum = new long[1];
    int[] counts = new int[BUCKETS];
    hashes.forEach(hash -> {
      sum[0] += hash;
      counts[(int) hash & (BUCKETS - 1)]++;
    });
    return new Tally(sum[0], counts);
  }

  static String topic(int slice) {
    return "align/offer/" + slice;
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().writeVarLong(size());
    if (size() > 0) out.writeLong(sum);
    if (size() >= BUCKETS) {
      Arrays.stream(counts).forEach(out::writeVarInt);
    } else {
      for (int bucket = 0; bucket < BUCKETS; bucket++) {
        for (int left = counts[bucket]; left > 0; left--) out.writeByte(bucket);
      }
    }
    return Envelope.seal(FORMAT, 3, out.toArray());
  }

  static Tally decode(byte[] sealed) {
    ByteReader in = Envelope.read(FORMAT, 3, sealed);
    long size = in.readVarLong();
    Tally tally = new Tally(size > 0 ? in.readLong() : 0, new int[BUCKETS]);
    if (size >= BUCKETS) {
      Arrays.setAll(tally.counts, _ -> in.readVarInt());
    } else {
      for (long left = size; left > 0; left--) tally.counts[in.readByte() & (BUCKETS - 1)]++;
    }
    in.expectEnd();
    return tally;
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
