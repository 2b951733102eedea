package org.crosscut.net.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.crosscut.base.Periodic;
import org.crosscut.base.Room;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.UnsupportedFormat;
import org.crosscut.base.files.ContentName;
import org.crosscut.base.files.Disk;
import org.crosscut.net.raft.VoterSet;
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
 * </pre>
 *
 * <p>No file is deleted for its age. One that arrives, or is found at the start, is held until it
 * is {@linkplain #release released}, and from then on kept while it is {@linkplain #retain
 * retained}.
 */
public final class FileStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileStore.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final long SLOWEST_BYTES_PER_SECOND = 5 << 20;
  private static final int CONFIRMED_AT_ONCE = 16;
  private static final byte[] DONE = {};
  private static final byte[] LACKED = {0};

  private final Shelf shelf;
  private final Supplier<VoterSet> voters;
  private final Rpc rpc;
  private final LongPredicate hasRoom;
  private final FileCopy copy;
  private final Set<String> unobtainable = ConcurrentHashMap.newKeySet();
  private final Periodic sweeper;
  private volatile boolean closed;
  private volatile @Nullable Set<String> retained;

  /**
   * Opens a voter's store.
   *
   * @param grace for how long a file that is no longer wanted stays, for readers that have begun
   * @param hasRoom whether the disk may take so many more bytes
   */
  public FileStore(
      Path folder, Supplier<VoterSet> voters, Rpc rpc, Duration grace, LongPredicate hasRoom)
      throws IOException {
    this.shelf = new Shelf(folder, grace);
    this.rpc = rpc;
    this.hasRoom = hasRoom;
    this.voters = voters;
    copy =
        new FileCopy(
            rpc,
            "store",
            (_, name) -> shelf.fileOf(name),
            file -> {
              String name = Shelf.nameOf(file);
              if (holds(name) || Files.exists(file)) shelf.condemn(name);
            });
    rpc.handle("store.has", (_, name) -> shelf.offers(new String(name, UTF_8)) ? DONE : LACKED);
    rpc.handle(
        "store.pull",
        (peer, name) -> {
          pull(peer, new String(name, UTF_8));
          return DONE;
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
    String name = ContentName.of(content);
    try {
      shelf.save(
          name,
          file -> {
            requireRoom(content.length);
            Disk.write(file, content);
          });
    } catch (IOException e) {
      throw new Unavailable("cannot store a file: " + e.getMessage(), e);
    }
    share(name);
    return name;
  }

  /** Names this moment for {@link #release}, unless no file is held. */
  public OptionalLong heldSoFar() {
    return shelf.holdsUnreleased() ? OptionalLong.of(shelf.arrivals()) : OptionalLong.empty();
  }

  /**
   * Stops holding the files that last arrived before that moment. Call it once every entry that may
   * name them has been applied, and its files retained.
   */
  public void release(long moment) {
    shelf.release(moment);
  }

  /**
   * Returns once files that any voter was given are on a majority, this one included. A voter that
   * has lost its disk since then lacks them.
   *
   * @throws Unavailable if they are not
   */
  public void confirm(List<String> names) {
    List<CompletableFuture<Void>> lanes = new ArrayList<>();
    for (int lane = 0; lane < Math.min(CONFIRMED_AT_ONCE, names.size()); lane++) {
      int first = lane;
      Runnable confirmation =
          () -> {
            for (int i = first; i < names.size(); i += CONFIRMED_AT_ONCE) {
              get(names.get(i));
              share(names.get(i));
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

  private void share(String name) {
    long bytes = shelf.fileOf(name).toFile().length();
    Duration timeout = CALL_TIMEOUT.plusSeconds(bytes / SLOWEST_BYTES_PER_SECOND);
    VoterSet set = voters.get();
    Set<String> holders = new HashSet<>(Set.of(rpc.self()));
    BiPredicate<String, byte[]> enough = (peer, _) -> holders.add(peer) && set.isQuorum(holders);
    if (!set.isQuorum(holders) && !askOthers(set, "store.pull", name, timeout, enough)) {
      throw new Unavailable("cannot store a file on a majority of voters");
    }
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
    return shelf.fileOf(name);
  }

  /** As {@link #get}, but the bytes, which are checked as they are read. */
  public byte[] read(String name) {
    return readIntact(name)
        .or(() -> readIntact(name))
        .orElseThrow(() -> new Unavailable("the disk does not give back the file " + name));
  }

  /** What a decoder makes of those bytes. */
  public <T> T read(String name, Function<byte[], T> decoder) {
    return UnsupportedFormat.at(shelf.fileOf(name), () -> decoder.apply(read(name)));
  }

  private Optional<byte[]> readIntact(String name) {
    try {
      Path file = get(name);
      byte[] content = Room.make(Files.size(file), () -> Files.readAllBytes(file));
      if (ContentName.of(content).equals(name)) return Optional.of(content);
    } catch (IOException e) {
      LOG.warn("cannot read the file {}: {}", name, e.toString());
    }
    shelf.condemn(name);
    return Optional.empty();
  }

  /** Checks the file's content again. A disk that rots leaves modification times as they were. */
  public void doubt(String name) {
    if (holds(name) && !ContentName.matches(shelf.fileOf(name), name)) shelf.condemn(name);
  }

  /** Whether the file was intact here when it was last looked at. This touches no disk. */
  public boolean holds(String name) {
    return shelf.wasIntact(name);
  }

  /** Whether the file is not intact here, and the last try to copy it failed. Touches no disk. */
  public boolean lacks(String name) {
    return !holds(name) && unobtainable.contains(name);
  }

  /** Grows whenever a file that was intact is deleted or found damaged, so that readers let go. */
  public long losses() {
    return shelf.losses();
  }

  /**
   * Copies the file from another voter, if it is missing or damaged here. Returns whether that
   * settled it: it is here now, or every voter lacks it and so it is lost for good.
   */
  public boolean fetch(String name) {
    VoterSet set = voters.get();
    Set<String> lacking = new HashSet<>(Set.of(rpc.self()));
    BiPredicate<String, byte[]> copied =
        (peer, reply) -> {
          if (reply.length > 0) lacking.add(peer);
          return reply.length == 0 && tryPull(peer, name);
        };
    boolean here = shelf.isIntact(name) || askOthers(set, "store.has", name, CALL_TIMEOUT, copied);
    if (here) unobtainable.remove(name);
    else unobtainable.add(name);
    return here || lacking.containsAll(set.counted());
  }

  /**
   * Sets the files to keep. In the background, missing ones are fetched, and those that are not
   * held either are deleted after the grace time. Call it only with a current list; before the
   * first call all is kept.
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

  private void requireRoom(long bytes) throws IOException {
    if (!hasRoom.test(bytes)) throw new IOException("the disk of " + rpc.self() + " is full");
  }

  private void pull(String peer, String name) throws IOException {
    shelf.save(
        name,
        file -> {
          requireRoom(FileCopy.PIECE_BYTES);
          copy.fetch(peer, name, file, () -> closed || !hasRoom.test(FileCopy.PIECE_BYTES));
        });
  }

  private boolean tryPull(String peer, String name) {
    try {
      pull(peer, name);
      return true;
    } catch (IOException e) {
      if (!unobtainable.contains(name)) LOG.warn("{}", e.getMessage());
      return false;
    }
  }

  /** Calls all other voters at once, until an answer is accepted. */
  private boolean askOthers(
      VoterSet set,
      String method,
      String name,
      Duration timeout,
      BiPredicate<String, byte[]> accept) {
    BlockingQueue<BooleanSupplier> answers = new LinkedBlockingQueue<>();
    List<String> others = set.allBut(rpc.self());
    for (String peer : others) {
      var _ =
          rpc.call(peer, method, name.getBytes(UTF_8), timeout)
              .handle((reply, _) -> answers.add(() -> reply != null && accept.test(peer, reply)));
    }

    try {
      for (int left = others.size(); left > 0; left--) {
        if (answers.take().getAsBoolean()) return true;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return false;
  }

  private void sweep() {
    Set<String> names = retained;
    if (names == null) return;
    try {
      // A file is retained before it is released, which may both happen during the sweep.
      shelf.sweep(name -> Objects.requireNonNull(retained).contains(name));
    } catch (IOException e) {
      LOG.warn("cannot delete old files: {}", e.toString());
    }
    unobtainable.retainAll(names);
    names.forEach(this::fetch);
  }
}
