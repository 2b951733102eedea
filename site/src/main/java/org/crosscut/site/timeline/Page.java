package org.crosscut.site.timeline;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.crosscut.protocol.timeline.Spell;
import org.crosscut.protocol.timeline.Usage;

/**
 * What one process has noted of one round, by its own monotonic clock.
 *
 * @param process differs each time that the node starts
 * @param readings in order, and never none
 */
record Page(
    String node,
    long process,
    long nowMillis,
    int cores,
    List<Track> tracks,
    List<Reading> readings) {

  /**
   * One stage.
   *
   * @param finished false while it goes on, and if it last broke off
   */
  record Track(
      String name, List<Spell> spells, int runs, boolean finished, boolean broke, long cpuMillis) {}

  /**
   * Totals since the first.
   *
   * @param received at the hub, the bytes from each bank
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Reading(long atMillis, Usage usage, Map<Integer, Long> received) {}

  long beganMillis() {
    return readings.getFirst().atMillis;
  }

  /** By how much a total grew in that time, taking it to grow evenly between readings. */
  long growth(Spell during, ToLongFunction<Reading> total) {
    return Math.round(at(during.to(), total) - at(during.from(), total));
  }

  private double at(long millis, ToLongFunction<Reading> total) {
    int low = 0;
    int high = readings.size() - 1;
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      if (readings.get(middle).atMillis <= millis) low = middle;
      else high = middle;
    }
    Reading before = readings.get(low);
    Reading after = readings.get(high);
    double part =
        (double) (millis - before.atMillis) / Math.max(1, after.atMillis - before.atMillis);
    long start = total.applyAsLong(before);
    return start + Math.clamp(part, 0, 1) * (total.applyAsLong(after) - start);
  }
}
