package org.crosscut.protocol.control;

import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * All that one voter knows of the current round's bytes. A site's voters keep telling each other
 * theirs, and banks tell the hub, so a count outlives the node that made it. Thread-safe.
 */
public final class Tally {
  /**
   * What one voter tells another.
   *
   * @param ageMillis how long ago the count began, so that no two clocks need to agree
   */
  public record Count(long round, long ageMillis, Traffic traffic) {}

  private final LongFunction<Traffic> meter;
  private long round;
  private long over;
  private long beganMillis;
  private Traffic known = Traffic.NONE;

  /** {@code meter} gives the bytes through this voter's own gateway since a moment. */
  public Tally(LongFunction<Traffic> meter) {
    this.meter = meter;
  }

  public synchronized void learn(@Nullable Count heard, long nowMillis) {
    if (heard == null || heard.round < round) {
      return;
    }
    if (heard.round > round) {
      round = heard.round;
      beganMillis = Long.MAX_VALUE;
      known = Traffic.NONE;
    }
    // A message that was held up makes the round look younger than it is.
    beganMillis = Math.min(beganMillis, nowMillis - heard.ageMillis);
    known = known.with(heard.traffic);
  }

  /** Stops counting for this round and those before it. */
  public synchronized void end(long endedRound) {
    over = endedRound;
  }

  /** Null between rounds. */
  public synchronized @Nullable Count count(long nowMillis) {
    return round <= over ? null : new Count(round, nowMillis - beganMillis, traffic());
  }

  synchronized Traffic traffic() {
    if (round > over) {
      known = known.with(meter.apply(beganMillis));
    }
    return known;
  }
}
