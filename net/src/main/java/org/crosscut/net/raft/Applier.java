package org.crosscut.net.raft;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.locks.ReentrantLock;
import org.crosscut.base.codec.UnsupportedFormat;

/** Lets entries and checkpoints take turns at a {@link Machine}, from one restore to the next. */
final class Applier {
  private final Machine machine;
  private final Path logFolder;

  /** Fair, so that a stream of entries cannot starve a checkpoint. */
  private final ReentrantLock machineLock = new ReentrantLock(true);

  private volatile History applied;
  private volatile boolean broken;
  private volatile long backlogBytes;
  private volatile long appliedNanos = System.nanoTime();

  /** The machine must have applied exactly that. */
  Applier(Machine machine, History applied, Path logFolder) {
    this.machine = machine;
    this.applied = applied;
    this.logFolder = logFolder;
  }

  History applied() {
    return applied;
  }

  /** Whether the machine is known to hold exactly the applied entries. */
  boolean sound() {
    return !broken;
  }

  void markBroken() {
    broken = true;
  }

  /** The amount of log applied since the last checkpoint. */
  long backlogBytes() {
    return backlogBytes;
  }

  long idleNanos() {
    return System.nanoTime() - appliedNanos;
  }

  byte[] apply(Entry entry) {
    byte[] data = entry.data();
    machineLock.lock();
    try {
      byte[] reply =
          data == null
              ? Peers.EMPTY
              : UnsupportedFormat.at(
                  "entry " + entry.index() + " of the log in " + logFolder,
                  () -> machine.apply(entry.index(), data));
      applied = applied.with(entry).committed();
      long grownBytes = backlogBytes + entry.costBytes();
      backlogBytes = grownBytes;
      appliedNanos = System.nanoTime();
      return reply;
    } catch (RuntimeException | Error e) {
      broken = true;
      throw e;
    } finally {
      machineLock.unlock();
    }
  }

  /** Takes a checkpoint. Entries wait for the machine's part only, not for checksums or syncs. */
  void checkpointInto(Checkpoints checkpoints) throws IOException {
    Path draft = checkpoints.startDraft();
    History taken;
    try (Closeable _ = machine.prepareCheckpoint(draft)) {
      machineLock.lock();
      try {
        if (broken) return;
        taken = applied;
        machine.checkpoint(draft);
        backlogBytes = 0;
      } finally {
        machineLock.unlock();
      }
    }
    checkpoints.publishDraft(checkpoints.describeDraft(taken, machine));
  }
}
