package org.crosscut.lab.faults.history;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Something that was done to a site. Times are by {@link HistoryWriter#nowMillis}.
 *
 * @param beganMillis when it was caused
 * @param undoneMillis when its undoing began
 * @param healedMillis when all of the site's nodes were ready again, or the wait for that ended
 * @param stage what the hub and the site were doing, if a round was running
 * @param problem why the site did not recover, if it did not
 */
public record Fault(
    Kind kind,
    String site,
    List<String> nodes,
    long beganMillis,
    long undoneMillis,
    long healedMillis,
    @Nullable String stage,
    @Nullable String problem) {

  /** Kills are by SIGKILL, and pauses by SIGSTOP. */
  public enum Kind {
    KILL_LEADER,
    /** A follower is also one of a round's workers. */
    KILL_FOLLOWER,
    PAUSE_LEADER,
    PAUSE_FOLLOWER,
    EMPTY_DISK,
    OLD_DISK,
    DAMAGED_DISK,
    KILL_MAJORITY,
    KILL_SITE,
    SHORT_CUT,
    LONG_CUT;

    /** Whether other sites cannot reach the site meanwhile. */
    public boolean silencesSite() {
      return this == KILL_MAJORITY || this == KILL_SITE || this == SHORT_CUT || this == LONG_CUT;
    }
  }

  public boolean overlaps(long fromMillis, long untilMillis) {
    return beganMillis <= untilMillis && fromMillis <= healedMillis;
  }

  @Override
  public String toString() {
    return "%s of %s at %s"
        .formatted(
            kind,
            nodes.isEmpty() ? site : String.join("+", nodes),
            Instant.ofEpochMilli(beganMillis));
  }
}
