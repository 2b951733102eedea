package org.crosscut.protocol.control;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Dates what the banks tell a hub, by the stamp of the hub's that each had last heard. Its arrival
 * proves nothing: it may have lain in a paused process's socket.
 */
final class Echoes {
  /** A coarse stamp costs fewer bytes. */
  private static final long TICK_MILLIS = 250;

  /** The other hub publishes nothing sooner without this one's knowledge. */
  private static final long FRESH_TICKS =
      (Timing.MARKED_MILLIS - Timing.HEARTBEAT_MILLIS / 2) / TICK_MILLIS;

  private final Map<Integer, Long> byBank = new HashMap<>();
  private final long first;
  private final long beganMillis;

  /** Each tenure's stamps begin at a number of its own, of six digits. */
  Echoes(long tenure, long nowMillis) {
    first = 100_000L + Math.floorMod(tenure * 7919, 800_000);
    beganMillis = nowMillis;
  }

  long stamp(long nowMillis) {
    return first + Math.max(0, nowMillis - beganMillis) / TICK_MILLIS;
  }

  /** Whether two stamps that a bank hears in turn seem to be of different tenures. */
  static boolean areApart(long stamp, long other) {
    return Math.abs(stamp - other) > FRESH_TICKS;
  }

  /** Whether the bank had heard this tenure, and lately. One of release 0.5 cannot show that. */
  boolean isFresh(@Nullable Long echo, long nowMillis) {
    return echo == null || age(echo, nowMillis) < FRESH_TICKS;
  }

  /** A bank of release 0.5 has no echo. */
  void hear(int bank, @Nullable Long echo, long nowMillis) {
    if (echo == null) {
      byBank.remove(bank);
    } else {
      byBank.merge(
          bank, echo, (known, _) -> age(known, nowMillis) < age(echo, nowMillis) ? known : echo);
    }
  }

  boolean areFresh(List<Integer> banks, long nowMillis) {
    return banks.stream().map(byBank::get).allMatch(echo -> isFresh(echo, nowMillis));
  }

  /** Another tenure's tells nothing. */
  private long age(long echo, long nowMillis) {
    return echo < first || echo > stamp(nowMillis) ? Long.MAX_VALUE : stamp(nowMillis) - echo;
  }
}
