package org.crosscut.net.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicBoolean;
import org.crosscut.base.files.Disk;

/** Decides when to take a checkpoint, and how much of the log to delete behind it. */
final class Compactor {
  /** So little log is not worth a checkpoint until it has been idle several times as long. */
  private static final long SMALL_BACKLOG_BYTES = 16 << 10;

  private static final int LOG_BYTES_A_STATE_BYTE = 4;

  /** A failed checkpoint restarts the voter, which must then get some work done. */
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(30);

  private static final Duration INSPECT_EVERY = Duration.ofSeconds(1);

  private final LogConfig config;
  private final Machine machine;
  private final Checkpoints checkpoints;
  private final CheckpointCopy copy;
  private final AtomicBoolean requested = new AtomicBoolean();
  private long earliestNanos = System.nanoTime();
  private long inspectedNanos = System.nanoTime();

  Compactor(LogConfig config, Machine machine, Checkpoints checkpoints, CheckpointCopy copy) {
    this.config = config;
    this.machine = machine;
    this.checkpoints = checkpoints;
    this.copy = copy;
  }

  void request() {
    requested.set(true);
  }

  void step(Replica replica) throws IOException, InterruptedException {
    if (isDue(replica.applier()) || mustReplaceLatest()) {
      requested.set(false);
      earliestNanos = System.nanoTime() + PAUSE_AFTER_FAILURE.toNanos();
      replica.applier().checkpointInto(checkpoints);
      earliestNanos = System.nanoTime();
      copy.discardIncoming();
    }
    Collection<Checkpoint> onLoan = copy.onLoan(replica.followers()::matchIndex);
    checkpoints.sweep(onLoan);
    Checkpoint latest = checkpoints.latest();
    if (latest == null) return;
    long needed = replica.followers().reachedByAllInContact();
    for (Checkpoint lent : onLoan) needed = Math.min(needed, lent.getIndex());
    boolean spare = needed < latest.getIndex() && canAffordLog(latest);
    replica.followers().noteCheckpoint(latest.position(), spare ? needed : latest.getIndex());
    // A follower's next request names its last entry, so that one stays too.
    replica.purge(spare ? needed - 1 : latest.getIndex());
  }

  /**
   * The log behind a checkpoint is gone, so the machine may hold the only copy of one that is lost.
   */
  private boolean mustReplaceLatest() {
    if (System.nanoTime() - inspectedNanos < INSPECT_EVERY.toNanos()) return false;
    inspectedNanos = System.nanoTime();
    return checkpoints.isIncomplete() && config.hasRoomForControl(0);
  }

  private boolean isDue(Applier applier) {
    long backlogBytes = applier.backlogBytes();
    if (backlogBytes == 0 || System.nanoTime() - earliestNanos < 0) return false;
    long patienceNanos =
        config.checkpointIdle().toNanos() * (backlogBytes < SMALL_BACKLOG_BYTES ? 6 : 1);
    boolean idle = applier.idleNanos() > patienceNanos && !machine.busy();
    return (idle || requested.get() || backlogBytes >= dueBytes()) && config.hasRoomForControl(0);
  }

  /**
   * A restart reads the log after the checkpoint twice, and replays it in code that is not yet
   * compiled. So a small state, which is cheap to save and to copy, is saved sooner.
   */
  private long dueBytes() {
    Checkpoint latest = checkpoints.latest();
    long mostBytes = config.checkpointBytes();
    return Math.clamp(
        latest == null ? 0 : LOG_BYTES_A_STATE_BYTE * latest.bytes(), mostBytes / 4, mostBytes);
  }

  /**
   * Whether to keep log for a live follower that lags. The limit is generous: one that is cut off
   * from the log while it copies a checkpoint needs another, and may never catch up. But it gets
   * only a quarter of the room above the floor, which the site needs more.
   */
  private boolean canAffordLog(Checkpoint latest) throws IOException {
    long limitBytes = Math.max(64 * config.checkpointBytes(), 2 * latest.bytes());
    long logBytes = Disk.bytesUnder(RatisSettings.logFolder(config));
    long roomBytes = config.freeBytes().getAsLong() - config.floorBytes();
    return logBytes <= limitBytes && logBytes <= roomBytes / 3;
  }
}
