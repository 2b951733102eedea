package org.crosscut.base.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.crosscut.base.Aborted;
import org.crosscut.base.Depot;
import org.crosscut.base.codec.Envelope;

/**
 * A depot on disk, with a checksummed file for each value. A file goes when nothing can ask for it
 * any more, and at the latest when the spill is closed. None is synced, as none outlives the
 * process.
 */
public final class Spill implements Depot, AutoCloseable {
  private static final String FORMAT = "crosscut.spill";
  private static final Cleaner CLEANER = Cleaner.create();

  private final Path folder;
  private final long floorBytes;
  private final AtomicLong files = new AtomicLong();
  private volatile boolean closed;

  /**
   * The folder must be this spill's alone.
   *
   * @param floorBytes the free space that it must leave to others
   */
  public Spill(Path folder, long floorBytes) throws IOException {
    this.floorBytes = floorBytes;
    this.folder = Files.createDirectories(folder);
  }

  /**
   * @throws Aborted here or when the value is asked for, if the spill has been closed
   */
  @Override
  public <T> Supplier<T> put(T value, Function<T, byte[]> pack, Function<byte[], T> unpack) {
    Path file = folder.resolve(Long.toString(files.incrementAndGet()));
    Supplier<T> ticket =
        new Supplier<>() {
          @Override
          public T get() {
            try {
              return unpack.apply(Envelope.open(FORMAT, 1, Files.readAllBytes(file)));
            } catch (IOException e) {
              throw failure("read", e);
            } finally {
              Reference.reachabilityFence(this);
            }
          }
        };
    CLEANER.register(ticket, () -> file.toFile().delete());
    try {
      byte[] sealed = Envelope.seal(FORMAT, 1, pack.apply(value));
      if (folder.toFile().getUsableSpace() - sealed.length < floorBytes) {
        throw new IOException("the disk is nearly full");
      }
      Files.write(file, sealed);
    } catch (IOException e) {
      throw failure("write", e);
    }
    return ticket;
  }

  private RuntimeException failure(String verb, IOException cause) {
    return closed || Thread.currentThread().isInterrupted()
        ? new Aborted("the computation is over", cause)
        : new UncheckedIOException(
            "cannot %s working files in %s: %s".formatted(verb, folder, cause.getMessage()), cause);
  }

  @Override
  public void close() throws IOException {
    if (!closed) {
      closed = true;
      // Under another name, the folder gets no new files from threads that have yet to stop.
      Disk.deleteTree(Files.move(folder, folder.resolveSibling(folder.getFileName() + ".closed")));
    }
  }
}
