package org.crosscut.protocol.control;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A round's bytes, as every gateway that took part last told them.
 *
 * <p>Both ends of a link count it and the larger count is taken, so bytes still count against the
 * bound when a gateway dies before telling.
 */
public record Traffic(List<Reading> readings) {
  public static final Traffic NONE = new Traffic(List.of());

  /** What one tenure's gateway has counted since it learned of the round. */
  public record Reading(int site, long tenure, ByteCounts counts) {}

  /** Counts only grow, so a reading that arrives late is ignored. */
  Traffic with(Reading reading) {
    List<Reading> merged = new ArrayList<>(readings);
    for (Reading known : readings) {
      if (known.site == reading.site && known.tenure == reading.tenure) {
        if (known.counts.total() >= reading.counts.total()) {
          return this;
        }
        merged.remove(known);
      }
    }
    merged.add(reading);
    return new Traffic(List.copyOf(merged));
  }

  long sentBy(int site, int sites) {
    return IntStream.range(0, sites)
        .mapToLong(
            to -> Math.max(sum(site, ByteCounts::sent, to), sum(to, ByteCounts::received, site)))
        .sum();
  }

  long total(int sites) {
    return IntStream.range(0, sites).mapToLong(site -> sentBy(site, sites)).sum();
  }

  private long sum(int site, Function<ByteCounts, List<Long>> direction, int peer) {
    return readings.stream()
        .filter(reading -> reading.site == site)
        .mapToLong(reading -> direction.apply(reading.counts).get(peer))
        .sum();
  }
}
