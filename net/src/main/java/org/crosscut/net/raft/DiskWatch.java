package org.crosscut.net.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Knows whether a voter's disk is full, failing or hung, without waiting for it. One thread keeps
 * syncing a probe, so that an idle voter finds out too. Another, which touches no disk, counts how
 * long that probe or the log's own write has been waiting.
 */
final class DiskWatch {
  static final Duration PROBE_EVERY = Duration.ofMillis(1500);
  static final Duration LOOK_EVERY = Duration.ofMillis(500);

  /** Five seconds. They are counted in looks, so that a pause of the process is not a hang. */
  private static final int LOOKS_TO_HANG = 10;

  /** A batch may wait for two syncs, and fails after five seconds. */
  private static final int LOOKS_OF_A_SLOW_PROBE = 4;

  /** Any disk is slow now and then. */
  private static final int SLOW_PROBES_IN_A_ROW = 4;

  /** Counts the looks at which one write was unfinished. */
  private static final class Wait {
    private OptionalLong write = OptionalLong.empty();
    private int looks;

    int look(OptionalLong unfinished) {
      looks = unfinished.isPresent() && unfinished.equals(write) ? looks + 1 : 0;
      write = unfinished;
      return looks;
    }
  }

  private final LogConfig config;
  private final Wait forProbe = new Wait();
  private final Wait forLog = new Wait();
  private final FolderProbes folders = new FolderProbes();
  private final FolderProbes optionalFolders = new FolderProbes();
  private long probes;
  private volatile OptionalLong unfinishedProbe = OptionalLong.empty();
  private volatile @Nullable IOException probeFailure;
  private volatile int waitingLooks;
  private volatile int slowProbes;
  private final AtomicInteger looksAtProbe = new AtomicInteger();
  private volatile long freeBytes = Long.MAX_VALUE;

  DiskWatch(LogConfig config) {
    this.config = config;
  }

  /** The voter's other folders. Their troubles count as the disk's, but never as {@link #hung}. */
  FolderProbes folders() {
    return folders;
  }

  /** Those that are {@link FolderUse#OPTIONAL}. Their troubles do not count as the disk's. */
  FolderProbes optionalFolders() {
    return optionalFolders;
  }

  /** Writes and syncs a few bytes, and makes a file, however long that takes. */
  void probe() {
    probe(this::writeProbe);
  }

  void probe(Run.Task write) {
    unfinishedProbe = OptionalLong.of(++probes);
    looksAtProbe.set(0);
    freeBytes = config.freeBytes().getAsLong();
    try {
      write.run();
      probeFailure = null;
    } catch (IOException e) {
      probeFailure = e;
    } finally {
      unfinishedProbe = OptionalLong.empty();
      int before = slowProbes;
      slowProbes = looksAtProbe.get() > LOOKS_OF_A_SLOW_PROBE ? before + 1 : 0;
    }
  }

  private void writeProbe() throws IOException {
    try (FileChannel file = FileChannel.open(config.folder().resolve("probe"), CREATE, WRITE)) {
      file.write(ByteBuffer.allocate(Long.BYTES).putLong(0, probes));
      file.force(false);
    }
    // A disk that is out of inodes takes that write, and no new file.
    Files.delete(Files.write(config.folder().resolve("probe.new"), new byte[0]));
  }

  /** {@code unfinishedWrite} numbers the write to the log that is under way, if any. */
  void look(OptionalLong unfinishedWrite) {
    waitingLooks = Math.max(forProbe.look(unfinishedProbe), forLog.look(unfinishedWrite));
    looksAtProbe.incrementAndGet();
    folders.look();
    optionalFolders.look();
  }

  /** As of the last probe, since a network disk that hangs does not even say how full it is. */
  boolean nearlyFull() {
    return freeBytes < config.floorBytes();
  }

  boolean hung() {
    return waitingLooks >= LOOKS_TO_HANG;
  }

  Optional<String> optionalTrouble() {
    return optionalFolders.trouble().map(fault -> "the disk of " + config.self() + " " + fault);
  }

  /** Why this disk cannot take data now, if it cannot. */
  Optional<String> trouble() {
    String disk = "the disk of " + config.self();
    if (hung()) {
      long seconds = LOOK_EVERY.multipliedBy(waitingLooks).toSeconds();
      return Optional.of("%s has not finished a write for %d s".formatted(disk, seconds));
    }
    if (nearlyFull()) {
      return Optional.of(
          "%s is nearly full: %d MiB are free, and it takes no transfers below %d"
              .formatted(disk, freeBytes >> 20, config.floorBytes() >> 20));
    }
    return Optional.ofNullable(probeFailure)
        .map(e -> "fails: " + e.getMessage())
        .or(folders::trouble)
        .or(() ->
            Optional.of("is slow: each sync takes over 2 s")
                .filter(_ -> slowProbes >= SLOW_PROBES_IN_A_ROW))
        .map(fault -> disk + " " + fault);
  }
}
