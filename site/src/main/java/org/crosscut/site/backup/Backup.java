package org.crosscut.site.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.crosscut.base.Levels;
import org.crosscut.base.Release;
import org.crosscut.base.files.ContentName;
import org.crosscut.base.files.Disk;
import org.crosscut.protocol.Json;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.audit.AuditFloor;
import org.crosscut.site.level.Raiser;
import org.crosscut.site.node.Home;

/**
 * A folder from which any voter of a site can start, and its file {@code backup.json}. It is laid
 * out as a data folder, with one checkpoint and no log after it, and has its {@link Sums}. It holds
 * no key but those of the watermarks.
 *
 * @param node the voter that gave it
 * @param takenAt it has all that the site had acknowledged by then
 * @param level the site's
 * @param files how many the sums list, beside this one
 */
public record Backup(
    String site, String node, Instant takenAt, String release, int level, int files, long bytes) {
  private static final String FILE = "backup.json";
  private static final String RESTORING = "restore.tmp";

  /** Has a running voter on this machine give one. {@code out} appears only once it is whole. */
  public static Backup take(NodeConfig voter, Path out) throws IOException {
    Path data = dataOf(voter);
    if (Files.exists(out)) throw new IOException(out + " exists. Name a new folder");
    if (out.toAbsolutePath().normalize().startsWith(data)) {
      throw new IOException(out + " is in the data folder, and would be lost with it");
    }
    return Order.give(
        data,
        staged -> {
          Path draft =
              Files.createTempDirectory(
                  Disk.createFolder(Disk.parent(out)), out.getFileName() + ".partial-");
          try {
            Backup taken = copyStaged(staged, draft);
            Disk.publish(draft, out);
            return taken;
          } finally {
            Disk.deleteTree(draft);
          }
        });
  }

  private static Backup copyStaged(Path staged, Path into) throws IOException {
    Map<String, String> sums = Sums.read(staged);
    Set<String> paths = new TreeSet<>(sums.keySet());
    filesUnder(staged).forEach(file -> paths.add(staged.relativize(file).toString()));
    paths.removeAll(Set.of(FILE, Sums.FILE));
    for (String path : paths) {
      String found = ContentName.of(copy(staged, path, into));
      if (!sums.computeIfAbsent(path, _ -> found).equals(found)) {
        throw new IOException(
            "the copy of %s does not match its checksum, so one of the two disks is bad"
                .formatted(path));
      }
    }
    Backup told = read(staged);
    Backup taken =
        new Backup(
            told.site,
            told.node,
            told.takenAt,
            told.release,
            told.level,
            sums.size(),
            Disk.bytesUnder(into));
    sums.put(FILE, ContentName.of(taken.write(into)));
    Sums.write(into, sums);
    return taken;
  }

  /** Reads every byte, and throws unless it is as it was taken. */
  public static Backup check(Path folder) throws IOException {
    Map<String, String> sums = Sums.read(folder);
    Backup backup = described(folder, sums);
    for (var each : sums.entrySet()) {
      requireSound(folder.resolve(each.getKey()), each.getValue(), folder.resolve(each.getKey()));
    }
    return backup;
  }

  /** What a backup says of itself. */
  public static Backup described(Path folder) throws IOException {
    return described(folder, Sums.read(folder));
  }

  /**
   * Fills a stopped voter's empty data folder. A backup that is not sound leaves it empty.
   *
   * @param isOwn whether it is known to be of the voter's cluster
   */
  public static Backup restore(Path folder, NodeConfig voter, boolean isOwn) throws IOException {
    Map<String, String> sums = Sums.read(folder);
    Backup backup = described(folder, sums);
    backup.requireFits(voter);
    if (!isOwn) {
      // Damage would look the same, and is the likelier cause.
      check(folder);
      throw new IOException(
          ("%s was taken under other keys than %s has, so it seems to be another cluster's, and"
                  + " nothing was changed. If it is this cluster's, and those keys were replaced since, add --new-keys")
              .formatted(folder, voter.name()));
    }
    requireEmpty(voter);
    Path data = Disk.createForOwner(dataOf(voter));
    Disk.keepPrivate(data);
    Path draft = data.resolve(RESTORING);
    Disk.deleteTree(draft);
    try {
      sums.remove(FILE);
      for (var each : sums.entrySet()) {
        requireSound(
            copy(folder, each.getKey(), draft), each.getValue(), folder.resolve(each.getKey()));
      }
      // It may name old keys. The voter writes its own as it starts.
      Files.deleteIfExists(draft.resolve(Home.FILE));
      if (backup.predatesLevel()) Disk.write(draft.resolve(Raiser.HOLD_FILE), new byte[0]);
      AuditFloor.raise(draft);
      handOver(draft, Files.getOwner(data));
      // The log comes last: before it, the folder is as good as empty, and known to be a copy.
      Path log = draft.resolve(NodeConfig.LOG_FOLDER);
      for (Path part : Disk.list(draft)) {
        if (!part.equals(log)) Disk.publish(part, data.resolve(draft.relativize(part)));
      }
      Disk.publish(log, data.resolve(NodeConfig.LOG_FOLDER));
    } finally {
      Disk.deleteTree(draft);
    }
    return backup;
  }

  /** Whether a restore holds the site's level. */
  public boolean predatesLevel() {
    return level < Levels.OFFERED.newest();
  }

  /** Throws if the voter's data folder holds anything. */
  public static void requireEmpty(NodeConfig voter) throws IOException {
    Path data = dataOf(voter);
    if (Files.notExists(data)) return;
    for (Path child : Disk.list(data.toRealPath())) {
      if (!child.endsWith(RESTORING) && !child.endsWith("lost+found")) {
        throw new IOException(
            ("%s is not empty, and nothing was changed. A site needs no backup while any voter has"
                    + " its data. If %s has none of use, stop it and set that folder aside")
                .formatted(data, voter.name()));
      }
    }
  }

  private void requireFits(NodeConfig voter) throws IOException {
    if (!site.equals(voter.site())) {
      throw new IOException(
          "this is a backup of %s, and %s is a voter of %s"
              .formatted(site, voter.name(), voter.site()));
    }
    if (level > Levels.OFFERED.newest()) {
      throw new IOException(
          "this backup is in a newer format: Crosscut %s took it at level %d, and %s takes only %s"
              .formatted(release, level, Release.VERSION, Levels.OFFERED));
    }
  }

  private static Path dataOf(NodeConfig node) throws IOException {
    if (!node.self().voter())
      throw new IOException(node.name() + " is a worker, and keeps no data");
    return Path.of(node.data());
  }

  private static Backup described(Path folder, Map<String, String> sums) throws IOException {
    requireSound(folder.resolve(FILE), sums.getOrDefault(FILE, ""), folder.resolve(FILE));
    Backup backup = read(folder);
    if (backup.files != sums.size() - 1) {
      throw new IOException(folder.resolve(Sums.FILE) + " is damaged: it lacks some files");
    }
    return backup;
  }

  private static Backup read(Path folder) throws IOException {
    return Json.read(Files.readAllBytes(folder.resolve(FILE)), Backup.class);
  }

  Path write(Path folder) throws IOException {
    Disk.write(folder.resolve(FILE), Json.pretty(this).getBytes(UTF_8));
    return folder.resolve(FILE);
  }

  private static void requireSound(Path file, String digest, Path blamed) throws IOException {
    if (!ContentName.of(file).equals(digest)) {
      throw new IOException(blamed + " is damaged: its checksum does not match");
    }
  }

  private static Path copy(Path from, String path, Path into) throws IOException {
    Path target = into.resolve(path);
    Path parent = Disk.createFolder(Disk.parent(target));
    Disk.sync(Files.copy(from.resolve(path), target));
    Disk.sync(parent);
    return target;
  }

  /** The command may run as root, and the node not. */
  private static void handOver(Path path, UserPrincipal owner) throws IOException {
    if (!Files.getOwner(path).equals(owner)) Files.setOwner(path, owner);
    for (Path child : Disk.list(path)) handOver(child, owner);
  }

  static List<Path> filesUnder(Path folder) throws IOException {
    List<Path> found = new ArrayList<>();
    for (Path child : Disk.list(folder)) {
      found.addAll(Files.isDirectory(child) ? filesUnder(child) : List.of(child));
    }
    return found;
  }
}
