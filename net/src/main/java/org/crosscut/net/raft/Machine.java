package org.crosscut.net.raft;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.crosscut.base.codec.UnsupportedFormat;
import org.jspecify.annotations.Nullable;

/**
 * The state that a {@link ReplicatedLog} keeps equal on every voter. {@link #apply}, {@link
 * #checkpoint} and {@link #restore} never overlap, and each sees the effects of the one before.
 *
 * <p>An exception means that this copy of the state is broken. The log then restores the last
 * checkpoint, or another voter's, and replays from there. It never skips an entry, so an entry that
 * makes no sense must be answered with a reply and not with an exception.
 */
public interface Machine {
  /** Applies a committed entry, deterministically. Indexes rise, with gaps. Returns the reply. */
  byte[] apply(long index, byte[] entry);

  /**
   * Throws {@link UnsupportedFormat} if another release logged the entry. It is asked of each entry
   * on the disk before a start changes anything there, and must be quick.
   */
  default void checkFormat(byte[] entry) {}

  /**
   * Writes or hard-links files that hold the state so far. They must never change afterwards. The
   * log checksums and fsyncs them later, while entries are applied again.
   */
  void checkpoint(Path emptyFolder) throws IOException;

  /**
   * May come just before a {@link #checkpoint} into that folder, and the result is then closed just
   * after, on the same thread. Entries are applied during both, so slow work belongs there.
   */
  default Closeable prepareCheckpoint(Path emptyFolder) throws IOException {
    return () -> {};
  }

  /**
   * Throws if a file that {@link #checkpoint} gave has gone bad since it was written. The log's own
   * checksum would vouch for the damage, and the entries that could mend it would be deleted.
   * Called while entries are applied.
   */
  default void verify(Path file) throws IOException {}

  /**
   * Whether every use of this file of a checkpoint would notice damage to it, and report that. A
   * start then need not wait until it has been read through.
   */
  default boolean checksAsItReads(Path file) {
    return false;
  }

  /**
   * Replaces all state by a checkpoint's, or by the empty state for null. This comes first, and may
   * come again at any time. Until then the machine must leave its files from an earlier process
   * alone, since the log may find them to be the last. The folder is deleted later, so hard-link
   * the files that are kept.
   */
  void restore(@Nullable Path folder) throws IOException;

  /**
   * A fingerprint of what the voters must share outside the log. Those that differ in it neither
   * elect nor follow each other. It never changes while the log runs.
   */
  default String premise() {
    return "";
  }

  /**
   * Facts of the present state, by name. Any other state of the same history that has a name has
   * the same value for it, and one of another history is unlikely to. They tell whether the disks
   * of an earlier release hold the same log. Called right after {@link #restore}.
   */
  default Map<String, String> traits() {
    return Map.of();
  }

  /**
   * Why the state must not be read, whatever has been applied. Meanwhile this voter takes part in
   * the log, but is not said to be current or to lead. Called from any thread, and must not block.
   */
  default Optional<String> unreadable() {
    return Optional.empty();
  }

  /** Whether a checkpoint that is only due to idleness should wait. Called from any thread. */
  default boolean busy() {
    return false;
  }
}
