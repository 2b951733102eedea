package org.crosscut.net.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.files.Disk;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the sector in which the committed entries end. The next entry is appended into that
 * sector, so a power cut can garble what was acknowledged. A site's only voter has no other copy.
 *
 * <pre>
 * Tail = first:varlong from:varint length:varint bytes
 * </pre>
 *
 * @param first the index at which its segment begins
 * @param from the sector's place in that segment
 */
@SuppressWarnings("ArrayRecordComponent")
record LogTail(long first, int from, byte[] bytes) {
  /** The most that a disk writes as one. */
  static final int SECTOR_BYTES = 4096;

  /** Walks along the open segment as its entries are committed. */
  static final class Reader {
    private final Path folder;
    private @Nullable Segment segment;
    private long nextIndex;
    private int end;

    Reader(Path logFolder) {
      folder = logFolder;
    }

    /** Empty if the entry is in a closed segment, which is not written again. */
    Optional<LogTail> upTo(long committedIndex) throws IOException {
      if (segment == null || !Files.exists(segment.file())) {
        segment = openSegment(folder).orElse(null);
        if (segment == null) return Optional.empty();
        nextIndex = segment.first();
        end = Segment.FIRST_ENTRY_AT;
      }
      if (committedIndex < segment.first()) return Optional.empty();
      try (FileChannel channel = FileChannel.open(segment.file())) {
        for (; nextIndex <= committedIndex; nextIndex++) {
          end += EntryFormat.frameBytes(read(channel, end, EntryFormat.LEAST_FRAME_BYTES));
        }
        int from = end / SECTOR_BYTES * SECTOR_BYTES;
        return Optional.of(new LogTail(segment.first(), from, read(channel, from, end - from)));
      } catch (NoSuchFileException closed) {
        return Optional.empty();
      }
    }

    private static byte[] read(FileChannel channel, int from, int length) throws IOException {
      ByteBuffer buffer = ByteBuffer.allocate(length);
      while (buffer.hasRemaining()) {
        if (channel.read(buffer, from + (long) buffer.position()) < 0) {
          throw new IOException("the log's last segment ends before its committed entries");
        }
      }
      return buffer.array();
    }
  }

  /**
   * Puts the sector back, and drops all after it, if the segment is harmed and is then intact up to
   * the committed entry. Any other damage is left as it is.
   */
  void mend(Path logFolder, long committedIndex) throws IOException {
    Segment segment = openSegment(logFolder).filter(open -> open.first() == first).orElse(null);
    if (segment == null) return;
    byte[] found;
    try {
      found = Files.readAllBytes(segment.file());
    } catch (IOException unreadable) {
      return;
    }
    if (isWhole(segment, found, committedIndex)) return;
    byte[] mended = Arrays.copyOf(found, from + bytes.length);
    System.arraycopy(bytes, 0, mended, from, bytes.length);
    if (isWhole(segment, mended, committedIndex)) Disk.write(segment.file(), mended);
  }

  private static boolean isWhole(Segment segment, byte[] content, long committedIndex) {
    Segment.Prefix prefix = segment.scan(content, committedIndex, _ -> {});
    return prefix.sought() != null && !prefix.damaged();
  }

  private static Optional<Segment> openSegment(Path folder) throws IOException {
    return LogFiles.segments(folder).reversed().stream()
        .findFirst()
        .filter(last -> last.namedLast() == Segment.OPEN);
  }

  void write(ByteWriter out) {
    out.writeVarLong(first).writeVarInt(from).writeVarInt(bytes.length);
    out.writeRaw(bytes, 0, bytes.length);
  }

  static LogTail read(ByteReader in) {
    return new LogTail(in.readVarLong(), in.readVarInt(), in.readRaw(in.readVarInt()));
  }
}
