package org.crosscut.base.codec;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import java.util.zip.Checksum;

/** A file that is one {@link Envelope}, and too large to be in the heap. */
public final class EnvelopeFile {
  private static final int BLOCK_BYTES = 1 << 16;

  /** Must leave the stream open. */
  public interface Writing {
    void to(OutputStream out) throws IOException;
  }

  /** The stream can be marked. It goes on beyond the payload, which has so many bytes. */
  public interface Reading<T> {
    T from(InputStream in, long bytes) throws IOException;
  }

  private EnvelopeFile() {}

  public static void write(Path file, String name, int version, Writing payload)
      throws IOException {
    CRC32C sum = new CRC32C();
    try (OutputStream out =
        new CheckedOutputStream(
            new BufferedOutputStream(Files.newOutputStream(file), BLOCK_BYTES), sum)) {
      out.write(new ByteWriter().writeString(name).writeVarInt(version).toArray());
      payload.to(out);
      out.write(bytesOf(sum));
    }
  }

  /** Checks the whole file first, and throws as {@link Envelope#version} does. */
  public static <T> T read(Path file, String name, int oldest, int newest, Reading<T> payload)
      throws IOException {
    long end = Files.size(file) - Integer.BYTES;
    check(file, name, end);
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file), BLOCK_BYTES)) {
      ByteReader head = peek(in, BLOCK_BYTES);
      byte[] empty = Envelope.seal(head.readString(), head.readVarInt());
      in.skipNBytes(head.position());
      return UnsupportedFormat.at(
          file,
          () -> {
            var _ = Envelope.version(name, oldest, newest, empty);
            return payload.from(in, end - head.position());
          });
    }
  }

  /** A reader of at most so many of the next bytes, which stay in the stream. */
  public static ByteReader peek(InputStream in, int bytes) throws IOException {
    in.mark(bytes);
    ByteReader next = new ByteReader(in.readNBytes(bytes));
    in.reset();
    return next;
  }

  private static void check(Path file, String name, long end) throws IOException {
    CRC32C sum = new CRC32C();
    try (InputStream in = Files.newInputStream(file)) {
      for (long left = end; left > 0; left -= BLOCK_BYTES) {
        sum.update(in.readNBytes((int) Math.min(left, BLOCK_BYTES)));
      }
      if (!Arrays.equals(bytesOf(sum), in.readAllBytes())) throw Envelope.damaged(name);
    }
  }

  private static byte[] bytesOf(Checksum sum) {
    return new ByteWriter().writeInt((int) sum.getValue()).toArray();
  }
}
