package org.crosscut.site.node;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.crosscut.base.Unavailable;
import org.crosscut.base.files.Spill;
import org.jspecify.annotations.Nullable;

/**
 * What a seat has sent to other sites, which a new leader must be given again. A large upload is
 * near a gigabyte, so all but the first few megabytes wait on disk.
 */
final class SentBodies implements AutoCloseable {
  static final long HEAP_BYTES = 4 << 20;

  private final Path folder;
  private @Nullable Spill spill;
  private long heapBytes;
  private boolean closed;

  SentBodies(Path folder) {
    this.folder = folder;
  }

  /** What gives the body back. Both throw {@link Unavailable} if the disk fails. */
  synchronized Supplier<byte[]> keep(byte[] body) {
    if (closed || heapBytes + body.length <= HEAP_BYTES) {
      heapBytes += body.length;
      return () -> body;
    }
    if (spill == null) spill = new Spill(folder);
    Spill file = spill;
    long offset = file.append(ByteBuffer.wrap(body));
    int length = body.length;
    long checksum = checksum(body);
    return () -> {
      byte[] again = new byte[length];
      file.read(offset, ByteBuffer.wrap(again));
      if (checksum(again) != checksum) throw new Unavailable("its disk has changed a message");
      return again;
    };
  }

  private static long checksum(byte[] body) {
    CRC32C crc = new CRC32C();
    crc.update(body);
    return crc.getValue();
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (spill != null) spill.close();
  }
}
