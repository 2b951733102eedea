package org.crosscut.net.raft;

import java.util.OptionalLong;
import org.crosscut.net.raft.Message.Barrier;
import org.crosscut.net.raft.Message.Confirmed;

/**
 * Whether a voter's state is current. It becomes so by applying all that a confirmed leader has
 * committed, and stops being so after a silence in which much could have been missed.
 */
final class Contact {
  private final LogConfig config;
  private final Run run;
  private long heardNanos;
  private boolean doubted;
  private OptionalLong goalIndex = OptionalLong.empty();
  private long missedIndex = Position.NONE.index();
  private boolean asking;
  private long askNanos;

  /** Counts lapses, so that a barrier which began before one does not end it. */
  private long lapses;

  Contact(LogConfig config, Run run) {
    this.config = config;
    this.run = run;
    askNanos = run.nanos();
    heardNanos = run.nanos() - config.contactTimeout().toNanos() - 1;
  }

  /** A leader has spoken. */
  void heard() {
    if (isSilent()) lapse();
    heardNanos = run.nanos();
    doubted = false;
  }

  /** This voter leads, and so is current. */
  void lead() {
    heard();
    goalIndex = OptionalLong.of(Position.NONE.index());
  }

  /** A call to the leader failed. Later requests had better wait for news than fail too. */
  void doubtLeader() {
    doubted = true;
  }

  /** Whether no heartbeat seems to have been missed. */
  boolean isRegular() {
    return run.nanos() - heardNanos < 3 * config.heartbeat().toNanos();
  }

  boolean leaderSeemsAlive() {
    return !doubted && !isSilent();
  }

  boolean caughtUp(long appliedIndex) {
    return goalIndex.isPresent() && appliedIndex >= goalIndex.getAsLong() && !isSilent();
  }

  /** The leader has committed so much, and this voter's disk takes no entries. */
  void missUpTo(long committedIndex) {
    missedIndex = committedIndex;
  }

  boolean isHeldBack(long appliedIndex) {
    return appliedIndex < missedIndex;
  }

  void lapse() {
    goalIndex = OptionalLong.empty();
    lapses++;
  }

  /** Asks the leader how far this voter must get, unless that is known. */
  void catchUpWith(String leader) {
    if (goalIndex.isPresent() || asking || isSilent() || !run.isPast(askNanos)) return;
    long lapsesBefore = lapses;
    askNanos = run.after(config.tick());
    asking =
        run.call(
            leader,
            new Barrier(),
            config.contactTimeout(),
            reply -> {
              asking = false;
              if (reply instanceof Confirmed(long index) && lapses == lapsesBefore) {
                goalIndex = OptionalLong.of(index);
              }
            });
  }

  private boolean isSilent() {
    return run.nanos() - heardNanos > config.contactTimeout().toNanos();
  }
}
