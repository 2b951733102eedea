package org.crosscut.net.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.crosscut.base.files.Disk;

/** Decides when to take a checkpoint, and how much of the log to delete behind it. */
final class Compactor {
  /** So little log is not worth a checkpoint until it has been idle several times as long. */
  private static final long SMALL_BACKLOG_BYTES = 16 << 10;

  private static final int LOG_BYTES_A_STATE_BYTE = 4;

  /** A failed checkpoint restarts the voter, which must then get some work done. */
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(30);

  private static final Duration FLOWING = Duration.ofMillis(100);

  private final LogConfig config;
  private final Machine machine;
  private final Checkpoints checkpoints;
  private final CheckpointCopy copy;
  private final AtomicBoolean requested = new AtomicBoolean();
  private long earliestNanos = System.nanoTime();
  private boolean latestIsLost;
  private boolean wasLong;

  Compactor(LogConfig config, Machine machine, Checkpoints checkpoints, CheckpointCopy copy) {
    this.config = config;
    this.machine = machine;
    this.checkpoints = checkpoints;
    this.copy = copy;
  }

  void request() {
    requested.set(true);
  }

  /**
   * The log behind a checkpoint is gone, so the machine holds the only copy of one that is lost.
   */
  void replaceLatest() {
    latestIsLost = true;
  }

  void checkpointIfDue(Applier applier) throws IOException {
    boolean replaces = latestIsLost && config.hasRoomForControl(0);
    latestIsLost = false;
    if (!replaces && !isDue(applier)) return;
    requested.set(false);
    wasLong = false;
    earliestNanos = System.nanoTime() + PAUSE_AFTER_FAILURE.toNanos();
    applier.checkpointInto(checkpoints);
    earliestNanos = System.nanoTime();
    copy.discardIncoming();
  }

  /** See {@link Storage#tidy}. */
  long tidy(long neededIndex, Map<String, Long> matchIndexes) throws IOException {
    Collection<Checkpoint> onLoan =
        copy.onLoan(voter -> matchIndexes.getOrDefault(voter, Position.NONE.index()));
    checkpoints.sweep(onLoan);
    Checkpoint latest = checkpoints.latest();
    if (latest == null) return Position.NONE.index();
    long needed = neededIndex;
    for (Checkpoint lent : onLoan) needed = Math.min(needed, lent.index());
    return needed < latest.index() && canAffordLog(latest) ? needed : latest.index();
  }

  private boolean isDue(Applier applier) {
    long backlogBytes = applier.backlogBytes();
    if (backlogBytes == 0 || System.nanoTime() - earliestNanos < 0) return false;
    long patienceNanos =
        config.checkpointIdle().toNanos() * (backlogBytes < SMALL_BACKLOG_BYTES ? 6 : 1);
    boolean idle = applier.idleNanos() > patienceNanos && !machine.busy();
    return (idle || requested.get() || isDueBySize(applier)) && config.hasRoomForControl(0);
  }

  /**
   * No checkpoint replaces one at the log's last entry. So unless entries keep coming, it waits for
   * a busy machine, whose old files it would keep on the disk.
   */
  private boolean isDueBySize(Applier applier) {
    boolean flowing = wasLong && applier.idleNanos() < FLOWING.toNanos();
    wasLong = applier.backlogBytes() >= dueBytes();
    return wasLong && (flowing || applier.backlogBytes() / 2 >= dueBytes() || !machine.busy());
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
    long logBytes = Disk.bytesUnder(LogFiles.folderOf(config));
    long roomBytes = config.freeBytes().getAsLong() - config.floorBytes();
    return logBytes <= limitBytes && logBytes <= roomBytes / 3;
  }
}
