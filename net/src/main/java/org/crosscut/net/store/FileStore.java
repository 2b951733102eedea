package org.crosscut.net.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.crosscut.base.Periodic;
import org.crosscut.base.Unavailable;
import org.crosscut.base.files.ContentName;
import org.crosscut.base.files.Disk;
import org.crosscut.net.rpc.Rpc;
import org.crosscut.net.socket.Threads;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Immutable files on a site's voters, named by {@link ContentName}. A name means one content for
 * good, so copies need no agreement: any voter's verified copy will do. Calls, each with a name in
 * UTF-8 as its body:
 *
 * <pre>
 * store.has    replies with one byte if the callee has no copy or a damaged one, and otherwise with none
 * store.pull   returns once the callee has a durable copy of the caller's file
 * store.hold   as store.pull, and the callee holds the file
 * </pre>
 */
public final class FileStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileStore.class);
  private static final Duration DEFAULT_GRACE = Duration.ofMinutes(1);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final long SLOWEST_BYTES_PER_SECOND = 5 << 20;
  private static final int CONFIRMED_AT_ONCE = 16;
  private static final byte[] DONE = {};
  private static final byte[] LACKED = {0};

  private final Path folder;
  private final List<String> others;
  private final int majority;
  private final Rpc rpc;
  private final Duration grace;
  private final FileCopy copy;
  private final List<Object> locks = Stream.generate(Object::new).limit(64).toList();

  /** The modification time that each file had when its content was last checked. */
  private final Map<Path, FileTime> verified = new ConcurrentHashMap<>();

  private final Set<Path> damaged = ConcurrentHashMap.newKeySet();
  private final Map<Path, Long> unwantedSinceNanos = new ConcurrentHashMap<>();
  private final Periodic sweeper;
  private volatile boolean closed;
  private volatile @Nullable Set<String> retained;

  /** Files that no log entry names yet, and that may have to wait longer than the grace. */
  private final Set<String> held = ConcurrentHashMap.newKeySet();

  /** Opens a voter's store, with a minute of grace for files that are not retained. */
  public FileStore(Path folder, String self, List<String> voters, Rpc rpc) throws IOException {
    this(folder, self, voters, rpc, DEFAULT_GRACE);
  }

  /** {@code grace} must cover the time from a {@link #put} until its name is retained. */
  public FileStore(Path folder, String self, List<String> voters, Rpc rpc, Duration grace)
      throws IOException {
    this.folder = Disk.createFolder(folder);
    // A process that was killed may have left names that are not yet durable.
    Disk.sync(folder);
    this.rpc = rpc;
    this.grace = grace;
    others = voters.stream().filter(voter -> !voter.equals(self)).toList();
    majority = voters.size() / 2 + 1;
    copy = new FileCopy(rpc, "store", (_, name) -> fileOf(name), this::condemn);
    rpc.handle("store.has", (_, name) -> offers(fileOf(new String(name, UTF_8))) ? DONE : LACKED);
    handleCopy("store.pull", this::pull);
    handleCopy(
        "store.hold",
        (peer, name) -> {
          held.add(name);
          pull(peer, name);
        });
    long periodNanos = Math.min(grace.toNanos(), TimeUnit.SECONDS.toNanos(1));
    sweeper = Threads.repeat("file-store", Duration.ofNanos(periodNanos), this::sweep);
  }

  /**
   * Returns the content's name once it is durable on a majority of voters.
   *
   * @throws Unavailable if it is not
   */
  public String put(byte[] content) {
    return share("store.pull", saveHere(content));
  }

  /** As {@link #put}. Each voter keeps the file, retained or not, until its {@link #release}. */
  public String putAndHold(byte[] content) {
    String name = saveHere(content);
    held.add(name);
    return share("store.hold", name);
  }

  /** Lets the held files go after the grace time, unless they are retained. */
  public void release() {
    held.clear();
  }

  /**
   * Returns once files that any voter was given are on a majority, this one included. A voter that
   * has restarted since then no longer holds them, and one that has lost its disk lacks them.
   *
   * @throws Unavailable if they are not
   */
  public void confirm(List<String> names) {
    held.addAll(names);
    List<CompletableFuture<Void>> lanes = new ArrayList<>();
    for (int lane = 0; lane < Math.min(CONFIRMED_AT_ONCE, names.size()); lane++) {
      int first = lane;
      Runnable confirmation =
          () -> {
            for (int i = first; i < names.size(); i += CONFIRMED_AT_ONCE) {
              get(names.get(i));
              share("store.hold", names.get(i));
            }
          };
      lanes.add(CompletableFuture.runAsync(confirmation, Threads.POOL));
    }
    try {
      lanes.forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      throw e.getCause() instanceof Unavailable cause ? cause : e;
    }
  }

  private String saveHere(byte[] content) {
    String name = ContentName.of(content);
    try {
      save(name, (_, file) -> Disk.write(file, content));
    } catch (IOException e) {
      throw new Unavailable("cannot store a file: " + e.getMessage(), e);
    }
    return name;
  }

  private String share(String method, String name) {
    if (!askOthers(method, name, copyTimeout(name), majority - 1, (_, _) -> true)) {
      throw new Unavailable("cannot store a file on a majority of voters");
    }
    return name;
  }

  private Duration copyTimeout(String name) {
    return CALL_TIMEOUT.plusSeconds(fileOf(name).toFile().length() / SLOWEST_BYTES_PER_SECOND);
  }

  /**
   * The local file with that content, copied from another voter if missing or damaged. The content
   * is checked on first use, and again if the file was modified.
   *
   * @throws Unavailable if no reachable voter has it
   */
  public Path get(String name) {
    fetch(name);
    if (!holds(name))
      throw new Unavailable("no reachable voter has an intact copy of the file " + name);
    return fileOf(name);
  }

  /** Whether the file was intact here when it was last looked at. This touches no disk. */
  public boolean holds(String name) {
    return verified.containsKey(fileOf(name));
  }

  /**
   * Copies the file from another voter, if it is missing or damaged here. Returns whether that
   * settled it: it is here now, or every voter lacks it and so it is lost for good.
   */
  public boolean fetch(String name) {
    Set<String> lacking = new HashSet<>();
    BiPredicate<String, byte[]> copied =
        (peer, reply) -> {
          if (reply.length > 0) lacking.add(peer);
          return reply.length == 0 && tryPull(peer, name);
        };
    return isIntact(name)
        || askOthers("store.has", name, CALL_TIMEOUT, 1, copied)
        || lacking.size() == others.size();
  }

  /**
   * Sets the files to keep. In the background, missing ones are fetched, and all others are deleted
   * after the grace time. Call it only with a current list; before the first call all is kept.
   */
  public void retain(Set<String> names) {
    names.forEach(ContentName::check);
    retained = Set.copyOf(names);
  }

  @Override
  public void close() {
    closed = true;
    sweeper.close();
    sweeper.awaitEnd();
  }

  private boolean offers(Path file) {
    return holds(nameOf(file)) || (Files.exists(file) && !damaged.contains(file));
  }

  private void condemn(Path file) {
    damaged.add(file);
    verified.remove(file);
  }

  private interface Writer {
    void write(String name, Path file) throws IOException;
  }

  private interface Copier {
    void copy(String peer, String name) throws IOException;
  }

  private void handleCopy(String method, Copier copier) {
    rpc.handle(
        method,
        (peer, name) -> {
          copier.copy(peer, ContentName.check(new String(name, UTF_8)));
          return DONE;
        });
  }

  private void pull(String peer, String name) throws IOException {
    save(name, (_, file) -> copy.fetch(peer, name, file, () -> closed));
  }

  private void save(String name, Writer writer) throws IOException {
    Path file = fileOf(name);
    synchronized (lockOf(file)) {
      unwantedSinceNanos.remove(file);
      if (isIntact(name)) return;
      writer.write(name, file);
      verified.put(file, Files.getLastModifiedTime(file));
    }
  }

  private boolean tryPull(String peer, String name) {
    try {
      pull(peer, name);
      return true;
    } catch (IOException e) {
      LOG.warn("{}", e.getMessage());
      return false;
    }
  }

  private boolean isIntact(String name) {
    Path file = fileOf(name);
    FileTime checked = verified.get(file);
    try {
      FileTime modified = Files.getLastModifiedTime(file);
      if (modified.equals(checked) || ContentName.matches(file, name)) {
        verified.put(file, modified);
        return true;
      }
    } catch (IOException missing) {
      LOG.debug("cannot read {}", file);
    }
    // A copy that has arrived meanwhile keeps its record.
    if (checked != null) verified.remove(file, checked);
    return false;
  }

  /** Calls all other voters at once, until {@code needed} have answered and been accepted. */
  private boolean askOthers(
      String method,
      String name,
      Duration timeout,
      int needed,
      BiPredicate<String, byte[]> accept) {
    BlockingQueue<BooleanSupplier> answers = new LinkedBlockingQueue<>();
    for (String peer : others) {
      var _ =
          rpc.call(peer, method, name.getBytes(UTF_8), timeout)
              .handle((reply, _) -> answers.add(() -> reply != null && accept.test(peer, reply)));
    }
    int accepted = 0;
    try {
      for (int left = others.size(); left > 0 && accepted < needed; left--) {
        if (answers.take().getAsBoolean()) accepted++;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return accepted >= needed;
  }

  private void sweep() {
    Set<String> names = retained;
    if (names == null) return;
    try {
      List<Path> files = Disk.list(folder);
      unwantedSinceNanos.keySet().retainAll(Set.copyOf(files));
      for (Path file : files) {
        boolean wanted = names.contains(nameOf(file)) || held.contains(nameOf(file));
        if (wanted) unwantedSinceNanos.remove(file);
        else deleteAfterGrace(file);
      }
    } catch (IOException e) {
      LOG.warn("cannot delete old files in {}: {}", folder, e.toString());
    }
    names.forEach(this::fetch);
  }

  private void deleteAfterGrace(Path file) throws IOException {
    synchronized (lockOf(file)) {
      long nowNanos = System.nanoTime();
      if (nowNanos - unwantedSinceNanos.computeIfAbsent(file, _ -> nowNanos) > grace.toNanos()) {
        Files.deleteIfExists(file);
        verified.remove(file);
      }
    }
  }

  private Path fileOf(String name) {
    return folder.resolve(ContentName.check(name));
  }

  /** Unfinished files carry a suffix, and share the name and lock of the finished one. */
  private static String nameOf(Path file) {
    return String.valueOf(file.getFileName()).replaceFirst("\\..*", "");
  }

  private Object lockOf(Path file) {
    return locks.get(Math.floorMod(nameOf(file).hashCode(), locks.size()));
  }
}
