package org.crosscut.site.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.crosscut.base.files.Disk;
import org.crosscut.net.socket.Threads;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends {@link AuditLine}s to the files of one folder, each named for its first line's number,
 * and deletes the oldest when there are too many and they are old enough. Nothing is ever
 * rewritten.
 *
 * <p>A line has reached the operating system when {@link #append} returns, so it outlives a crash
 * of the node. It is synced shortly after, off the caller's thread.
 */
public final class AuditTrail implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditTrail.class);
  private static final String SUFFIX = ".jsonl";
  private static final Executor SHORTLY =
      CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS, Threads.POOL);

  /**
   * Some consecutive lines.
   *
   * @param last the number of the trail's newest line, or 0
   * @param damaged how many torn or altered lines were passed over
   */
  public record Excerpt(List<AuditLine> lines, long last, int damaged) {}

  private final Path folder;
  private final long fileBytes;
  private final int filesKept;
  private final Duration leastAge;
  private final AtomicBoolean syncDue = new AtomicBoolean();
  private volatile @Nullable FileOutputStream out;
  private volatile @Nullable String syncFailure;
  private @Nullable Path openFile;
  private long written;
  private volatile long last;

  /**
   * Keeps {@code filesKept} files and all that are younger than {@code leastAge}, and begins a new
   * one when the newest has {@code fileBytes}.
   */
  public AuditTrail(Path folder, long fileBytes, int filesKept, Duration leastAge)
      throws IOException {
    this.leastAge = leastAge;
    this.folder = folder;
    this.fileBytes = fileBytes;
    this.filesKept = filesKept;
    List<Path> files = files();
    if (!files.isEmpty()) last = highestIn(files.getLast());
  }

  /** Damage at the file's end may hide lines that a reader has had. Their numbers are skipped. */
  private static long highestIn(Path file) throws IOException {
    long damagedChars = 0;
    long highest = firstOf(file) - 1;
    for (String text : linesOf(file).reversed()) {
      Optional<AuditLine> line = AuditLine.decode(text);
      if (line.isPresent()) {
        highest = line.get().number();
        break;
      }
      damagedChars += text.length();
    }
    return highest + damagedChars / AuditLine.LEAST_CHARS;
  }

  /** Returns the length of the line. */
  public synchronized int append(AuditEntry entry) throws IOException {
    byte[] line = (AuditLine.of(last + 1, entry).encode() + "\n").getBytes(UTF_8);
    try {
      // Lines in a file that has been deleted would be no record.
      if (written >= fileBytes || (openFile != null && Files.notExists(openFile))) {
        close();
      }
      FileOutputStream open = out;
      (open == null ? open() : open).write(line);
    } catch (IOException e) {
      // Part of the line may have been written. Opening the file again ends it.
      close();
      throw e;
    }
    written += line.length;
    last = last + 1;
    syncShortly();
    return line.length;
  }

  /** Why the newest lines may not be on the disk, from a failed sync until one succeeds. */
  public Optional<String> trouble() {
    return Optional.ofNullable(syncFailure).map(cause -> "cannot sync the audit log: " + cause);
  }

  private void syncShortly() {
    if (syncDue.compareAndSet(false, true)) {
      SHORTLY.execute(this::sync);
    }
  }

  /** Up to {@code limit} lines with numbers above {@code after}, oldest first. */
  public Excerpt read(long after, int limit) throws IOException {
    long newest = last;
    List<Path> files = files();
    List<AuditLine> found = new ArrayList<>();
    int damaged = 0;
    long reached = 0;
    for (int i = 0; i < files.size(); i++) {
      if (i + 1 < files.size() && firstOf(files.get(i + 1)) <= after + 1) {
        continue;
      }
      for (String text : linesOf(files.get(i))) {
        if (found.size() == limit || reached >= newest) {
          return new Excerpt(found, newest, damaged);
        }
        Optional<AuditLine> line = AuditLine.decode(text);
        damaged += line.isEmpty() && reached >= after ? 1 : 0;
        reached = line.map(AuditLine::number).orElse(reached);
        line.filter(whole -> whole.number() > after).ifPresent(found::add);
      }
    }
    return new Excerpt(found, newest, damaged);
  }

  /** The newest entry that is wanted, of those still kept. */
  public Optional<AuditEntry> newest(Predicate<AuditEntry> wanted) throws IOException {
    for (Path file : files().reversed()) {
      Optional<AuditLine> line = lastOf(file, wanted);
      if (line.isPresent()) {
        return line.map(AuditLine::entry);
      }
    }
    return Optional.empty();
  }

  private FileOutputStream open() throws IOException {
    List<Path> files = new ArrayList<>(files());
    if (files.isEmpty() || Files.size(files.getLast()) >= fileBytes) {
      files.add(
          Disk.createFolder(folder)
              .resolve(String.format(Locale.ROOT, "%016d", last + 1) + SUFFIX));
    }
    for (Path old : files.subList(0, Math.max(0, files.size() - filesKept))) {
      Instant written = Files.getLastModifiedTime(old).toInstant();
      if (Duration.between(written, Instant.now()).abs().compareTo(leastAge) < 0) break;
      Files.deleteIfExists(old);
    }
    FileOutputStream opened = new FileOutputStream(files.getLast().toFile(), true);
    out = opened;
    openFile = files.getLast();
    Disk.sync(folder);
    byte[] held = Disk.salvage(files.getLast());
    written = held.length;
    if (held.length > 0 && held[held.length - 1] != '\n') {
      opened.write('\n');
    }
    return opened;
  }

  private void sync() {
    syncDue.set(false);
    if (out == null) {
      syncFailure = null;
      return;
    }
    try {
      // Through a handle of its own, so that appends do not wait. Closing syncs the older files.
      List<Path> files = files();
      if (!files.isEmpty()) Disk.sync(files.getLast());
      syncFailure = null;
    } catch (IOException e) {
      if (syncFailure == null) {
        LOG.error("cannot sync the audit log in {}: {}", folder, e.toString());
      }
      syncFailure = e.toString();
      syncShortly();
    }
  }

  private List<Path> files() throws IOException {
    return Disk.list(folder).stream()
        .filter(file -> file.getFileName().toString().matches("\\d{16}\\" + SUFFIX))
        .toList();
  }

  private static long firstOf(Path file) {
    return Long.parseLong(file.getFileName().toString().replace(SUFFIX, ""));
  }

  private static Optional<AuditLine> lastOf(Path file, Predicate<AuditEntry> wanted)
      throws IOException {
    return linesOf(file).reversed().stream()
        .flatMap(text -> AuditLine.decode(text).stream())
        .filter(line -> wanted.test(line.entry()))
        .findFirst();
  }

  private static List<String> linesOf(Path file) throws IOException {
    try {
      return new String(Disk.salvage(file), UTF_8).lines().toList();
    } catch (NoSuchFileException rotatedAway) {
      return List.of();
    }
  }

  /** Syncs and closes the newest file. A later append opens it again. */
  @Override
  public synchronized void close() throws IOException {
    try (FileOutputStream open = out) {
      out = null;
      if (open != null) {
        open.getFD().sync();
      }
    }
  }
}
