package org.crosscut.protocol.control;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.time.Instant;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.RoundSpec;

/** An entry in the hub's log. {@link HubState} says when each takes effect. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
@JsonSubTypes({
  @JsonSubTypes.Type(HubEvent.Requested.class),
  @JsonSubTypes.Type(HubEvent.Retried.class),
  @JsonSubTypes.Type(HubEvent.Published.class),
  @JsonSubTypes.Type(HubEvent.Finished.class),
  @JsonSubTypes.Type(HubEvent.Refused.class)
})
public sealed interface HubEvent {
  /** Opens a round, and claims its first attempt for a tenure. */
  record Requested(RoundSpec spec, Instant at, String by, long tenure) implements HubEvent {}

  /** Voids the running attempt, and claims the next for a tenure. */
  record Retried(AttemptId attempt, long tenure, Traffic traffic) implements HubEvent {}

  /** The commit point. */
  record Published(Clustering clustering, int kept, Traffic traffic) implements HubEvent {}

  /** Appends times and bytes, once the banks serve the clustering. */
  record Finished(Manifest manifest) implements HubEvent {}

  /** Ends a round without a clustering. */
  record Refused(long round, String reason, Instant at) implements HubEvent {}
}
