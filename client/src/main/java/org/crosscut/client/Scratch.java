package org.crosscut.client;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file that has no name, so nobody else can open it and no crash leaves it behind. It
 * is made when it is first written. One thread fills it, and then any may read it.
 */
public final class Scratch implements AutoCloseable {
  private static final int ZEROS_BYTES = 1 << 20;

  /** Not a channel, which one task's interrupt would close, so that others hid its true cause. */
  private @Nullable RandomAccessFile file;

  private RandomAccessFile file() throws IOException {
    if (file == null) {
      Path name = Files.createTempFile("crosscut-", ".spool");
      try {
        file = new RandomAccessFile(name.toFile(), "rw");
      } finally {
        Files.delete(name);
      }
    }
    return file;
  }

  /** Returns the offset at which the bytes begin. They must be in the heap. */
  public synchronized long append(ByteBuffer bytes) {
    try {
      long offset = file().length();
      file().seek(offset);
      file().write(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
      return offset;
    } catch (IOException e) {
      throw noRoom(e);
    }
  }

  /** Fills a buffer in the heap from this offset, and returns it ready to be read. */
  public synchronized ByteBuffer read(long offset, ByteBuffer into) {
    try {
      file().seek(offset + into.position());
      file().readFully(into.array(), into.arrayOffset() + into.position(), into.remaining());
      return into.rewind();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Zeros, outside the heap. They are written first, so that a full disk shows here. */
  public MemorySegment map(long bytes) {
    ByteBuffer zeros = ByteBuffer.allocate(ZEROS_BYTES);
    long offset = append(zeros);
    for (long written = ZEROS_BYTES; written < bytes; written += ZEROS_BYTES) {
      append(zeros.clear());
    }
    try {
      return file().getChannel().map(FileChannel.MapMode.READ_WRITE, offset, bytes, Arena.ofAuto());
    } catch (IOException e) {
      throw noRoom(e);
    }
  }

  @Override
  public void close() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Failure noRoom(IOException cause) {
    return new Failure(
        "cannot keep a copy of the input in %s (%s). Nothing was sent. TMPDIR names another folder."
            .formatted(System.getProperty("java.io.tmpdir"), cause.getMessage()),
        cause);
  }
}
