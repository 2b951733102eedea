package org.crosscut.protocol.control;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.members.Membership;
import org.jspecify.annotations.Nullable;

/** An entry in the hub's log. {@link HubState} says when each takes effect. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "is")
@JsonSubTypes({
  @JsonSubTypes.Type(name = "Requested", value = HubEvent.Requested.class),
  @JsonSubTypes.Type(name = "Heard", value = HubEvent.Heard.class),
  @JsonSubTypes.Type(name = "Retried", value = HubEvent.Retried.class),
  @JsonSubTypes.Type(name = "Spending", value = HubEvent.Spending.class),
  @JsonSubTypes.Type(name = "Published", value = HubEvent.Published.class),
  @JsonSubTypes.Type(name = "Offered", value = HubEvent.Offered.class),
  @JsonSubTypes.Type(name = "Confirmed", value = HubEvent.Confirmed.class),
  @JsonSubTypes.Type(name = "NewEpoch", value = HubEvent.NewEpoch.class),
  @JsonSubTypes.Type(name = "TookOver", value = HubEvent.TookOver.class),
  @JsonSubTypes.Type(name = "Dropped", value = HubEvent.Dropped.class),
  @JsonSubTypes.Type(name = "Adopted", value = HubEvent.Adopted.class),
  @JsonSubTypes.Type(name = "Seated", value = HubEvent.Seated.class),
  @JsonSubTypes.Type(name = "Mustered", value = HubEvent.Mustered.class),
  @JsonSubTypes.Type(name = "Bequeathed", value = HubEvent.Bequeathed.class),
  @JsonSubTypes.Type(name = "GivenUp", value = HubEvent.GivenUp.class),
  @JsonSubTypes.Type(name = "Keyed", value = HubEvent.Keyed.class),
  @JsonSubTypes.Type(name = "Finished", value = HubEvent.Finished.class),
  @JsonSubTypes.Type(name = "Refused", value = HubEvent.Refused.class),
  @JsonSubTypes.Type(name = "GroupsSettled", value = HubEvent.GroupsSettled.class),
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

  /** Some bank has logged this number as taken. */
  record Heard(long round) implements HubEvent {}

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

  /** What is offered. Up to release 0.4, this was the commit point by itself. */
  record Published(Clustering clustering, int kept, Traffic traffic) implements HubEvent {}

  /**
   * The commit point is in the first bank's log to serve the clustering, since this hub may yet be
   * fenced or lose its data. This hub can no longer refuse the round, and shows nobody else its
   * result.
   */
  record Offered(Published commit) implements HubEvent {}

  /** A bank serves the clustering that was offered. */
  record Confirmed(long round) implements HubEvent {}

  /**
   * Goes over to a later epoch, which ends any round here.
   *
   * @param own whether this hub claims it, or stands by in it
   * @param followed whether the log is known to have all that this hub did in that round
   */
  record NewEpoch(long epoch, boolean own, Instant at, boolean followed) implements HubEvent {
    /** The hub's claim to its next epoch after that one. */
    public static NewEpoch claim(HubSite hub, long after, Instant at) {
      return new NewEpoch(hub.epochAfter(after), true, at, false);
    }
  }

  /**
   * All banks have logged this hub's epoch, and it has the newest clustering that any of them has.
   *
   * @param joined the newest round that a bank has joined
   * @param skipped the number after the last that a bank has taken, which counts as refused
   * @param doubted a round that only a bank which has left may have served, or 0
   * @param witnessed the first round whose ending the present banks can tell, from level 3 on
   */
  record TookOver(long epoch, long joined, long skipped, long doubted, @Nullable Long witnessed)
      implements HubEvent {}

  /** This clustering was served only by a bank that has left, and a member has freed its labels. */
  record Dropped(long round) implements HubEvent {}

  /** Takes a clustering that a bank serves, or its times and bytes. */
  record Adopted(Clustering clustering, Attempts by, int kept) implements HubEvent {}

  /**
   * Takes the members that banks have logged.
   *
   * @param taken as in their {@link Fence}s by then, from level 3 on
   */
  record Seated(Membership members, @Nullable Long taken) implements HubEvent {}

  /** Takes a muster of the present epoch and members, or its heir. From level 3 on. */
  record Mustered(Muster muster) implements HubEvent {}

  /**
   * Gives the last muster an heir, if the present members have had none. From level 3 on.
   *
   * @param changes how many those members have been through
   */
  record Bequeathed(int heir, int changes) implements HubEvent {}

  /** The operator vouches that just these banks are stopped for good. From level 3 on. */
  record GivenUp(List<Integer> banks) implements HubEvent {}

  /** Takes from the banks the keys of rounds that it has only heard of. From level 3 on. */
  record Keyed(Map<Long, String> keys) implements HubEvent {}

  /** Appends times and bytes, once the banks serve the clustering. */
  record Finished(Manifest manifest) implements HubEvent {}

  /** A clustering's groups are ready, or have failed. From level 4 on. */
  record GroupsSettled(long round, Grouped groups) implements HubEvent {}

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
