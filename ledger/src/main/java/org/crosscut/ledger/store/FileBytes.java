package org.crosscut.ledger.store;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.crosscut.base.files.Paging;

/** The bytes of a file that never changes. Any threads may read at once. */
sealed interface FileBytes {
  long size();

  void copy(long from, byte[] into, int at, int length);

  /** Hears that a short stretch will be read, and nothing near it. */
  default void willNeed(long from, long length) {}

  /** In memory, or mapped. A bad disk shows as an {@link InternalError}. */
  record Mapped(MemorySegment bytes) implements FileBytes {
    @Override
    public long size() {
      return bytes.byteSize();
    }

    @Override
    public void copy(long from, byte[] into, int at, int length) {
      Paging.await(bytes, from, length);
      MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, from, into, at, length);
    }

    @Override
    public void willNeed(long from, long length) {
      Paging.request(bytes, from, length);
    }
  }

  /** By system calls, which cost a file that is read once less than its page faults would. */
  record Read(FileChannel channel, long size) implements FileBytes {
    @Override
    public void copy(long from, byte[] into, int at, int length) {
      try {
        for (ByteBuffer rest = ByteBuffer.wrap(into, at, length); rest.hasRemaining(); ) {
          if (channel.read(rest, from + rest.position() - at) < 0) throw new EOFException();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
