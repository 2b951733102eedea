package org.crosscut.base.files;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.crosscut.base.Unavailable;

/**
 * A temporary file for what a computation cannot keep in its heap. Any threads may use it at once.
 *
 * <p>It lies in {@code java.io.tmpdir} but has no name there, so its space comes back when it is
 * closed or the process dies. It is never synced. A full or failing disk gives {@link Unavailable}.
 * A large one stops short of the space that a voter on the same disk needs to take batches.
 * Interrupting a thread that reads or writes it closes it for all.
 */
public final class Spill implements AutoCloseable {
  private static final long BYTES_BETWEEN_LOOKS = 16 << 20;

  /** With a margin for what other files take before they look. */
  public static final long LEFT_FREE_BYTES = Disk.FLOOR_BYTES * 3 / 2;

  private final FileChannel channel;
  private final LongSupplier freeBytes;
  private final AtomicLong written = new AtomicLong();
  private final AtomicLong size = new AtomicLong();

  public Spill() {
    this(Path.of(System.getProperty("java.io.tmpdir")));
  }

  /** In another folder. */
  public Spill(Path folder) {
    this(folder, folder.toFile()::getUsableSpace);
  }

  Spill(Path folder, LongSupplier freeBytes) {
    this.freeBytes = freeBytes;
    try {
      channel =
          FileChannel.open(
              Files.createTempFile(folder, "crosscut-", ".spill"), READ, WRITE, DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw unusable(e);
    }
  }

  /** About what files in this folder could take. It need not exist yet. */
  public static long roomBytes(Path folder) {
    if (!Files.exists(folder)) return roomBytes(Disk.parent(folder));
    return Math.max(0, folder.toFile().getUsableSpace() - LEFT_FREE_BYTES) + BYTES_BETWEEN_LOOKS;
  }

  /** The bytes that have been reserved or appended. */
  public long size() {
    return size.get();
  }

  /** Sets the next bytes aside, and returns their offset. They take no space until written. */
  public long reserve(long bytes) {
    return size.getAndAdd(bytes);
  }

  /** Writes what remains of the buffer at the end, and returns its offset. */
  public long append(ByteBuffer bytes) {
    long offset = reserve(bytes.remaining());
    write(offset, bytes);
    return offset;
  }

  /** Writes what remains of the buffer. One on the heap costs a copy more than a direct one. */
  public void write(long offset, ByteBuffer bytes) {
    try {
      requireRoom(bytes.remaining());
      for (long at = offset; bytes.hasRemaining(); ) {
        at += channel.write(bytes, at);
      }
    } catch (IOException e) {
      throw unusable(e);
    }
  }

  private void requireRoom(int bytes) throws IOException {
    long before = written.getAndAdd(bytes);
    if (before / BYTES_BETWEEN_LOOKS == (before + bytes) / BYTES_BETWEEN_LOOKS) return;
    long free = freeBytes.getAsLong();
    if (free - bytes < LEFT_FREE_BYTES) {
      throw new IOException(
          "the disk has only %d MiB left, which are kept for the log".formatted(free >> 20));
    }
  }

  /** Gives the space from this offset on back to the disk. */
  public void truncate(long bytes) {
    try {
      channel.truncate(bytes);
    } catch (IOException e) {
      throw unusable(e);
    }
  }

  /** Fills what remains of the buffer. */
  public void read(long offset, ByteBuffer into) {
    try {
      for (long at = offset; into.hasRemaining(); ) {
        int read = channel.read(into, at);
        if (read < 0) throw new EOFException("it ends before byte " + at);
        at += read;
      }
    } catch (IOException e) {
      throw unusable(e);
    }
  }

  /**
   * Maps bytes that have been written, until the arena closes. Storing into a part that was only
   * reserved would meet a full disk as a crash.
   */
  public MemorySegment map(long offset, long bytes, Arena arena) {
    try {
      return channel.map(FileChannel.MapMode.READ_WRITE, offset, bytes, arena);
    } catch (IOException e) {
      throw unusable(e);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw unusable(e);
    }
  }

  private static Unavailable unusable(IOException cause) {
    return new Unavailable("a round's temporary file cannot be used: " + cause, cause);
  }
}
