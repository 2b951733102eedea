package org.crosscut.net.gateway;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.crosscut.base.Aborted;
import org.crosscut.net.socket.Threads;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file for the bodies of one round's messages. It loses its name as it is made, so nothing is
 * left on the disk however the process ends, and it is never synced. Thread-safe.
 */
final class Spool {
  private static final Logger LOG = LoggerFactory.getLogger(Spool.class);

  private final Path folder;
  private final AtomicLong size = new AtomicLong();

  /** Not a channel, which would close for good when a thread that uses it is interrupted. */
  private @Nullable RandomAccessFile file;

  private boolean closed;

  Spool(Path folder) {
    this.folder = folder;
  }

  /** The words in which a failure here ends an attempt. They may go to other sites. */
  static Aborted failure(IOException cause) {
    return new Aborted("the leader cannot keep messages on its disk: " + cause.getMessage(), cause);
  }

  /** Sets room aside, and returns its offset. */
  long reserve(int length) {
    return size.getAndAdd(length);
  }

  synchronized void write(long offset, byte[] bytes) throws IOException {
    at(offset).write(bytes);
  }

  byte[] read(long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    synchronized (this) {
      at(offset).readFully(bytes);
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
