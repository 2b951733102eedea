package org.crosscut.net.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Tries the folders that a voter writes to beside its log, one at a time. Any of them may fail
 * while the log still works. The voter can then vote and save, but should not lead.
 */
final class FolderProbes {
  static final Duration EVERY = Duration.ofMillis(400);

  /** Longer than for the log: a new file's sync may wait behind a round's gigabytes. */
  private static final Duration HANG = Duration.ofSeconds(15);

  private record Folder(Path path, Set<FolderUse> uses) {}

  private record Probe(Folder folder, long number) {}

  private final List<Folder> folders = new CopyOnWriteArrayList<>();
  private final Map<Folder, String> failures = new ConcurrentHashMap<>();
  private long probes;
  private volatile @Nullable Probe unfinished;
  private long lookedAt;
  private volatile int looks;

  void add(Path folder, FolderUse... uses) {
    folders.add(new Folder(folder, Set.of(uses)));
  }

  /** Tries the next folder, however long that takes. One thread calls it. */
  void probeNext() {
    if (folders.isEmpty()) return;
    Probe probe = new Probe(folders.get(Math.floorMod(++probes, folders.size())), probes);
    unfinished = probe;
    try {
      run(probe);
      failures.remove(probe.folder);
    } catch (NoSuchFileException missing) {
      if (probe.folder.uses.contains(FolderUse.REMADE)) failures.remove(probe.folder);
      else failures.put(probe.folder, "has lost " + nameOf(probe.folder) + "; restart this voter");
    } catch (IOException e) {
      failures.put(probe.folder, "fails in " + nameOf(probe.folder) + ": " + e);
    } finally {
      unfinished = null;
    }
  }

  /** Counts one {@link DiskWatch#LOOK_EVERY} against the unfinished probe. Touches no disk. */
  void look() {
    Probe probe = unfinished;
    int before = looks;
    looks = probe != null && probe.number == lookedAt ? before + 1 : 0;
    if (probe != null) lookedAt = probe.number;
  }

  /** What the disk does wrong, as the end of a sentence. */
  Optional<String> trouble() {
    Probe probe = unfinished;
    Duration waited = DiskWatch.LOOK_EVERY.multipliedBy(looks);
    if (probe != null && waited.compareTo(HANG) >= 0) {
      return Optional.of(
          "has not finished a write in %s for %d s"
              .formatted(nameOf(probe.folder), waited.toSeconds()));
    }
    return failures.values().stream().sorted().findFirst();
  }

  private static String nameOf(Folder folder) {
    return folder.path.getFileName() + "/";
  }

  /** The file loses its name as it is made, so the folder's owner does not meet it. */
  private static void run(Probe probe) throws IOException {
    Path name = probe.folder.path.resolve("probe");
    try (FileChannel file = FileChannel.open(name, CREATE, READ, WRITE, DELETE_ON_CLOSE)) {
      file.write(ByteBuffer.allocate(Long.BYTES).putLong(0, probe.number));
      if (probe.folder.uses.contains(FolderUse.SYNCED)) file.force(false);
      ByteBuffer back = ByteBuffer.allocate(Long.BYTES);
      file.position(0).read(back);
      if (back.getLong(0) != probe.number) throw new IOException("it gives back other bytes");
    }
  }
}
