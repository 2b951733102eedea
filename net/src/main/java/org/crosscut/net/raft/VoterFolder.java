package org.crosscut.net.raft;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.Disk;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's folder, locked and tied to that voter's name.
 *
 * <pre>
 * lock           held while the voter runs
 * owner          Envelope("log-owner", version 1) of string: the voter, and all voters if they
 *                had never changed, since no entry then says who they are
 * lineage        Envelope("log-lineage", version 1) of {@link Lineage}; absent before 0.4
 * floor          Envelope("log-floor", version 1) of Position: that of the last admission
 * committed      see {@link CommitMark}
 * overrule       empty; an operator's order, valid for ten minutes from its modification time
 * probe          see {@link DiskWatch}
 * ratis/         see {@link LogFiles}
 * checkpoints/   see {@link Checkpoints}
 * incoming/      see {@link CheckpointCopy}
 * set-aside-ID/  laid out like this folder, and left for an operator: what an overrule gave up, a
 *                state that no disk had, or an earlier release's log that may be another site's
 * </pre>
 */
final class VoterFolder implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(VoterFolder.class);
  private static final String OVERRULE = "overrule";
  private static final List<String> ENTRIES = List.of("ratis", "checkpoints");

  /** An order that a stopped voter never saw must not disarm one of its starts weeks later. */
  private static final Duration OVERRULE_LIFETIME = Duration.ofMinutes(10);

  private final Path folder;
  private final LogConfig config;
  private final CommitMark mark;
  private volatile Lock lock;

  /** The file is held open, so no other can get its key. */
  private record Lock(FileChannel channel, @Nullable Object fileKey) {}

  VoterFolder(LogConfig config) throws IOException {
    folder = config.folder();
    this.config = config;
    mark = new CommitMark(config);
    lock = take(config);
  }

  CommitMark mark() {
    return mark;
  }

  /** Whether the path now leads to another folder than the one that was locked, or to none. */
  boolean swapped() throws IOException {
    try {
      return !Objects.equals(lock.fileKey, keyOfLock(folder));
    } catch (NoSuchFileException gone) {
      return true;
    }
  }

  boolean isInPlace() {
    try {
      return !swapped();
    } catch (IOException unknown) {
      return false;
    }
  }

  /** Takes the folder that has been put in this one's place. */
  void retake() throws IOException {
    Lock old = lock;
    lock = take(config);
    old.channel.close();
  }

  /** Throws unless writes to the files that a replica holds open still end up in this folder. */
  void checkInPlace() throws IOException {
    if (swapped()) throw new IOException(folder + " was swapped under the running node");
    mark.check();
  }

  /** Null if the record is damaged, or is gone although the mark that came after it is not. */
  @Nullable Lineage lineage() throws IOException {
    try {
      Path file = folder.resolve("lineage");
      return Lineage.read(Envelope.read(file, "log-lineage", 1, Disk.salvage(file)));
    } catch (NoSuchFileException none) {
      return mark.exists() ? null : Lineage.NONE;
    } catch (FormatException e) {
      LOG.warn("the lineage in {} will be taken from the other voters: {}", folder, e.getMessage());
      return null;
    }
  }

  void adopt(Lineage lineage) throws IOException {
    writeLineage(folder, lineage);
  }

  static void writeLineage(Path folder, Lineage lineage) throws IOException {
    byte[] bytes = lineage.write(new ByteWriter()).toArray();
    Disk.write(folder.resolve("lineage"), Envelope.seal("log-lineage", 1, bytes));
  }

  /** NONE if there is no record of it. */
  Position floor() throws IOException {
    try {
      Path file = folder.resolve("floor");
      return Position.read(Envelope.read(file, "log-floor", 1, Disk.salvage(file)));
    } catch (NoSuchFileException | FormatException none) {
      return Position.NONE;
    }
  }

  void noteFloor(Position floor) throws IOException {
    byte[] bytes = floor.write(new ByteWriter()).toArray();
    Disk.write(folder.resolve("floor"), Envelope.seal("log-floor", 1, bytes));
  }

  /** Leaves no entries, yet deletes none. Returns where they are. */
  Path setAside() throws IOException {
    Path aside = newAside(UUID.randomUUID().toString());
    for (String part : ENTRIES) {
      if (Files.exists(folder.resolve(part))) Files.move(folder.resolve(part), aside.resolve(part));
    }
    Disk.sync(aside);
    Disk.createFolder(folder.resolve("checkpoints"));
    return aside;
  }

  /** Keeps the entries as they are, under other names too. Returns where. */
  Path linkAside() throws IOException {
    Path aside = newAside(UUID.randomUUID().toString());
    for (String part : ENTRIES) link(folder.resolve(part), aside.resolve(part));
    link(folder.resolve("lineage"), aside.resolve("lineage"));
    Disk.sync(aside);
    return aside;
  }

  Path newAside(String id) throws IOException {
    return Disk.createFolder(folder.resolve("set-aside-" + id));
  }

  private static void link(Path from, Path to) throws IOException {
    if (Files.isRegularFile(from)) Files.createLink(to, from);
    if (!Files.isDirectory(from)) return;
    Files.createDirectory(to);
    for (Path child : Disk.list(from)) link(child, to.resolve(from.relativize(child)));
    Disk.sync(to);
  }

  static void overrule(Path folder) throws IOException {
    Disk.write(Disk.createForOwner(folder.toAbsolutePath()).resolve(OVERRULE), new byte[0]);
  }

  boolean overruled() {
    return isOverruled(folder);
  }

  static boolean isOverruled(Path folder) {
    long orderedMillis = folder.resolve(OVERRULE).toFile().lastModified();
    return orderedMillis != 0
        && Math.abs(System.currentTimeMillis() - orderedMillis) < OVERRULE_LIFETIME.toMillis();
  }

  void clearOverrule() throws IOException {
    if (Files.deleteIfExists(folder.resolve(OVERRULE))) Disk.sync(folder);
  }

  @Override
  public void close() throws IOException {
    lock.channel.close();
  }

  private static Lock take(LogConfig config) throws IOException {
    Path folder = config.folder();
    Path file = Disk.createFolder(folder).resolve("lock");
    FileChannel lock = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (!tryLock(lock)) throw new IOException(folder + " is in use by a running node");
      claim(config);
      return new Lock(lock, keyOfLock(folder));
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  private static @Nullable Object keyOfLock(Path folder) throws IOException {
    return Files.readAttributes(folder.resolve("lock"), BasicFileAttributes.class).fileKey();
  }

  private static boolean tryLock(FileChannel lock) throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return false;
    }
  }

  private static void claim(LogConfig config) throws IOException {
    Path folder = config.folder();
    VoterSet voters = config.voters();
    String owner =
        config.self()
            + (voters.number() > 0 ? "" : " of " + voters.voters().stream().sorted().toList());
    Path file = folder.resolve("owner");
    if (Files.exists(file)) {
      try {
        String found = Envelope.read(file, "log-owner", 1, Disk.salvage(file)).readString();
        String name = found.replaceFirst(" of \\[.*", "");
        if (found.equals(owner) || found.equals(config.self()) || name.equals(owner)) return;
        // A backup may be that of a voter that has been removed since.
        if (!voters.removed().contains(name) || !isOverruled(folder)) {
          throw new IOException(
              "%s holds the log of %s, but this is %s".formatted(folder, found, owner));
        }
      } catch (FormatException e) {
        LOG.warn("rewriting {}: {}", file, e.getMessage());
      }
    }
    Disk.write(file, Envelope.seal("log-owner", 1, new ByteWriter().writeString(owner).toArray()));
  }
}
