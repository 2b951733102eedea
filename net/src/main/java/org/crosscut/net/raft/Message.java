package org.crosscut.net.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What voters say to each other. Any call may be answered by {@link Failed}. */
sealed interface Message {
  /** A call between two {@link Replica}s. */
  record Stamped(Stamp stamp, Message call) implements Message {}

  /**
   * Asks for a {@link Ballot}.
   *
   * @param trial whether it only asks what the answer would be, and changes nothing
   * @param vacated whether the leader of the term before has resigned
   */
  record Vote(long term, Position last, boolean trial, boolean vacated) implements Message {}

  record Ballot(long term, boolean granted) implements Message {}

  /** Is answered by {@link Stored}. With no entries it probes where the two logs meet. */
  record Append(long term, Position previous, List<Entry> entries, long committedIndex)
      implements Message {}

  /**
   * A heartbeat that says nothing of the logs, and so can pass a slow {@link Append}.
   *
   * @param behind whether the callee needs the caller's checkpoint
   */
  record Beat(long term, boolean behind) implements Message {}

  /**
   * @param matches whether the logs meet at the call's previous entry
   * @param nextIndex where to go on, or to probe next
   * @param durableIndex up to which the logs match, on this disk
   */
  record Stored(long term, boolean matches, long nextIndex, long durableIndex) implements Message {}

  /** The caller no longer leads, and the heir is to stand at once. */
  record Resigned(long term, String heir) implements Message {}

  /** Asks the leader for an index that covers all that is acknowledged: {@link Confirmed}. */
  record Barrier() implements Message {}

  record Confirmed(long index) implements Message {}

  /** Is sent by a voter that waits to be admitted, and answered by {@link Told}. */
  record Ask() implements Message {}

  /**
   * @param surety the one that the asker has left with this voter
   * @param voters the latest set that its settings, or its runs, show to be committed
   */
  record Told(Report report, @Nullable Surety surety, VoterSet voters) implements Message {}

  /**
   * Goes to each other voter a few times a second, and is answered by {@link Pulsed}.
   *
   * @param surety asks the callee to keep it; without one an admitted caller takes back its last
   * @param token from the callee's last answer
   * @param voters the latest committed set, if the caller takes part and they have ever changed
   */
  record Pulse(boolean admitted, @Nullable Surety surety, long token, @Nullable VoterSet voters)
      implements Message {}

  /**
   * @param loading whether the voter has yet to read its disk, and to ask to be admitted
   * @param fit whether it could take over the lead
   * @param obstacle what keeps it from helping to elect a leader, or nothing
   */
  record Pulsed(
      long token, boolean loading, boolean fit, String obstacle, @Nullable VoterSet voters)
      implements Message {}

  /** {@code gone} is whether the callee's machine said that no such process listens. */
  record Failed(String reason, boolean gone) implements Message {
    Failed(String reason) {
      this(reason, false);
    }
  }
}
