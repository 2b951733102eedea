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

  /**
   * Segments may hold this many sums for each distinct key and bin. Ten times the history may take
   * 1.3 times the disk, and its longer sums and counts alone take 1.24.
   */
  private static final double TOLERATED_REPETITION = 1.02;

  /** Segments below this size all count as the lowest tier. */
  private static final long SMALL_SEGMENT_SUMS = 1 << 16;

  private static final double GROWTH_BETWEEN_SAMPLES = 1.01;

  private static final int SAMPLE_SUMS = 1 << 15;

  /** The partitions come in so many equal ranges, which may hold different kinds of key. */
  private static final int KINDS = 3;

  /** The walk meets every partition, and takes the ranges in turn. */
  private static final int SAMPLE_STRIDE = PairStore.PARTITIONS / KINDS + 1;

  private MergePolicy() {}

  /** The segments to write anew as one, or none. The map erases and folds their bins. */
  static List<Segment> choose(List<Segment> segments, BinMap map) {
    List<Segment> overdue = segments.stream().filter(one -> map.leavesOutAny(one.bins())).toList();
    if (!overdue.isEmpty()) {
      return overdue;
    }
    if (repetitive(segments, map)) {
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

  private static boolean repetitive(List<Segment> segments, BinMap map) {
    if (segments.isEmpty()) {
      return false;
    }
    var sizes = segments.stream().mapToLong(Segment::size).summaryStatistics();
    boolean folds =
        segments.stream().anyMatch(one -> !map.numbersOf(one.bins()).equals(one.bins()));
    if (!folds && sizes.getSum() <= TOLERATED_REPETITION * sizes.getMax()) {
      return false;
    }
    // A sample is whole partitions, which in a large store dwarf one memtable.
    long sampled = segments.stream().mapToLong(segment -> segment.sampledAmong).max().orElse(0);
    if (sizes.getSum() < GROWTH_BETWEEN_SAMPLES * sampled) {
      return false;
    }
    long stored = 0;
    long distinct = 0;
    for (int step = 0;
        step < PairStore.PARTITIONS && (step % KINDS != 0 || stored < SAMPLE_SUMS);
        step++) {
      List<byte[]> runs = Segment.runs(segments, step * SAMPLE_STRIDE % PairStore.PARTITIONS);
      stored += runs.stream().mapToLong(Run::sums).sum();
      distinct += Run.sums(new Sums(runs, map).toRun());
    }
    boolean repetitive = stored > TOLERATED_REPETITION * distinct;
    segments.forEach(segment -> segment.sampledAmong = repetitive ? 0 : sizes.getSum());
    return repetitive;
  }
}
