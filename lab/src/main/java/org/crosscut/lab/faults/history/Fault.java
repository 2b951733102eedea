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
    /** At a site without workers, a follower computes. */
    KILL_FOLLOWER,
    PAUSE_LEADER,
    PAUSE_FOLLOWER,
    EMPTY_DISK,
    OLD_DISK,
    DAMAGED_DISK,
    KILL_MAJORITY,
    KILL_SITE,
    SHORT_CUT,
    LONG_CUT,
    HUNG_DISK,
    FAILING_DISK,
    /** Those of all the site's voters. */
    FAILING_DISKS,
    FULL_DISK,
    /** Of the leader, or of all the site's voters. */
    CLOCK_JUMP,
    /** Nothing from the hub reaches the bank. */
    STALL_IN,
    /** Nothing from the bank reaches the hub. */
    STALL_OUT,
    /** All of a hub's nodes start again with empty disks. */
    LOST_HUB,
    KILL_WORKER,
    PAUSE_WORKER,
    /** Of a worker, for a few seconds. */
    BRIEF_PAUSE,
    /** Two workers lose each other, and both still reach their leader. */
    PART_WORKERS,
    /** It is awake a tenth of the time. */
    SLOW_WORKER,
    /** A follower of the hub, while it holds uploads that no rank has fetched. */
    KILL_PORTER,
    PAUSE_PORTER,
    /** In the middle of its work, where other blows fall as a stage begins. */
    KILL_BUSY_WORKER,
    /** Nothing passes on the connections that the first node opens to the second, in one site. */
    BROKEN_ROUTE,
    /** All followers, twice, for about as long as their leader can do without them. */
    STALL_FOLLOWERS,
    /** Those of all the site's voters take long for each sync. */
    SLOW_DISKS,
    /** The running round is cancelled. */
    CANCEL,
    /** The site, a hub, takes over. It lasts until that is done. */
    PROMOTION,
    /** The hub loses the first bank, and the standby the second. */
    SPLIT_HUBS,
    /** A bank joins. It lasts from the first admin's word until all sites know. */
    ADMISSION,
    /** A bank leaves, likewise. */
    DEPARTURE,
    /** That of a node which is computing. The node runs on. */
    KILL_ENGINE,
    /** A voter is stopped in good order, and started with another release. */
    RESTART,
    /** The site's level is held: from the reply to that order, until the next is given. */
    HOLD,
    /** The hold ends. It lasts until the level has risen. */
    RISE,
    /** A node becomes a voter. It lasts from the making of that node until it counts. */
    ADD_VOTER,
    /** It lasts from the order until the node is stopped. */
    REMOVE_VOTER;

    /**
     * Whether a {@code Schedule} may draw it. The others come with a change that an operator makes.
     */
    public boolean isDrawn() {
      return compareTo(CANCEL) <= 0 || this == KILL_ENGINE;
    }

    /** Whether it is an operator's word, which stops no node. */
    public boolean isOrder() {
      return switch (this) {
        case CANCEL, PROMOTION, ADMISSION, DEPARTURE, HOLD, RISE, ADD_VOTER -> true;
        default -> false;
      };
    }

    /** Whether other sites cannot reach the site meanwhile. */
    public boolean silencesSite() {
      return this == KILL_MAJORITY || this == KILL_SITE || this == LOST_HUB || hitsLink();
    }

    /** Whether the site cannot write to its log meanwhile. */
    public boolean takesQuorum() {
      return this == FAILING_DISKS || (silencesSite() && !hitsLink());
    }

    /** Whether it may cost a round. */
    public boolean stopsRounds() {
      return this == PROMOTION || takesQuorum() || (hitsLink() && this != SHORT_CUT);
    }

    public boolean hitsLink() {
      return this == SHORT_CUT
          || this == LONG_CUT
          || this == STALL_IN
          || this == STALL_OUT
          || this == SPLIT_HUBS;
    }

    public boolean hitsWorkers() {
      return this == KILL_WORKER
          || this == KILL_BUSY_WORKER
          || this == PAUSE_WORKER
          || this == BRIEF_PAUSE
          || this == PART_WORKERS
          || this == SLOW_WORKER;
    }

    public boolean hitsPorter() {
      return this == KILL_PORTER || this == PAUSE_PORTER;
    }

    /** Whether its victims run on, with a bad disk. */
    public boolean hitsRunningDisk() {
      return this == HUNG_DISK
          || this == FAILING_DISK
          || this == FAILING_DISKS
          || this == FULL_DISK;
    }

    /** Whether it keeps some voter from its work. A wrong clock or a slow disk must not. */
    public boolean hindersVoters() {
      return !hitsLink()
          && !hitsWorkers()
          && this != CLOCK_JUMP
          && this != SLOW_DISKS
          && this != KILL_ENGINE
          && !isOrder();
    }
  }

  public boolean hinders(String voter) {
    return (kind.hindersVoters() || kind == Kind.ADD_VOTER) && nodes.contains(voter);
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
