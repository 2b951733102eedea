package org.crosscut.site.backup;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosscut.base.files.Disk;

/**
 * The files through which one command asks a voter for a backup, in its data folder.
 *
 * <pre>
 * backup-ID.order    empty, and locked for as long as the command runs
 * backup-ID.pulse    made again and again by a voter that is at work on it, and deleted by the command
 * backup-ID/         the answer: a {@link Backup}, with the sums that the voter knows
 * backup-ID.failed   or else the reason, in UTF-8
 * </pre>
 */
record Order(Path data, String id) {
  private static final String PREFIX = "backup-";
  private static final Pattern NAME =
      Pattern.compile(PREFIX + "([0-9a-f-]{36})(\\.order|\\.tmp|\\.failed|\\.pulse)?");
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration LOOK = Duration.ofMillis(50);

  /** Reads what the voter has staged. */
  interface Reader<T> {
    T read(Path staged) throws IOException;
  }

  /** The one to which a child of the data folder belongs, if any. */
  static Optional<Order> of(Path file) {
    Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
    return name.matches()
        ? Optional.of(new Order(Disk.parent(file), name.group(1)))
        : Optional.empty();
  }

  /** Gives an order, and withdraws it once the reader has returned. */
  static <T> T give(Path data, Reader<T> reader) throws IOException {
    Order order = new Order(data, UUID.randomUUID().toString());
    Path draft = Disk.draftOf(order.file());
    try (FileChannel channel =
            FileChannel.open(draft, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        var _ = channel.lock()) {
      // The command may run as root, and the folder is private.
      Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString("rw-r--r--"));
      Files.move(draft, order.file());
      order.await();
      return reader.read(order.staged());
    } finally {
      Files.deleteIfExists(order.file());
    }
  }

  private void await() throws IOException {
    long seenNanos = System.nanoTime();
    while (Files.notExists(staged())) {
      if (Files.exists(failure())) {
        throw new IOException("the voter cannot give a backup: " + Files.readString(failure()));
      }
      if (Files.deleteIfExists(pulse())) seenNanos = System.nanoTime();
      if (System.nanoTime() - seenNanos > PATIENCE.toNanos()) {
        throw new IOException("no voter answers in " + data + ". Is it running?");
      }
      LockSupport.parkNanos(LOOK.toNanos());
    }
  }

  /** Whether its command still runs. */
  boolean stands() {
    try (FileChannel channel = FileChannel.open(file())) {
      return channel.tryLock(0, Long.MAX_VALUE, true) == null;
    } catch (IOException gone) {
      return false;
    }
  }

  /** Deletes all its files. */
  void clear() throws IOException {
    for (Path path : List.of(staged(), Disk.draftOf(staged()), failure(), pulse(), file())) {
      Disk.deleteTree(path);
    }
  }

  boolean isAnswered() {
    return Files.exists(staged()) || Files.exists(failure());
  }

  Path staged() {
    return data.resolve(PREFIX + id);
  }

  Path failure() {
    return data.resolve(PREFIX + id + ".failed");
  }

  Path pulse() {
    return data.resolve(PREFIX + id + ".pulse");
  }

  private Path file() {
    return data.resolve(PREFIX + id + ".order");
  }
}
