package org.crosscut.client;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file that has no name, so nobody else can open it and no crash leaves it behind. It
 * is made when it is first written. One thread fills it, and then any may read it.
 */
public final class Scratch implements AutoCloseable {
  private static final int ZEROS_BYTES = 1 << 20;

  private @Nullable FileChannel file;

  private FileChannel file() throws IOException {
    if (file == null) {
      file =
          FileChannel.open(
              Files.createTempFile("crosscut-", ".spool"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    return file;
  }

  /** Returns the offset at which the bytes begin. */
  public long append(ByteBuffer bytes) {
    try {
      long offset = file().position();
      while (bytes.hasRemaining()) {
        file().write(bytes);
      }
      return offset;
    } catch (IOException e) {
      throw noRoom(e);
    }
  }

  /** Fills the buffer from this offset, and returns it ready to be read. */
  public ByteBuffer read(long offset, ByteBuffer into) {
    try {
      while (into.hasRemaining()) {
        if (file().read(into, offset + into.position()) < 0) {
          throw new EOFException("the temporary copy of the input ends too early");
        }
      }
      return into.flip();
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
      return file().map(FileChannel.MapMode.READ_WRITE, offset, bytes, Arena.ofAuto());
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
