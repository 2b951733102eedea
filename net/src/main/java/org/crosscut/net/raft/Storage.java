package org.crosscut.net.raft;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A voter's disk and its machine. Each method is called in the {@link Host.Lane} that it names, or
 * else among the chores. From {@link #load} to {@link #open} no other lane has work.
 */
interface Storage {
  /**
   * What a disk holds.
   *
   * @param history of the intact entries, and how far they are known to be committed
   * @param floor that of the last admission
   * @param lineage null if its record is damaged
   * @param damage why entries that were once durable are missing
   * @param doubted whether it is another folder than at the last admission, or has less than the
   *     machine, which was then left alone
   */
  record Found(
      long term,
      History history,
      Position checkpoint,
      Position floor,
      @Nullable Lineage lineage,
      @Nullable String damage,
      boolean doubted) {}

  /** {@code swapped} is whether the folder is no longer the one that was loaded. */
  record Look(boolean overruled, boolean swapped, boolean hasRoom) {}

  sealed interface Write {}

  record Add(Entry entry) implements Write {}

  /** Drops the entries from that index on. */
  record Truncate(long index) implements Write {}

  /** Lets go of the entries up to that index, which a checkpoint covers. */
  record Purge(long index) implements Write {}

  record SaveTerm(long term) implements Write {}

  /** Closes the log if it is open, and reads the disk. It gives nothing up. */
  Found load() throws IOException;

  Look look() throws IOException;

  /** Sets the machine's state aside, unless one of these has all that it has applied. */
  void keepUnlessIn(List<History> logs);

  /** Moves a log that may be another site's, or that the site has given up, out of the way. */
  void setAside() throws IOException;

  void admit(Survey.Admit admitted) throws IOException;

  /** Drops what is torn or damaged, saves the term, and readies the log and the machine. */
  void open(long term) throws IOException;

  void clearOverrule() throws IOException;

  /** Throws if writes no longer end up in the voter's folder, or a part of the log is gone. */
  void check() throws IOException;

  void checkpointIfDue() throws IOException;

  /**
   * Deletes old checkpoints, and says up to which index the log may go.
   *
   * @param neededIndex what every follower in contact has reached
   * @param matchIndexes by follower
   */
  long tidy(long neededIndex, Map<String, Long> matchIndexes) throws IOException;

  /** Takes that voter's latest checkpoint, if it is newer and that voter serves the same log. */
  boolean copyCheckpoint(String voter, long appliedIndex) throws IOException;

  /** In the lane of writes. All of them are durable when it returns. */
  void write(List<Write> writes) throws IOException;

  /** In the lane of reads. Durable entries from that index on, or none if it is gone. */
  List<Entry> read(long firstIndex, long lastIndex, int enoughBytes) throws IOException;

  /** In the lane of applies. The log is durable and committed up to {@code committedIndex}. */
  byte[] apply(Entry entry, long committedIndex) throws IOException;

  /** In a turn, and without waiting. */
  boolean hung();

  /** In a turn, and without waiting: why the disk cannot take data, if it cannot. */
  Optional<String> trouble();
}
