package org.crosscut.ledger.store;

import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes and maps the {@link BlockFile}s of a store, so that a failure leaves nothing behind. */
final class MappedFile {
  private static final int WRITE_BUFFER_BYTES = 1 << 18;

  interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  /** Makes what reads a file, and later closes the arena. */
  interface Opener<T> {
    T open(Arena arena) throws IOException;
  }

  private MappedFile() {}

  static Path write(Path file, Content content) throws IOException {
    boolean whole = false;
    try {
      // A stream, unlike a channel, outlives an interrupt.
      try (OutputStream out =
          new BufferedOutputStream(new FileOutputStream(file.toFile()), WRITE_BUFFER_BYTES)) {
        content.writeTo(out);
      }
      whole = true;
      return file;
    } finally {
      if (!whole) {
        Files.deleteIfExists(file);
      }
    }
  }

  @SuppressWarnings("MustBeClosedChecker") // What is opened closes it.
  static <T> T open(Opener<T> opener) throws IOException {
    Arena arena = Arena.ofShared();
    try {
      return opener.open(arena);
    } catch (IOException | RuntimeException | Error e) {
      arena.close();
      throw e;
    }
  }
}
