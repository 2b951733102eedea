package org.crosscut.net.raft;

import static java.util.Comparator.comparingLong;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.UnsupportedFormat;
import org.crosscut.base.files.ContentName;
import org.crosscut.base.files.Disk;
import org.jspecify.annotations.Nullable;

/**
 * A voter's checkpoints on disk. One thread writes, and any may read.
 *
 * <pre>
 * INDEX/manifest   a {@link Checkpoint}; the index has 19 digits
 * INDEX/files/     the machine's files
 * draft/           the same, until every byte is durable
 * </pre>
 */
final class Checkpoints {
  private final Path folder;
  private final Path draft;
  private volatile @Nullable Checkpoint latest;

  /** A sync has failed, perhaps of a file that the machine still has. No later one writes it. */
  private boolean syncFailed;

  /** Whether this process has made the latest durable. One that it found may be a fresh copy. */
  private boolean isLatestSynced;

  private boolean loaded;
  private final List<Checkpoint.Part> unchecked = new ArrayList<>();

  Checkpoints(Path voterFolder) throws IOException {
    folder = Disk.createFolder(voterFolder.resolve("checkpoints"));
    draft = folder.resolve("draft");
    // A process that was killed may have left a name that is not yet durable.
    Disk.sync(folder);
  }

  Path folder() {
    return folder;
  }

  @Nullable Checkpoint latest() {
    return latest;
  }

  Position position() {
    return history().last();
  }

  History history() {
    Checkpoint checkpoint = latest;
    return checkpoint == null ? History.NONE : checkpoint.history();
  }

  Path fileOf(Checkpoint checkpoint, Checkpoint.Part part) {
    return folderOf(checkpoint).resolve("files").resolve(part.path());
  }

  /**
   * Finds the newest checkpoint, and checks it. If this throws, there is no latest.
   *
   * <p>A process's first load reads only about {@code quickBytes}, smallest files first. Of the
   * rest it leaves those to the {@link Scrub} that the machine checks as it reads them. A later
   * load may be due to damage, so it reads every byte.
   */
  void load(Machine machine, long quickBytes) throws IOException {
    latest = null;
    long leftBytes = loaded ? Long.MAX_VALUE : quickBytes;
    loaded = true;
    isLatestSynced = false;
    List<Path> found =
        Disk.list(folder).stream()
            .filter(child -> String.valueOf(child.getFileName()).matches("\\d{19}"))
            .toList();
    if (found.isEmpty()) return;
    Path manifest = found.getLast().resolve("manifest");
    Checkpoint checkpoint =
        UnsupportedFormat.at(manifest, () -> Checkpoint.decode(Files.readAllBytes(manifest)));
    List<Checkpoint.Part> checked = new ArrayList<>();
    for (Checkpoint.Part part :
        checkpoint.parts().stream().sorted(comparingLong(Checkpoint.Part::bytes)).toList()) {
      Path file = fileOf(checkpoint, part);
      leftBytes -= part.bytes();
      boolean waits =
          leftBytes < 0 && machine.checksAsItReads(file) && file.toFile().length() == part.bytes();
      (waits ? unchecked : checked).add(part);
    }
    Optional<Checkpoint.Part> damaged =
        checked.parallelStream()
            .filter(part -> !ContentName.matches(fileOf(checkpoint, part), part.contentName()))
            .findFirst();
    if (damaged.isPresent()) {
      throw new IOException(fileOf(checkpoint, damaged.get()) + " is missing or damaged");
    }
    latest = checkpoint;
  }

  /** What the first load did not read. */
  List<Checkpoint.Part> unchecked() {
    return unchecked;
  }

  /** Gives the latest checkpoint to the machine. If this throws, there is no latest. */
  void restore(Machine machine) throws IOException {
    Checkpoint checkpoint = latest;
    latest = null;
    machine.restore(
        checkpoint == null ? null : Files.createDirectories(folderOf(checkpoint).resolve("files")));
    syncFailed = false;
    latest = checkpoint;
  }

  /** Takes a checkpoint of a machine that is applying nothing. */
  void take(Machine machine, History applied) throws IOException {
    machine.checkpoint(startDraft());
    publishDraft(describeDraft(applied, machine));
  }

  /** Whether some file of the latest checkpoint is gone. */
  boolean isIncomplete() {
    Checkpoint checkpoint = latest;
    return checkpoint != null
        && Stream.concat(
                Stream.of(folderOf(checkpoint).resolve("manifest")),
                checkpoint.parts().stream().map(part -> fileOf(checkpoint, part)))
            .anyMatch(Files::notExists);
  }

  /**
   * An empty folder for the files of the next checkpoint. Its manifest lists whatever is there in
   * the end, so it is made first: a deletion that takes some of the files then takes it too.
   */
  Path startDraft() throws IOException {
    Disk.createFolder(folder);
    Disk.deleteTree(draft);
    Files.createFile(Files.createDirectory(draft).resolve("manifest"));
    return Files.createDirectory(draft.resolve("files"));
  }

  /**
   * The manifest of the draft, once the machine has vouched for each new file. Files linked from
   * the latest checkpoint are not read again.
   */
  Checkpoint describeDraft(History history, Machine machine) throws IOException {
    Map<Path, String> known = linkedFromLatest();
    Path files = draft.resolve("files");
    List<Checkpoint.Part> parts = new ArrayList<>();
    for (Path file : tree(files)) {
      if (Files.isDirectory(file)) continue;
      String name = known.containsKey(file) ? known.get(file) : nameIfSound(file, machine);
      parts.add(new Checkpoint.Part(files.relativize(file).toString(), Files.size(file), name));
    }
    return new Checkpoint(history, List.copyOf(parts));
  }

  /** The files that the draft shares with the latest checkpoint, and their content names. */
  private Map<Path, String> linkedFromLatest() throws IOException {
    Map<Path, String> known = new HashMap<>();
    Checkpoint previous = latest;
    Path files = draft.resolve("files");
    if (previous != null) {
      for (Checkpoint.Part part : previous.parts()) {
        Path file = files.resolve(part.path());
        Path earlier = fileOf(previous, part);
        if (Files.exists(file) && Files.exists(earlier) && Files.isSameFile(file, earlier)) {
          known.put(file, part.contentName());
        }
      }
    }
    return known;
  }

  /** The name is taken first, so that damage at any moment fails one check or the other. */
  private static String nameIfSound(Path file, Machine machine) throws IOException {
    String name = ContentName.of(file);
    try {
      machine.verify(file);
    } catch (FormatException e) {
      throw new IOException(file + " cannot go into a checkpoint: " + e.getMessage(), e);
    }
    return name;
  }

  /** Makes the draft durable, and then the latest checkpoint. */
  void publishDraft(Checkpoint checkpoint) throws IOException {
    Files.write(draft.resolve("manifest"), checkpoint.encode(), StandardOpenOption.WRITE);
    Map<Path, String> durable = isLatestSynced && !syncFailed ? linkedFromLatest() : Map.of();
    for (Path path : tree(draft)) {
      if (!durable.containsKey(path)) sync(path);
    }
    // Only a checkpoint that is lost or damaged is ever taken again.
    Disk.deleteTree(folderOf(checkpoint));
    Disk.publish(draft, folderOf(checkpoint));
    latest = checkpoint;
    isLatestSynced = true;
  }

  private void sync(Path path) throws IOException {
    if (syncFailed && Files.isRegularFile(path)) {
      Files.move(Files.copy(path, Disk.draftOf(path)), path, StandardCopyOption.ATOMIC_MOVE);
    }
    try {
      Disk.sync(path);
    } catch (IOException e) {
      syncFailed |= !(e instanceof NoSuchFileException);
      throw e;
    }
  }

  /**
   * Links a checkpoint into another voter's folder, and returns its files there with their content
   * names. This fails if it is swept meanwhile.
   */
  Map<Path, String> linkInto(Checkpoints other, Checkpoint checkpoint) throws IOException {
    Map<Path, String> linked = new HashMap<>();
    Path home = Files.createDirectories(other.folderOf(checkpoint));
    Files.write(home.resolve("manifest"), checkpoint.encode());
    for (Checkpoint.Part part : checkpoint.parts()) {
      Path file = other.fileOf(checkpoint, part);
      Files.createDirectories(Disk.parent(file));
      linked.put(Files.createLink(file, fileOf(checkpoint, part)), part.contentName());
    }
    return linked;
  }

  /** Deletes all but the latest checkpoint and those in use. */
  void sweep(Collection<Checkpoint> inUse) throws IOException {
    List<Path> unused = new ArrayList<>(Disk.list(folder));
    inUse.forEach(checkpoint -> unused.remove(folderOf(checkpoint)));
    Checkpoint newest = latest;
    if (newest != null) unused.remove(folderOf(newest));
    for (Path path : unused) Disk.deleteTree(path);
  }

  private Path folderOf(Checkpoint checkpoint) {
    String digits = Long.toString(checkpoint.index());
    return folder.resolve("0".repeat(19 - digits.length()) + digits);
  }

  private static List<Path> tree(Path folder) throws IOException {
    try (var paths = Files.walk(folder)) {
      return paths.sorted().toList();
    }
  }
}
