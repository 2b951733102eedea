package org.crosscut.protocol.control;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import org.crosscut.protocol.members.Agenda;
import org.crosscut.protocol.members.Membership;
import org.crosscut.protocol.members.Stance;
import org.crosscut.protocol.timeline.Sheet;
import org.jspecify.annotations.Nullable;

/** A control message between sites. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "is")
@JsonSubTypes({
  @JsonSubTypes.Type(name = "Directive", value = Directive.class),
  @JsonSubTypes.Type(name = "Report", value = Report.class),
  @JsonSubTypes.Type(name = "Ping", value = Signal.Ping.class),
  @JsonSubTypes.Type(name = "Claim", value = Signal.Claim.class),
  @JsonSubTypes.Type(name = "Fetch", value = Signal.Fetch.class),
  @JsonSubTypes.Type(name = "Piece", value = Signal.Piece.class),
  @JsonSubTypes.Type(name = "Lacking", value = Signal.Lacking.class),
  @JsonSubTypes.Type(name = "Mark", value = Signal.Mark.class),
  @JsonSubTypes.Type(name = "Call", value = Signal.Call.class),
  @JsonSubTypes.Type(name = "Answer", value = Signal.Answer.class),
  @JsonSubTypes.Type(name = "Wanted", value = Signal.Wanted.class),
  @JsonSubTypes.Type(name = "Copy", value = Signal.Copy.class),
  @JsonSubTypes.Type(name = "Members", value = Signal.Members.class),
  @JsonSubTypes.Type(name = "Retired", value = Signal.Retired.class),
  @JsonSubTypes.Type(name = "AskTimes", value = Signal.AskTimes.class),
  @JsonSubTypes.Type(name = "Times", value = Signal.Times.class)
})
public sealed interface Signal
    permits Directive,
        Report,
        Signal.Ping,
        Signal.Claim,
        Signal.Fetch,
        Signal.Piece,
        Signal.Lacking,
        Signal.Mark,
        Signal.Call,
        Signal.Answer,
        Signal.Wanted,
        Signal.Copy,
        Signal.Members,
        Signal.Retired,
        Signal.Timed {
  /**
   * From bank to bank, so that a broken link between two of them shows.
   *
   * @param currency the code of the sender's, once it has one
   * @param lacksHub present if the sender does not hear the hub
   * @param answer present if the sender only answers a ping, and expects none
   * @param keeps present if the sender is a {@link Witness} for other banks
   */
  record Ping(
      @Nullable String currency,
      @Nullable Boolean lacksHub,
      @Nullable Boolean answer,
      @Nullable Boolean keeps)
      implements Signal {
    public Ping() {
      this(null, null, null, null);
    }
  }

  /**
   * From a bank to the {@link CurrencyUmpire}, and back.
   *
   * @param kept the bank's currency, if it has one; in the answer, the cluster's
   * @param wanted that of a batch which waits for the bank to have one
   * @param objection the kind of trouble for which the bank refuses every round, if it has one
   */
  record Claim(@Nullable String kept, @Nullable String wanted, @Nullable String objection)
      implements Signal {
    Claim(@Nullable String kept, @Nullable String wanted) {
      this(kept, wanted, null);
    }
  }

  /**
   * A bank's sealed watermark, on its way to its {@link Witness} or back.
   *
   * @param sealed absent if the bank asks for the one that the site keeps; empty if there is none
   * @param returned present if it is the receiver's own
   */
  record Mark(@Nullable String sealed, @Nullable Boolean returned) implements Signal {}

  /**
   * The heartbeat of a hub that does not publish.
   *
   * @param epoch the newest that it has logged, which is its own if it is taking over
   * @param latest the round of the clustering that it holds
   * @param members absent from a hub of release 0.5
   * @param whole whether its log is known to have lost no change of them, and none is under way
   * @param taken as in {@link Fence}, while it is taking over and waits for banks to log that
   * @param stamp for its {@link Echoes}
   */
  record Call(
      long epoch,
      long latest,
      int level,
      Membership.@Nullable Edition members,
      boolean whole,
      @Nullable Agenda agenda,
      @Nullable Long taken,
      long stamp)
      implements Signal {
    static final Call NONE = new Call(0, 0, 0, null, false, null, null, 0);

    Call stamped(long now) {
      return new Call(epoch, latest, level, members, whole, agenda, taken, now);
    }
  }

  /**
   * A bank's heartbeat to such a hub, from its log and its {@link Health}.
   *
   * @param joined the newest round that it has joined
   * @param otherAside whether the hub that does not own its epoch knows that, or has long been
   *     silent
   * @param prepared whether it holds labels for the joined round which it does not serve
   * @param doubted as {@link BankState#doubted}
   * @param keys as {@link BankState#keys}
   * @param echo the stamp of the last call
   * @param mark its sealed watermark, now and then
   */
  record Answer(
      Fence fence,
      long joined,
      Held held,
      boolean stale,
      boolean refused,
      List<Integer> unreachable,
      boolean otherAside,
      boolean prepared,
      long doubted,
      Stance stance,
      @Nullable Map<Long, String> keys,
      @Nullable Long echo,
      @Nullable String currency,
      @Nullable String mark)
      implements Signal {
    Answer with(long stamp, @Nullable String sealed) {
      return new Answer(
          fence,
          joined,
          held,
          stale,
          refused,
          unreachable,
          otherAside,
          prepared,
          doubted,
          stance,
          keys,
          stamp,
          currency,
          sealed);
    }
  }

  /**
   * From a hub that lacks a bank's newest clustering.
   *
   * @param after the round of its own, if it wants each one since then in turn, or else 0
   */
  record Wanted(long after) implements Signal {}

  /** The bank's answer, with its own amount rounded as at the hub that published it. */
  record Copy(Directive.Commit commit) implements Signal {}

  /**
   * From a hub to a bank that lists others, or should; and back, if the bank knows more.
   *
   * @param poll present if no log has this change yet. It is void once another poll has begun.
   * @param taken as in {@link Fence}. A bank logs it first, so that no number leaves with another.
   */
  record Members(Membership members, @Nullable Long poll, long taken) implements Signal {}

  /** The sender's nodes whose certificates no longer speak for it. */
  record Retired(List<String> nodes) implements Signal {}

  /** For the timeline, between sites at level 4. No decider hears these. */
  sealed interface Timed extends Signal {}

  /**
   * From the hub.
   *
   * @param round 0 if it only measures the round trip
   * @param mostBytes that the sheet may take on the link
   */
  record AskTimes(long round, long mostBytes, long stamp) implements Timed {}

  /**
   * The bank's answer.
   *
   * @param heldMillis between the question and this
   * @param ageMillis of the sheet's beginning, when the question came
   * @param sheet unless it has none, or that does not fit
   */
  record Times(long round, long echo, long heldMillis, long ageMillis, @Nullable Sheet sheet)
      implements Timed {}

  /** From a site that missed a committed outcome: it asks for that file from this offset on. */
  record Fetch(String outcome, int offset) implements Signal {}

  /** The answer: some bytes of a file that has {@code length} in all. */
  @SuppressWarnings("ArrayRecordComponent")
  record Piece(Fetch asked, int length, byte[] bytes) implements Signal {}

  /** The answer if the file cannot be given: the site is to go on without it. */
  record Lacking(String outcome) implements Signal {}
}
