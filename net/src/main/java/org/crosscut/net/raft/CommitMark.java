package org.crosscut.net.raft;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.Disk;

/**
 * Records how far the log is committed and synced here. A log that ends before its mark is damaged,
 * however much it looks like a torn write. A site's only voter syncs the mark before it applies an
 * entry. Others leave that to the system, since a survey finds what they have lost.
 *
 * <pre>
 * File = Slot Slot          4 KiB each and written in turn, so that a torn write spares one
 * Slot = length:u32 Envelope("commit-mark", version 1) of index:signed-varlong, then zeros
 * </pre>
 */
final class CommitMark {
  private static final int SLOT_BYTES = 4096;
  private static final long NOTHING = Positions.NONE.getIndex();

  private final Path file;
  private final boolean synced;
  private final byte[] written = new byte[2 * SLOT_BYTES];
  private volatile long index = NOTHING;
  private int nextSlot;

  CommitMark(LogConfig config) {
    file = config.folder().resolve("committed");
    synced = config.others().isEmpty();
  }

  /** The highest index that the file, or this process, knows to have been committed here. */
  long read() throws IOException {
    if (!Files.exists(file)) return index;
    byte[] bytes = Arrays.copyOf(Files.readAllBytes(file), written.length);
    return Math.max(index, Math.max(decode(bytes, 0), decode(bytes, SLOT_BYTES)));
  }

  /** Writes the file anew, for a repaired log that ends at {@code lastIndex}. */
  synchronized void reset(long lastIndex) throws IOException {
    long kept = Math.min(read(), lastIndex);
    encode(kept, 0);
    encode(kept, SLOT_BYTES);
    Disk.write(file, written);
    index = kept;
  }

  long index() {
    return index;
  }

  /** Only one thread may call this. */
  void advance(long committedIndex) throws IOException {
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      synchronized (this) {
        check();
        int at = nextSlot * SLOT_BYTES;
        encode(committedIndex, at);
        ByteBuffer slot = ByteBuffer.wrap(written, at, SLOT_BYTES);
        while (slot.hasRemaining()) channel.write(slot, slot.position());
        nextSlot ^= 1;
      }
      if (synced) channel.force(false);
    }
    index = committedIndex;
  }

  /** Throws if another copy of the folder has been written over this one. */
  synchronized void check() throws IOException {
    if (!Arrays.equals(written, Files.readAllBytes(file))) {
      throw new IOException(file + " was changed under the running node");
    }
  }

  private void encode(long committedIndex, int at) {
    byte[] sealed =
        Envelope.seal(
            "commit-mark", 1, new ByteWriter().writeSignedVarLong(committedIndex).toArray());
    Arrays.fill(written, at, at + SLOT_BYTES, (byte) 0);
    ByteBuffer.wrap(written, at, SLOT_BYTES).putInt(sealed.length).put(sealed);
  }

  private static long decode(byte[] bytes, int at) {
    int length = Math.clamp(ByteBuffer.wrap(bytes).getInt(at), 0, SLOT_BYTES - Integer.BYTES);
    int from = at + Integer.BYTES;
    try {
      return Envelope.read("commit-mark", 1, Arrays.copyOfRange(bytes, from, from + length))
          .readSignedVarLong();
    } catch (FormatException torn) {
      return NOTHING;
    }
  }
}
