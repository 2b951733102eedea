package org.crosscut.site.team;

import java.util.Optional;

/**
 * Watches the two ranges of a bank. Either can do the other's work too, from the beginning of the
 * present step. So one that is in trouble gets no stand-in: it leaves, and the other goes on alone.
 * That may cost most of a minute, so the alarm is later than a spare's.
 */
final class Pairing {
  /** Shorter trouble is waited out. */
  static final long TROUBLE_MILLIS = 5000;

  /** A range that lacks its standing tiles keeps the other waiting for less. */
  static final long CRAWL_MILLIS = 40_000;

  /** By range: for how long it has kept the other idle, less the time in which it has not. */
  private final long[] debtMillis = new long[2];

  private long watchedMillis;

  Pairing(long nowMillis) {
    watchedMillis = nowMillis;
  }

  /** To be called at each step. */
  void watch(Host first, Host second, long nowMillis) {
    long millis = nowMillis - watchedMillis;
    watchedMillis = nowMillis;
    charge(first, second, millis);
    charge(second, first, millis);
  }

  private void charge(Host range, Host other, long millis) {
    boolean holdsUp = other.idle() && other.awaits(range.seat.rank()) && !range.idle();
    debtMillis[index(range)] = Math.max(0, debtMillis[index(range)] + (holdsUp ? millis : -millis));
  }

  /** Why a range that is not lost should leave, if so. Trouble that both have is no reason. */
  Optional<String> complaint(Host range, Host other, long nowMillis) {
    if (other.troubledMillis == nowMillis) return Optional.empty();
    if (range.troubledMillis == nowMillis && range.trouble.millis() >= TROUBLE_MILLIS) {
      return Optional.of(range.trouble.reason());
    }
    return Optional.of(range.node() + " keeps it waiting for most of the time")
        .filter(_ -> debtMillis[index(range)] >= CRAWL_MILLIS);
  }

  private static int index(Host range) {
    return range.seat.rank() - 1;
  }
}
