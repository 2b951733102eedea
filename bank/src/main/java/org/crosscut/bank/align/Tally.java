package org.crosscut.bank.align;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;

/**
 * A few bytes that tell whether two sets of accounts are equal and, if not, about how far apart
 * they are. A payer offers each peer one for each {@link Slice} of its ghosts there.
 *
 * <pre>
 * Offer = Envelope("offer", 4, ghosts:varint Tally{slices})
 * Tally = sum:u64 count:varint{buckets}
 * </pre>
 */
final class Tally {
  private static final String FORMAT = "offer";
  private static final int MOST_BUCKETS = 128;

  /** So the counts cost a ghost at most an eighth of a bit, however short its list is. */
  private static final int GHOSTS_A_BUCKET = 64;

  private final int[] counts;

  /** Of all 96 bits of each, so different sets agree on it once in 2^64 even if their tokens do. */
  private long sum;

  private Tally(int buckets) {
    counts = new int[buckets];
  }

  /** An empty one, for a slice of a list with so many ghosts. */
  static Tally forList(int ghosts) {
    return new Tally(Integer.highestOneBit(Math.clamp(ghosts / GHOSTS_A_BUCKET, 1, MOST_BUCKETS)));
  }

  /** An empty one that can be compared with this. */
  Tally blank() {
    return new Tally(counts.length);
  }

  void add(long hash, int check) {
    sum += Hashing.mix(hash, check);
    counts[check & (counts.length - 1)]++;
  }

  static byte[] encode(int ghosts, List<Tally> bySlice) {
    ByteWriter out = new ByteWriter().writeVarInt(ghosts);
    for (Tally tally : bySlice) {
      out.writeLong(tally.sum);
      Arrays.stream(tally.counts).forEach(out::writeVarInt);
    }
    return Envelope.seal(FORMAT, 4, out.toArray());
  }

  /** In the order of the slices. */
  static Map<Slice, Tally> decode(byte[] sealed) {
    ByteReader in = Envelope.read(FORMAT, 4, sealed);
    int ghosts = in.readVarInt();
    Map<Slice, Tally> offer = new LinkedHashMap<>();
    for (Slice slice : Slice.of(ghosts)) {
      Tally tally = forList(ghosts);
      tally.sum = in.readLong();
      Arrays.setAll(tally.counts, _ -> in.readVarInt());
      offer.put(slice, tally);
    }
    in.expectEnd();
    return offer;
  }

  long size() {
    return Arrays.stream(counts).asLongStream().sum();
  }

  boolean matches(Tally other) {
    return sum == other.sum && Arrays.equals(counts, other.counts);
  }

  /**
   * How many accounts may be in one set alone. Each moves one random bucket's difference by one, so
   * their number is the variance of the differences, summed over the buckets. Three standard errors
   * are added, since a table too small costs two trips.
   */
  double distance(Tally other) {
    double gap = (double) size() - other.size();
    double squares = 0;
    for (int bucket = 0; bucket < counts.length; bucket++) {
      double deviation = counts[bucket] - other.counts[bucket] - gap / counts.length;
      squares += deviation * deviation;
    }
    double estimate = squares * counts.length / Math.max(1, counts.length - 1);
    return Math.max(Math.abs(gap), estimate) * (1 + 3 * Math.sqrt(2.0 / counts.length));
  }
}
