package org.crosscut.net.gateway;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.crosscut.base.Aborted;
import org.crosscut.base.Room;
import org.crosscut.base.files.Disk;
import org.crosscut.net.socket.Threads;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file for the bodies of one round's messages. It loses its name as it is made, so nothing is
 * left on the disk however the process ends, and it is never synced. Each piece has a checksum in
 * memory, so no read gives other bytes than were written. Thread-safe.
 */
final class Spool {
  private static final Logger LOG = LoggerFactory.getLogger(Spool.class);

  /** Only the log can end a round, and so free its messages. It needs half of this to go on. */
  private static final long LEFT_FREE_BYTES = Disk.FLOOR_BYTES / 4;

  private record Piece(int length, long checksum) {
    static Piece of(byte[] bytes, int from, int length) {
      CRC32C crc = new CRC32C();
      crc.update(bytes, from, length);
      return new Piece(length, crc.getValue());
    }
  }

  private final Map<Long, Piece> pieces = new ConcurrentHashMap<>();
  private final Path folder;
  private final LongSupplier freeBytes;
  private final AtomicLong size = new AtomicLong();

  /** Not a channel, which would close for good when a thread that uses it is interrupted. */
  private @Nullable RandomAccessFile file;

  private boolean closed;

  Spool(Path folder) {
    this(folder, folder.toFile()::getUsableSpace);
  }

  Spool(Path folder, LongSupplier freeBytes) {
    this.folder = folder;
    this.freeBytes = freeBytes;
  }

  /** The words in which a failure here ends an attempt. They may go to other sites. */
  static Aborted failure(IOException cause) {
    return new Aborted("the leader cannot keep messages on its disk: " + cause.getMessage(), cause);
  }

  /** Sets room aside, and returns its offset. */
  long reserve(int length) {
    return size.getAndAdd(length);
  }

  /** Writes pieces of a chunk's size, and the rest as the last. */
  void write(long offset, byte[] bytes) throws IOException {
    for (int from = 0, length; from < bytes.length; from += length) {
      length = Math.min(Outbox.CHUNK_BYTES, bytes.length - from);
      pieces.put(offset + from, Piece.of(bytes, from, length));
    }
    synchronized (this) {
      RandomAccessFile out = at(offset);
      long free = freeBytes.getAsLong();
      // A folder that has been deleted has no free space either, and the file outlives it.
      if (free - bytes.length < LEFT_FREE_BYTES && Files.exists(folder)) {
        throw new IOException(
            "it has only %d MiB left, which are kept for the log".formatted(free >> 20));
      }
      out.write(bytes);
    }
  }

  /** Reads whole pieces, and fails if one is damaged. */
  byte[] read(long offset, int length) throws IOException {
    byte[] bytes = Room.make(length, () -> new byte[length]);
    synchronized (this) {
      at(offset).readFully(bytes);
    }
    for (int from = 0; from < length; ) {
      Piece written = Objects.requireNonNull(pieces.get(offset + from));
      if (!written.equals(Piece.of(bytes, from, written.length))) {
        throw new IOException("a message fails its checksum");
      }
      from += written.length;
    }
    return bytes;
  }

  /** Returns at once, though the kernel may need seconds to free gigabytes. */
  void discard() {
    Threads.POOL.execute(this::close);
  }

  private synchronized void close() {
    closed = true;
    try {
      if (file != null) file.close();
    } catch (IOException e) {
      LOG.warn("cannot close a file of messages: {}", e.toString());
    }
  }

  private RandomAccessFile at(long offset) throws IOException {
    if (closed) throw new IOException("the round is over");
    if (file == null) {
      Path name = Files.createTempFile(Files.createDirectories(folder), "messages", null);
      file = new RandomAccessFile(name.toFile(), "rw");
      Files.delete(name);
    }
    file.seek(offset);
    return file;
  }
}
