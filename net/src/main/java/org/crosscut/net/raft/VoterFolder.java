package org.crosscut.net.raft;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's folder, locked and tied to that voter's name.
 *
 * <pre>
 * lock           held while the voter runs
 * owner          Envelope("log-owner", version 1) of string: the voter and the set of all voters
 * overrule       empty; an operator's order, valid for ten minutes from its modification time
 * probe          see {@link DiskWatch}
 * ratis/         see {@link LogFiles}
 * checkpoints/   see {@link Checkpoints}
 * incoming/      see {@link CheckpointCopy}
 * </pre>
 */
final class VoterFolder implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(VoterFolder.class);
  private static final String OVERRULE = "overrule";

  /** An order that a stopped voter never saw must not disarm one of its starts weeks later. */
  private static final Duration OVERRULE_LIFETIME = Duration.ofMinutes(10);

  private final Path folder;
  private final FileChannel lock;

  VoterFolder(LogConfig config) throws IOException {
    folder = Disk.createFolder(config.folder());
    lock =
        FileChannel.open(
            folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (!tryLock()) throw new IOException(folder + " is in use by a running node");
      claim(config.self() + " of " + config.voters().stream().sorted().toList());
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  static void overrule(Path folder) throws IOException {
    Disk.write(Disk.createFolder(folder).resolve(OVERRULE), new byte[0]);
  }

  boolean overruled() {
    long orderedMillis = folder.resolve(OVERRULE).toFile().lastModified();
    return orderedMillis != 0
        && Math.abs(System.currentTimeMillis() - orderedMillis) < OVERRULE_LIFETIME.toMillis();
  }

  void clearOverrule() throws IOException {
    if (Files.deleteIfExists(folder.resolve(OVERRULE))) Disk.sync(folder);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private boolean tryLock() throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return false;
    }
  }

  private void claim(String owner) throws IOException {
    Path file = folder.resolve("owner");
    if (Files.exists(file)) {
      try {
        String found = Envelope.read("log-owner", 1, Files.readAllBytes(file)).readString();
        if (found.equals(owner)) return;
        throw new IOException(
            "%s holds the log of %s, but this is %s".formatted(folder, found, owner));
      } catch (FormatException e) {
        LOG.warn("rewriting {}: {}", file, e.getMessage());
      }
    }
    Disk.write(file, Envelope.seal("log-owner", 1, new ByteWriter().writeString(owner).toArray()));
  }
}
