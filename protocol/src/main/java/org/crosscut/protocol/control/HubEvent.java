package org.crosscut.protocol.control;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.time.Instant;
import java.util.List;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.RoundSpec;
import org.jspecify.annotations.Nullable;

/** An entry in the hub's log. {@link HubState} says when each takes effect. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "is")
@JsonSubTypes({
  @JsonSubTypes.Type(name = "Requested", value = HubEvent.Requested.class),
  @JsonSubTypes.Type(name = "Retried", value = HubEvent.Retried.class),
  @JsonSubTypes.Type(name = "Spending", value = HubEvent.Spending.class),
  @JsonSubTypes.Type(name = "Published", value = HubEvent.Published.class),
  @JsonSubTypes.Type(name = "Finished", value = HubEvent.Finished.class),
  @JsonSubTypes.Type(name = "Refused", value = HubEvent.Refused.class),
  @JsonSubTypes.Type(name = "CaughtUp", value = HubEvent.CaughtUp.class)
})
public sealed interface HubEvent {
  /**
   * Opens a round, and claims its first attempt for a tenure.
   *
   * @param key by which a repeated request finds it
   * @param overrule the log's latest by then, if it has had any
   */
  record Requested(
      RoundSpec spec,
      Instant at,
      String by,
      long tenure,
      @Nullable String key,
      @Nullable String overrule)
      implements HubEvent {
    public Requested(RoundSpec spec, Instant at, String by, long tenure) {
      this(spec, at, by, tenure, null, null);
    }
  }

  /**
   * Has sites begin again, with the next attempt's number.
   *
   * @param alone those sites; absent if all do, which voids every message so far
   * @param cause for operators; absent in older logs
   * @param tenure claims the attempt, if the hub is among them
   */
  record Retried(
      AttemptId attempt,
      @Nullable List<Integer> alone,
      @Nullable String cause,
      long tenure,
      Traffic traffic)
      implements HubEvent {}

  /** A leader's process may send so many bytes in all, in a round of at least these vertices. */
  record Spending(long round, long process, long bytes, long vertices) implements HubEvent {}

  /** The commit point. */
  record Published(Clustering clustering, int kept, Traffic traffic) implements HubEvent {}

  /** Appends times and bytes, once the banks serve the clustering. */
  record Finished(Manifest manifest) implements HubEvent {}

  /**
   * Ends a round without a clustering.
   *
   * @param unconfirmed whether the log may be an old copy, from before the round was published
   */
  record Refused(long round, String reason, Instant at, boolean unconfirmed) implements HubEvent {
    public Refused(long round, String reason, Instant at) {
      this(round, reason, at, false);
    }
  }

  /**
   * Goes on from what the banks know, after the hub's data was lost or restored.
   *
   * @param from the version that was found to be behind, since a deposed leader's always is
   * @param version the newest that a bank has heard
   * @param attempt the newest that a bank has joined
   * @param published whether the banks serve that round; absent if they could not tell
   */
  record CaughtUp(
      long from, long version, AttemptId attempt, Instant at, @Nullable Boolean published)
      implements HubEvent {}
}
