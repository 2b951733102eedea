package org.crosscut.net.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.crosscut.base.codec.UnsupportedFormat;
import org.crosscut.base.files.Disk;
import org.jspecify.annotations.Nullable;

/** A {@link Machine} as Ratis's state machine. After one failure it applies nothing more. */
final class Applier extends BaseStateMachine {
  /** The reply, by identity, once stopped. Ratis would log a trace for each failed entry. */
  static final Message NOT_APPLIED = () -> ByteString.EMPTY;

  /** What an entry costs at a restart besides its bytes, so that tiny ones are bounded too. */
  private static final int ENTRY_OVERHEAD_BYTES = 512;

  /** Longer than a tick of the file system's clock. */
  private static final long TIMESTAMP_SLACK_MILLIS = 20;

  private final Machine machine;
  private final VoterFolder folder;
  private final Path logFolder;
  private final Consumer<Throwable> onFailure;

  /** Fair, so that a stream of entries cannot starve a checkpoint. */
  private final ReentrantLock machineLock = new ReentrantLock(true);

  private final Object progress = new Object();
  private volatile @Nullable Checkpoint checkpoint;
  private volatile History history;
  private volatile boolean stopped;
  private volatile boolean broken;
  private volatile long offeredIndex;
  private volatile long backlogBytes;
  private volatile long appliedNanos = System.nanoTime();
  private long folderSyncedMillis;
  private long folderModifiedMillis;

  /** The machine must be in the checkpoint's state. */
  Applier(
      Machine machine,
      @Nullable Checkpoint restored,
      VoterFolder folder,
      Path logFolder,
      Consumer<Throwable> onFailure) {
    this.machine = machine;
    this.folder = folder;
    this.logFolder = logFolder;
    this.onFailure = onFailure;
    checkpoint = restored;
    history = restored == null ? History.NONE : restored.history();
    if (restored != null) setLastAppliedTermIndex(restored.position());
    offeredIndex = getLastAppliedTermIndex().getIndex();
  }

  /** The amount of log applied since the last checkpoint. */
  long backlogBytes() {
    return backlogBytes;
  }

  /**
   * That of the applied entries and those after them. It ends early if the log changes meanwhile.
   */
  History historyUpTo(long lastIndex, RaftLog log) {
    long committedIndex = folder.mark().index();
    History known = history;
    for (long index = known.lastIndex() + 1; index <= lastIndex; index++) {
      TermIndex position = log.getTermIndex(index);
      if (position == null) break;
      try {
        LogEntryProto entry = known.namesLeaderOf(position.getTerm()) ? null : log.get(index);
        known = entry == null ? known.with(position) : known.with(entry);
      } catch (RaftLogIOException e) {
        if (log.getTermIndex(index) != null) onFailure.accept(e);
        break;
      }
    }
    return known.committedTo(committedIndex);
  }

  History applied() {
    return history;
  }

  /** Whether the machine is known to hold exactly the applied entries. */
  boolean sound() {
    return !broken;
  }

  void markBroken() {
    broken = true;
  }

  long idleNanos() {
    return System.nanoTime() - appliedNanos;
  }

  /** The last index that Ratis has handed over, whether it was applied or refused. */
  long offeredIndex() {
    return offeredIndex;
  }

  /** Takes a checkpoint. Entries wait for the machine's part only, not for checksums or syncs. */
  void checkpointInto(Checkpoints checkpoints) throws IOException {
    Path draft = checkpoints.startDraft();
    History applied;
    machineLock.lock();
    try {
      if (stopped) return;
      applied = history;
      machine.checkpoint(draft);
      backlogBytes = 0;
    } finally {
      machineLock.unlock();
    }
    Checkpoint taken = checkpoints.describeDraft(applied, machine);
    checkpoints.publishDraft(taken);
    checkpoint = taken;
  }

  /** Waits until a committed position is applied. */
  boolean awaitApplied(TermIndex goal, long deadlineNanos) throws InterruptedException {
    synchronized (progress) {
      while (!Positions.reaches(getLastAppliedTermIndex(), goal)) {
        long leftNanos = deadlineNanos - System.nanoTime();
        if (stopped || leftNanos <= 0) return false;
        TimeUnit.NANOSECONDS.timedWait(progress, leftNanos);
      }
    }
    return true;
  }

  /** Returns once the machine is not in use, and never will be again. */
  void stop() {
    stopped = true;
    machineLock.lock();
    machineLock.unlock();
    signalProgress();
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    machineLock.lock();
    try {
      if (stopped) return CompletableFuture.completedFuture(NOT_APPLIED);
      if (entry.getIndex() > folder.mark().index()) folder.mark().advance(committedIndex());
      byte[] bytes = entry.getStateMachineLogEntry().getLogData().toByteArray();
      byte[] reply =
          UnsupportedFormat.at(
              "entry " + entry.getIndex() + " of the log in " + logFolder,
              () -> apply(entry.getIndex(), bytes));
      advance(history.with(entry), bytes.length);
      return CompletableFuture.completedFuture(
          Message.valueOf(UnsafeByteOperations.unsafeWrap(reply)));
    } catch (IOException | RuntimeException | Error e) {
      // Ratis would go on to the next entry, and this voter would differ from the others for good.
      stopped = true;
      onFailure.accept(e);
      return CompletableFuture.completedFuture(NOT_APPLIED);
    } finally {
      offeredIndex = entry.getIndex();
      machineLock.unlock();
    }
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    machineLock.lock();
    try {
      if (!stopped) advance(history.with(TermIndex.valueOf(term, index)), 0);
    } finally {
      offeredIndex = index;
      machineLock.unlock();
    }
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return checkpoint;
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    onFailure.accept(cause);
  }

  /**
   * Runs before each sync of the log. Ratis never syncs the log's folder, so a power cut could lose
   * the name of a new segment along with every acknowledged entry in it.
   */
  @Override
  public CompletableFuture<Void> flush(long index) {
    try {
      folder.checkInPlace();
      long modifiedMillis = Files.getLastModifiedTime(logFolder).toMillis();
      if (modifiedMillis != folderModifiedMillis
          || Math.abs(folderSyncedMillis - modifiedMillis) < TIMESTAMP_SLACK_MILLIS) {
        folderModifiedMillis = modifiedMillis;
        folderSyncedMillis = System.currentTimeMillis();
        Disk.sync(logFolder);
      }
      return CompletableFuture.allOf();
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private byte[] apply(long index, byte[] entry) {
    try {
      return machine.apply(index, entry);
    } catch (RuntimeException | Error e) {
      broken = true;
      throw e;
    }
  }

  /** Ratis commits here only what it has synced here. */
  private long committedIndex() throws IOException {
    return getServer().join().getDivision(RatisSettings.GROUP).getRaftLog().getLastCommittedIndex();
  }

  private void advance(History applied, int entryBytes) {
    history = applied.committed();
    updateLastAppliedTermIndex(applied.last());
    long grownBytes = backlogBytes + entryBytes + ENTRY_OVERHEAD_BYTES;
    backlogBytes = grownBytes;
    appliedNanos = System.nanoTime();
    signalProgress();
  }

  private void signalProgress() {
    synchronized (progress) {
      progress.notifyAll();
    }
  }
}
