package org.crosscut.protocol.control;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.time.Instant;
import java.util.List;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.members.Membership;
import org.crosscut.protocol.members.Motion;
import org.crosscut.protocol.members.Pledge;
import org.crosscut.protocol.members.Register;
import org.jspecify.annotations.Nullable;

/** A round's entry in a bank's log. {@link BankState} says when each takes effect. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "is")
@JsonSubTypes({
  @JsonSubTypes.Type(name = "Joined", value = BankEvent.Joined.class),
  @JsonSubTypes.Type(name = "Prepared", value = BankEvent.Prepared.class),
  @JsonSubTypes.Type(name = "Spending", value = BankEvent.Spending.class),
  @JsonSubTypes.Type(name = "Served", value = BankEvent.Served.class),
  @JsonSubTypes.Type(name = "Closed", value = BankEvent.Closed.class),
  @JsonSubTypes.Type(name = "GroupsSettled", value = BankEvent.GroupsSettled.class),
  @JsonSubTypes.Type(name = "Fenced", value = BankEvent.Fenced.class),
  @JsonSubTypes.Type(name = "Moved", value = BankEvent.Moved.class),
  @JsonSubTypes.Type(name = "Withdrawn", value = BankEvent.Withdrawn.class),
  @JsonSubTypes.Type(name = "Introduced", value = BankEvent.Introduced.class),
  @JsonSubTypes.Type(name = "Sworn", value = BankEvent.Sworn.class),
  @JsonSubTypes.Type(name = "Provisional", value = BankEvent.Provisional.class),
  @JsonSubTypes.Type(name = "Pledged", value = BankEvent.Pledged.class),
  @JsonSubTypes.Type(name = "Seated", value = BankEvent.Seated.class),
  @JsonSubTypes.Type(name = "Missed", value = BankEvent.Missed.class),
  @JsonSubTypes.Type(name = "Lost", value = BankEvent.Lost.class),
  @JsonSubTypes.Type(name = "Doubted", value = BankEvent.Doubted.class),
  @JsonSubTypes.Type(name = "LossAccepted", value = BankEvent.LossAccepted.class),
  @JsonSubTypes.Type(name = "LaidOut", value = BankEvent.LaidOut.class)
})
public sealed interface BankEvent {
  /**
   * Claims an attempt for a tenure. A round's first is its marker: its position is the cut.
   *
   * @param requestedAt the round's, by the hub's clock, which checks the cut's date. Older logs
   *     lack it.
   * @param epoch that of the hub which asked
   * @param key by which a repeated request finds the round, from level 3 on
   */
  record Joined(
      AttemptId attempt,
      long tenure,
      @Nullable Instant requestedAt,
      long epoch,
      @Nullable String key)
      implements BankEvent {
    public Joined(AttemptId attempt, long tenure) {
      this(attempt, tenure, null, 0, null);
    }
  }

  /** A leader's process may send so many bytes in all, in a round of at least these vertices. */
  record Spending(long round, long process, long bytes, long vertices) implements BankEvent {}

  /** The attempt's labels are stored. */
  record Prepared(AttemptId attempt, Participant.Result result) implements BankEvent {}

  /**
   * The hub has committed this manifest, or appended to it.
   *
   * @param outcome the name of its file, which is stored here unless the hub has lost it. Older
   *     logs have it in {@code Prepared}.
   * @param attempt this bank's that went into it. In older logs all sites' is the manifest's.
   * @param by all sites' attempts, for a hub that takes over. Older logs lack them.
   * @param epoch that of the hub which said so
   */
  record Served(
      Manifest manifest,
      int kept,
      @Nullable String outcome,
      @Nullable AttemptId attempt,
      @Nullable Attempts by,
      long epoch)
      implements BankEvent {}

  /**
   * The round is over, and the hub's newest clustering is from this bank's attempt {@code
   * published}.
   */
  record Closed(long round, AttemptId published) implements BankEvent {}

  /** A clustering's groups are ready, or have failed. From level 4 on. */
  record GroupsSettled(long round, Grouped groups) implements BankEvent {}

  /** Raises the bank's {@link Fence}. */
  record Fenced(Fence fence) implements BankEvent {}

  /** The bank's admin asks for a change of the members. */
  record Moved(Motion motion) implements BankEvent {}

  /** It takes back its motion about the bank of that name. */
  record Withdrawn(String name) implements BankEvent {}

  /** This leader is about to answer a poll. From level 3 on. */
  record Sworn(Register.Clerk clerk) implements BankEvent {}

  /** The hub is about to send a change to its clerk. From level 3 on. */
  record Pledged(List<Pledge> pledges) implements BankEvent {}

  /**
   * These changes of the members have been carried.
   *
   * @param by present if no log has them yet, from level 3 on
   */
  record Seated(Membership members, Register.@Nullable Clerk by) implements BankEvent {}

  /** The hub goes by the same members as this log: for the first time, or now for certain. */
  record Introduced() implements BankEvent {}

  /** This log is an old copy, and so may be the hub's, which agrees with it. From level 3 on. */
  record Provisional() implements BankEvent {}

  /** This round was published with a cut that this log lacks: the log is an old copy, or new. */
  record Missed(long round) implements BankEvent {}

  /** The {@link Witness} has this sealed watermark, and this log does not go through it. */
  record Lost(String mark) implements BankEvent {}

  /**
   * Why the log may lack acknowledged entries, whatever the {@link Witness} saw.
   *
   * @param overrule names the last that it went through, if any
   * @param copy names the copied folder that it goes on from, if it does
   */
  record Doubted(@Nullable String overrule, @Nullable String copy) implements BankEvent {}

  /** An operator lets rounds go on from a log whose loss names this round. */
  record LossAccepted(long round) implements BankEvent {}

  /**
   * Names the bank's next layout, from level 4 on. Its files are stored only afterwards, since
   * between rounds nothing else would keep them.
   */
  record LaidOut(long number, Instant madeAt, List<String> files) implements BankEvent {}
}
