package org.crosscut.site.team;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Watches a bank's ranges, while it has several. The others can do the work of any, from the
 * beginning of the present step. So one that is in trouble gets no stand-in: it leaves. That may
 * cost most of a minute, so the alarm is later than a spare's.
 */
final class Ranges {
  /** Shorter trouble is waited out. */
  static final long TROUBLE_MILLIS = 5000;

  /**
   * For slowness that no {@link Crawl} shows. A range that lacks its standing tiles keeps the
   * others waiting for less.
   */
  static final long HOLD_UP_MILLIS = 40_000;

  /** By range: for how long it has kept all others idle, less the time in which it has not. */
  private final Map<Host, Long> debtMillis = new HashMap<>();

  private long watchedMillis;

  Ranges(long nowMillis) {
    watchedMillis = nowMillis;
  }

  /** To be called at each step. */
  void watch(List<Host> ranges, long nowMillis) {
    long millis = nowMillis - watchedMillis;
    watchedMillis = nowMillis;
    List<Host> busy = ranges.stream().filter(range -> !range.idle()).toList();
    for (Host range : ranges) {
      boolean holdsUp =
          busy.equals(List.of(range))
              && ranges.stream().anyMatch(other -> other.awaits(range.seat.rank()));
      debtMillis.put(
          range, Math.max(0, debtMillis.getOrDefault(range, 0L) + (holdsUp ? millis : -millis)));
    }
  }

  /** Why a range that is not lost should leave, if so. Trouble that all have is no reason. */
  Optional<String> complaint(Host range, List<Host> ranges, long nowMillis) {
    if (ranges.stream().allMatch(other -> other == range || other.troubledMillis == nowMillis)) {
      return Optional.empty();
    }
    if (range.troubledMillis == nowMillis && range.trouble.millis() >= TROUBLE_MILLIS) {
      return Optional.of(range.trouble.reason());
    }
    return Optional.of(range.node() + " keeps the others waiting for most of the time")
        .filter(_ -> debtMillis.getOrDefault(range, 0L) >= HOLD_UP_MILLIS);
  }
}
