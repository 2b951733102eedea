package org.crosscut.net.raft;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.Disk;
import org.jspecify.annotations.Nullable;

/**
 * Records how far the log is committed and synced here. A log that ends before its mark is damaged,
 * however much it looks like a torn write. A site's only voter syncs the mark before it applies an
 * entry, along with a {@link LogTail}. Others leave that to the system, since a survey finds what
 * they have lost.
 *
 * <pre>
 * File = Slot Slot          8 KiB each and written in turn, so that a torn write spares one
 * Slot = length:u32 Envelope("commit-mark", version 1) of index:signed-varlong [Tail], then zeros
 * </pre>
 */
final class CommitMark {
  private static final int SLOT_BYTES = 2 * LogTail.SECTOR_BYTES;
  private static final long NOTHING = Position.NONE.index();

  private record Slot(long index, @Nullable LogTail tail) {}

  private final Path file;
  private final Path logFolder;

  private final byte[] written = new byte[2 * SLOT_BYTES];
  private final ByteBuffer found = ByteBuffer.allocateDirect(written.length + 1);
  private volatile long index = NOTHING;
  private int nextSlot;
  private volatile LogTail.Reader tails;

  CommitMark(LogConfig config) {
    file = config.folder().resolve("committed");
    logFolder = LogFiles.folderOf(config);
    tails = new LogTail.Reader(logFolder);
  }

  /** The highest index that the file, or this process, knows to have been committed here. */
  long read() throws IOException {
    return Math.max(index, newestSlot().index);
  }

  /** Undoes what a power cut has done to the end of the committed entries. */
  void mendLog() throws IOException {
    Slot newest = newestSlot();
    if (newest.tail != null) newest.tail.mend(logFolder, newest.index);
  }

  boolean exists() {
    return Files.exists(file);
  }

  private Slot newestSlot() throws IOException {
    if (!exists()) return new Slot(NOTHING, null);
    byte[] bytes = Arrays.copyOf(Disk.salvage(file), written.length);
    Slot one = decode(bytes, 0);
    Slot other = decode(bytes, SLOT_BYTES);
    return one.index >= other.index ? one : other;
  }

  /** Writes the file anew, for a repaired log that ends at {@code lastIndex}. */
  synchronized void reset(long lastIndex) throws IOException {
    long kept = Math.min(read(), lastIndex);
    encode(new Slot(kept, null), 0);
    encode(new Slot(kept, null), SLOT_BYTES);
    Disk.write(file, written);
    index = kept;
    tails = new LogTail.Reader(logFolder);
  }

  long index() {
    return index;
  }

  /** Only one thread may call this. */
  void advance(long committedIndex, boolean synced) throws IOException {
    LogTail tail = synced ? tails.upTo(committedIndex).orElse(null) : null;
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      synchronized (this) {
        check(channel);
        int at = nextSlot * SLOT_BYTES;
        encode(new Slot(committedIndex, tail), at);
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
    try (FileChannel channel = FileChannel.open(file)) {
      check(channel);
    }
  }

  private void check(FileChannel channel) throws IOException {
    found.clear();
    while (found.position() < written.length) {
      if (channel.read(found) < 0) break;
    }
    if (found.flip().mismatch(ByteBuffer.wrap(written)) >= 0) {
      throw new IOException(file + " was changed under the running node");
    }
  }

  private void encode(Slot slot, int at) {
    ByteWriter out = new ByteWriter().writeSignedVarLong(slot.index);
    if (slot.tail != null) slot.tail.write(out);
    byte[] sealed = Envelope.seal("commit-mark", 1, out.toArray());
    Arrays.fill(written, at, at + SLOT_BYTES, (byte) 0);
    ByteBuffer.wrap(written, at, SLOT_BYTES).putInt(sealed.length).put(sealed);
  }

  private Slot decode(byte[] bytes, int at) {
    int length = Math.clamp(ByteBuffer.wrap(bytes).getInt(at), 0, SLOT_BYTES - Integer.BYTES);
    int from = at + Integer.BYTES;
    try {
      ByteReader in =
          Envelope.read(file, "commit-mark", 1, Arrays.copyOfRange(bytes, from, from + length));
      return new Slot(in.readSignedVarLong(), in.remaining() == 0 ? null : LogTail.read(in));
    } catch (FormatException torn) {
      return new Slot(NOTHING, null);
    }
  }
}
