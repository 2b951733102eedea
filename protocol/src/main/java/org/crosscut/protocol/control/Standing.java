package org.crosscut.protocol.control;

import java.util.List;
import java.util.Map;

/**
 * How a site's attempt stands.
 *
 * @param detail the stage while working, and otherwise the cause or reason
 */
public record Standing(Phase phase, String detail, Basis basis) {
  static final Standing CLOSED = new Standing(Phase.CLOSED, "", Basis.NONE);

  /** The messages of the leader before, and what it knew of others', are gone with it. */
  static final Standing ORPHANED = new Standing(Phase.LOST, "its leader changed", Basis.NONE);

  /** Its phases. */
  public enum Phase {
    WORKING,
    /** Its files are stored. At a bank that is logged, so they outlast whatever fails next. */
    PREPARED,
    LOST,
    REFUSED,
    /** The round is over. */
    CLOSED
  }

  /** It read no message, so there is no doubt of the reason. */
  static Standing refused(String reason) {
    return new Standing(Phase.REFUSED, reason, Basis.NONE);
  }

  static Standing of(Work<?> work, boolean prepared, Basis basis) {
    return switch (work) {
      case Work.Lost<?>(String cause) -> new Standing(Phase.LOST, cause, basis);
      case Work.Refused<?>(String reason) -> new Standing(Phase.REFUSED, reason, basis);
      case Work.Running<?>(String stage) -> new Standing(Phase.WORKING, stage, basis);
      case Work.Idle<?> _, Work.Done<?> _ ->
          new Standing(prepared ? Phase.PREPARED : Phase.WORKING, "", basis);
    };
  }

  /** What the hub must hear at once. The rest can wait for a heartbeat. */
  Object gist() {
    return List.of(
        phase, basis.contradicted(), phase == Phase.PREPARED ? basis.attempts() : Map.of());
  }
}
