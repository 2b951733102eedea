package org.crosscut.site.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.crosscut.base.Room;
import org.crosscut.base.files.Disk;
import org.crosscut.net.socket.Threads;
import org.crosscut.site.DiskTurn;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends {@link AuditLine}s to the files of one folder, each named for its first line's number,
 * and deletes the oldest when there are too many and they are old enough. No line is ever changed.
 *
 * <p>A line has reached the operating system when {@link #append} returns, so it outlives a crash
 * of the node. It is synced shortly after, off the caller's thread, and kept in memory until then.
 * What a failed sync has lost no later one saves. So those lines are written again, as a new file,
 * and no other is taken before that.
 */
public final class AuditTrail implements AutoCloseable {
  /** A voter's trails, in its data folder. */
  public static final List<String> FOLDERS = List.of("audit/main", "audit/anonymous");

  private static final Logger LOG = LoggerFactory.getLogger(AuditTrail.class);
  private static final String SUFFIX = ".jsonl";
  private static final Executor SHORTLY =
      CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS, Threads.POOL);

  /** A disk that takes longer counts as one that fails. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** Of a file that is being read, with the entries that are found in it. */
  private static final long HEAP_BYTES_A_BYTE = 5;

  /**
   * Some consecutive lines.
   *
   * @param last the number of the trail's newest line, or 0
   * @param damaged how many torn or altered lines were passed over
   */
  public record Excerpt(List<AuditLine> lines, long last, int damaged) {}

  private record Unsynced(long number, String line, long writtenNanos) {}

  /** Stands for the disk. */
  interface Syncer {
    void sync(FileOutputStream file) throws IOException;
  }

  private final Path folder;
  private final LongSupplier floor;
  private final long fileBytes;
  private final int filesKept;
  private final Duration leastAge;
  private final Syncer syncer;
  private final AtomicBoolean syncDue = new AtomicBoolean();
  private final AtomicReference<@Nullable CompletableFuture<Void>> awaited =
      new AtomicReference<>();
  private final DiskTurn reading = new DiskTurn(PATIENCE);
  private volatile @Nullable String syncFailure;
  private volatile boolean closed;
  private volatile long last;
  private volatile long lastSynced;
  private volatile long knownFloor;

  /** Guards the fields below. The monitor is for syncs, so that appends do not wait for them. */
  private final DiskTurn writing = new DiskTurn(PATIENCE);

  private final List<Unsynced> unsynced = new ArrayList<>();

  /**
   * A file stays open until it is synced, since only then is the system sure to tell its errors.
   */
  private final List<FileOutputStream> opened = new ArrayList<>();

  private @Nullable FileOutputStream out;
  private @Nullable Path openFile;
  private long written;

  /** Whether the file may end in a part of a line. */
  private boolean torn;

  /**
   * Keeps {@code filesKept} files and all that are younger than {@code leastAge}, and begins a new
   * one when the newest has {@code fileBytes}. New lines are numbered above the {@link AuditFloor}.
   */
  public AuditTrail(
      Path folder, LongSupplier floor, long fileBytes, int filesKept, Duration leastAge)
      throws IOException {
    this(folder, floor, fileBytes, filesKept, leastAge, file -> file.getFD().sync());
  }

  AuditTrail(
      Path folder,
      LongSupplier floor,
      long fileBytes,
      int filesKept,
      Duration leastAge,
      Syncer syncer)
      throws IOException {
    this.syncer = syncer;
    this.leastAge = leastAge;
    this.folder = folder;
    this.floor = floor;
    this.fileBytes = fileBytes;
    this.filesKept = filesKept;
    List<Path> files = filesIn(folder);
    if (!files.isEmpty()) last = highestIn(files.getLast());
    lastSynced = last;
    knownFloor = floor.getAsLong();
  }

  /** No line that was ever served here has a higher number. */
  public long highestNumber() {
    return Math.max(last, knownFloor);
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

  /** Returns the length of the line, which every release of a site at that level can read. */
  public int append(AuditEntry entry, int level) throws IOException {
    take(writing);
    try {
      requireSynced();
      if (!unsynced.isEmpty()
          && System.nanoTime() - unsynced.getFirst().writtenNanos > PATIENCE.toNanos()) {
        throw hanging();
      }
      knownFloor = floor.getAsLong();
      long number = highestNumber() + 1;
      String text = AuditLine.of(number, entry).encode(level) + "\n";
      byte[] line = text.getBytes(UTF_8);
      write(line);
      last = number;
      unsynced.add(new Unsynced(number, text, System.nanoTime()));
      return line.length;
    } finally {
      writing.end();
      syncShortly();
    }
  }

  private void write(byte[] line) throws IOException {
    // Lines in a file that has been deleted would be no record.
    if (written >= fileBytes || (openFile != null && Files.notExists(openFile))) out = null;
    FileOutputStream file = out == null ? open() : out;
    if (torn) file.write('\n');
    torn = false;
    try {
      file.write(line);
    } catch (IOException e) {
      torn = true;
      throw e;
    }
    written += line.length;
  }

  /** Returns once every line so far is on the disk. */
  public void awaitSynced() throws IOException {
    CompletableFuture<Void> mine = new CompletableFuture<>();
    CompletableFuture<Void> shared = awaited.compareAndExchange(null, mine);
    if (shared == null) Threads.POOL.execute(this::sync);
    try {
      (shared == null ? mine : shared).get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } catch (TimeoutException e) {
      throw hanging();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  /** Why the newest lines may not be on the disk, from a failed sync until they are. */
  public Optional<String> trouble() {
    return Optional.ofNullable(syncFailure).map(cause -> "cannot sync the audit log: " + cause);
  }

  private void requireSynced() throws IOException {
    String failure = syncFailure;
    if (failure != null) throw new IOException("a sync has failed with " + failure);
  }

  private static void take(DiskTurn turn) throws IOException {
    if (!turn.take()) throw hanging();
  }

  private static IOException hanging() {
    return new IOException("the disk has not answered for " + PATIENCE.toSeconds() + " s");
  }

  private void syncShortly() {
    if (!closed && syncDue.compareAndSet(false, true)) {
      SHORTLY.execute(this::sync);
    }
  }

  /**
   * Up to {@code limit} lines with numbers above {@code after}, oldest first. All are on the disk,
   * since a power cut would have the numbers of others given again.
   */
  public Excerpt read(long after, int limit) throws IOException {
    try {
      if (lastSynced < last && syncFailure == null) awaitSynced();
    } catch (IOException e) {
      LOG.debug("reading {} without its newest lines", folder, e);
    }
    take(reading);
    try {
      return readUpTo(lastSynced, after, limit);
    } finally {
      reading.end();
    }
  }

  private Excerpt readUpTo(long newest, long after, int limit) throws IOException {
    List<Path> files = filesIn(folder);
    List<AuditLine> found = new ArrayList<>();
    int damaged = 0;
    long reached = 0;
    for (int i = 0; i < files.size(); i++) {
      // After a failed sync, the next file has this one's last lines again.
      long end = i + 1 < files.size() ? firstOf(files.get(i + 1)) - 1 : Long.MAX_VALUE;
      if (end <= after) continue;
      for (String text : linesOf(files.get(i))) {
        if (found.size() == limit || reached >= newest) {
          return new Excerpt(found, newest, damaged);
        }
        if (reached >= end) break;
        Optional<AuditLine> line = AuditLine.decode(text);
        damaged += line.isEmpty() && reached >= after ? 1 : 0;
        if (line.filter(whole -> whole.number() > end).isPresent()) break;
        reached = line.map(AuditLine::number).orElse(reached);
        line.filter(whole -> whole.number() > after).ifPresent(found::add);
      }
    }
    return new Excerpt(found, newest, damaged);
  }

  /** The newest entry that is wanted, of those still kept. */
  public Optional<AuditEntry> newest(Predicate<AuditEntry> wanted) throws IOException {
    for (Path file : filesIn(folder).reversed()) {
      Optional<AuditLine> line = lastOf(file, wanted);
      if (line.isPresent()) {
        return line.map(AuditLine::entry);
      }
    }
    return Optional.empty();
  }

  private FileOutputStream open() throws IOException {
    List<Path> files = new ArrayList<>(filesIn(folder));
    if (openFile == null && !files.isEmpty()) writeAgain(files.getLast());
    if (files.isEmpty() || Files.size(files.getLast()) >= fileBytes) {
      files.add(fileFrom(folder, highestNumber() + 1));
    }
    for (Path old : files.subList(0, Math.max(0, files.size() - filesKept))) {
      Instant written = Files.getLastModifiedTime(old).toInstant();
      if (Duration.between(written, Instant.now()).abs().compareTo(leastAge) < 0) break;
      Files.deleteIfExists(old);
    }
    Path newest = files.getLast();
    if (Files.notExists(newest)) Disk.write(newest, new byte[0]);
    byte[] held = Disk.salvage(newest);
    FileOutputStream file = new FileOutputStream(newest.toFile(), true);
    opened.add(file);
    out = file;
    openFile = newest;
    written = held.length;
    torn = held.length > 0 && held[held.length - 1] != '\n';
    return file;
  }

  /** In place. A sync may have failed before this process began, which nothing tells any more. */
  private static void writeAgain(Path file) throws IOException {
    byte[] held;
    try {
      held = Files.readAllBytes(file);
    } catch (IOException badSector) {
      LOG.warn("cannot read all of {}: {}", file, badSector.toString());
      return;
    }
    Disk.sync(Files.write(file, held, StandardOpenOption.WRITE));
  }

  private synchronized void sync() {
    syncDue.set(false);
    CompletableFuture<Void> waiting = awaited.getAndSet(null);
    try {
      if (closed) throw new ClosedChannelException();
      syncOrMend();
      if (waiting != null) waiting.complete(null);
    } catch (IOException e) {
      if (syncFailure == null) {
        LOG.error("cannot sync the audit log in {}: {}", folder, e.toString());
      }
      syncFailure = e.toString();
      if (waiting != null) waiting.completeExceptionally(e);
      syncShortly();
    }
  }

  private void syncOrMend() throws IOException {
    if (syncFailure != null) mend();
    take(writing);
    List<FileOutputStream> files = List.copyOf(opened);
    List<FileOutputStream> finished = files.stream().filter(file -> !file.equals(out)).toList();
    int lines = unsynced.size();
    long newest = last;
    writing.end();
    for (FileOutputStream file : files) syncer.sync(file);
    lastSynced = newest;
    take(writing);
    unsynced.subList(0, lines).clear();
    opened.removeAll(finished);
    writing.end();
    for (FileOutputStream file : finished) file.close();
  }

  private void mend() throws IOException {
    take(writing);
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    unsynced.forEach(each -> lines.writeBytes(each.line.getBytes(UTF_8)));
    long first = unsynced.isEmpty() ? highestNumber() + 1 : unsynced.getFirst().number;
    out = null;
    writing.end();
    // No line is taken meanwhile.
    Disk.write(fileFrom(folder, first), lines.toByteArray());
    closeFiles();
    syncFailure = null;
  }

  private void closeFiles() throws IOException {
    take(writing);
    try {
      out = null;
      unsynced.clear();
      while (!opened.isEmpty()) opened.removeLast().close();
    } finally {
      writing.end();
    }
  }

  private static Path fileFrom(Path folder, long first) throws IOException {
    return Disk.createFolder(folder).resolve(String.format(Locale.ROOT, "%016d", first) + SUFFIX);
  }

  static List<Path> filesIn(Path folder) throws IOException {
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
      return Room.make(
          HEAP_BYTES_A_BYTE * Files.size(file),
          () ->
              new String(Disk.salvage(file), UTF_8)
                  .lines()
                  .filter(line -> !line.isEmpty())
                  .toList());
    } catch (NoSuchFileException rotatedAway) {
      return List.of();
    }
  }

  /** Syncs and closes the files. */
  @Override
  public synchronized void close() throws IOException {
    if (closed) return;
    closed = true;
    try {
      syncOrMend();
    } finally {
      closeFiles();
    }
  }
}
