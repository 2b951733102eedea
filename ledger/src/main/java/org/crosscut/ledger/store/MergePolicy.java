package org.crosscut.ledger.store;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.TreeMap;

/**
 * Which segments to fold into one. Size tiers bound the number of runs that a round must read, and
 * rewrite each row only a few times. A sample of the keys bounds the disk: everything is rewritten
 * when, and only when, enough keys repeat to pay for it.
 */
final class MergePolicy {
  static final int SEGMENTS_PER_TIER = 8;

  /** Segments may hold this many sums for each distinct key. */
  private static final double TOLERATED_REPETITION = 1.1;

  /** Segments below this size all count as the lowest tier. */
  private static final long SMALL_SEGMENT_SUMS = 1 << 16;

  private static final double GROWTH_BETWEEN_SAMPLES = 1.02;

  private static final int SAMPLE_SUMS = 1 << 15;

  /** Odd, so the walk meets every partition, and it alternates between their two halves. */
  private static final int SAMPLE_STRIDE = PairStore.PARTITIONS / 2 + 1;

  private MergePolicy() {}

  /** Two or more of the segments, or none. */
  static List<Segment> choose(List<Segment> segments) {
    if (repetitive(segments)) {
      return segments;
    }
    return segments.stream()
        .collect(groupingBy(MergePolicy::tier, TreeMap::new, toList()))
        .values()
        .stream()
        .filter(tier -> tier.size() >= SEGMENTS_PER_TIER)
        .findFirst()
        .orElse(List.of());
  }

  private static int tier(Segment segment) {
    int tier = 0;
    for (long limit = SMALL_SEGMENT_SUMS; segment.size() >= limit; limit *= SEGMENTS_PER_TIER) {
      tier++;
    }
    return tier;
  }

  private static boolean repetitive(List<Segment> segments) {
    var sizes = segments.stream().mapToLong(Segment::size).summaryStatistics();
    if (segments.size() < 2 || sizes.getSum() <= TOLERATED_REPETITION * sizes.getMax()) {
      return false;
    }
    // A sample is whole partitions, which in a large store dwarf one memtable.
    long sampled = segments.stream().mapToLong(segment -> segment.sampledAmong).max().orElse(0);
    if (sizes.getSum() < GROWTH_BETWEEN_SAMPLES * sampled) {
      return false;
    }
    long stored = 0;
    long distinct = 0;
    // Both halves are always sampled, as they may hold different kinds of key.
    for (int step = 0; step < PairStore.PARTITIONS && (step < 2 || stored < SAMPLE_SUMS); step++) {
      Sums sums = new Sums(Segment.runs(segments, step * SAMPLE_STRIDE % PairStore.PARTITIONS));
      stored += sums.sizeBound();
      while (sums.next()) {
        distinct += sums.tally() != 0 || sums.amount().signum() != 0 ? 1 : 0;
      }
    }
    boolean repetitive = stored > TOLERATED_REPETITION * distinct;
    segments.forEach(segment -> segment.sampledAmong = repetitive ? 0 : sizes.getSum());
    return repetitive;
  }
}
