package org.crosscut.net.raft;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.crosscut.base.files.Disk;
import org.jspecify.annotations.Nullable;

/**
 * One file of the Ratis log. Ratis's own reader either refuses a torn file or silently drops its
 * rest, so this one finds the intact part and tells a power cut from damage.
 *
 * <pre>
 * Name    = "log_" first "-" last | "log_inprogress_" first
 * Segment = "RaftLog1" Entry* 0x00*
 * Entry   = length:varint LogEntryProto crc32c:u32     big-endian, over the length and the entry
 * </pre>
 *
 * @param namedLast the last index by the file's name, or {@link #OPEN}
 */
record Segment(Path file, long first, long namedLast) {
  static final long OPEN = Long.MAX_VALUE;
  private static final Pattern NAME = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");
  private static final byte[] HEADER = "RaftLog1".getBytes(US_ASCII);
  static final int FIRST_ENTRY_AT = HEADER.length;

  /** Also the most that an entry's length takes. */
  static final int LEAST_ENTRY_BYTES = 5;

  private static final int SECTOR_BYTES = 512;
  private static final byte TERM_FIELD_TAG = 0x08;

  /**
   * The intact entries at the start of a segment.
   *
   * @param sought the entry at the index that was asked for, if it is among them
   * @param damaged whether what follows them was once durable, and not just a torn last write
   */
  record Prefix(
      Segment segment, TermIndex last, int bytes, @Nullable TermIndex sought, boolean damaged) {
    /** The name under which Ratis takes exactly these entries for a finished segment. */
    Path closedFile() {
      return segment.file.resolveSibling("log_" + segment.first + "-" + last.getIndex());
    }
  }

  private record Entry(LogEntryProto content, int end) {}

  static Optional<Segment> named(Path file) {
    Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
    if (!name.matches()) return Optional.empty();
    long last = name.group(2) == null ? OPEN : Long.parseLong(name.group(2));
    return Optional.of(new Segment(file, Long.parseLong(name.group(1)), last));
  }

  /** The size of the entry that begins with these bytes. */
  static int entryBytes(byte[] start) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(start);
    return in.readRawVarint32() + in.getTotalBytesRead() + Integer.BYTES;
  }

  void forEachIntact(Consumer<LogEntryProto> action) throws IOException {
    var _ = scan(first, action);
  }

  Prefix scan(long soughtIndex) throws IOException {
    return scan(soughtIndex, _ -> {});
  }

  Prefix scan(long soughtIndex, Consumer<LogEntryProto> onIntact) throws IOException {
    try {
      return scan(Files.readAllBytes(file), soughtIndex, onIntact);
    } catch (IOException unreadable) {
      // No power cut does that, and what cannot be read now may hold acknowledged entries.
      Prefix readable = scan(Disk.salvage(file), soughtIndex, onIntact);
      return new Prefix(this, readable.last, readable.bytes, readable.sought, true);
    }
  }

  /** As if the file held these bytes. */
  Prefix scan(byte[] bytes, long soughtIndex, Consumer<LogEntryProto> onIntact) {
    boolean headed = Arrays.equals(HEADER, Arrays.copyOf(bytes, HEADER.length));
    int end = headed ? HEADER.length : 0;
    TermIndex last = Positions.NONE;
    TermIndex sought = null;
    for (long index = first; end > 0; index++) {
      Entry entry = entryAt(bytes, end);
      if (entry == null || entry.content.getIndex() != index) break;
      onIntact.accept(entry.content);
      last = TermIndex.valueOf(entry.content);
      end = entry.end;
      if (index == soughtIndex) sought = last;
    }
    // Ratis syncs a segment before it names the last index, so a closed one is never torn.
    boolean damaged =
        namedLast == OPEN
            ? continuesWithoutHole(bytes, end)
            : last.getIndex() < namedLast && end < bytes.length;
    return new Prefix(this, last, end, sought, damaged);
  }

  /**
   * Whether a good entry follows the bad one at {@code from}. A power cut can leave that too, since
   * sectors reach the disk in any order, but then an unwritten sector lies between the two.
   */
  private static boolean continuesWithoutHole(byte[] bytes, int from) {
    boolean allZero = true;
    for (int at = from; at < bytes.length; at++) {
      if (at > from && at % SECTOR_BYTES == 0) {
        if (allZero) return false;
        allZero = true;
      }
      if (bytes[at] != 0 && entryAt(bytes, at) != null) return true;
      allZero &= bytes[at] == 0;
    }
    return false;
  }

  private static @Nullable Entry entryAt(byte[] bytes, int from) {
    try {
      CodedInputStream in = CodedInputStream.newInstance(bytes, from, bytes.length - from);
      int length = in.readRawVarint32();
      int body = from + in.getTotalBytesRead();
      if (length <= 0 || length > bytes.length - body - Integer.BYTES) return null;
      if (bytes[body] != TERM_FIELD_TAG) return null;
      CRC32C crc = new CRC32C();
      crc.update(bytes, from, body + length - from);
      if (ByteBuffer.wrap(bytes).getInt(body + length) != (int) crc.getValue()) return null;
      LogEntryProto entry = LogEntryProto.parser().parseFrom(bytes, body, length);
      return new Entry(entry, body + length + Integer.BYTES);
    } catch (IOException malformed) {
      return null;
    }
  }
}
