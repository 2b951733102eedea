package org.crosscut.net.raft;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosscut.base.files.Disk;
import org.jspecify.annotations.Nullable;

/**
 * One file of the log. Reading it finds the intact part, and tells a power cut from damage.
 *
 * <pre>
 * Name    = "log_" first "-" last | "log_inprogress_" first
 * Segment = "RaftLog1" Frame* 0x00*            see {@link EntryFormat}
 * </pre>
 *
 * @param namedLast the last index by the file's name, or {@link #OPEN}
 */
record Segment(Path file, long first, long namedLast) {
  static final long OPEN = Long.MAX_VALUE;
  private static final Pattern NAME = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");
  private static final byte[] HEADER = "RaftLog1".getBytes(US_ASCII);
  static final int FIRST_ENTRY_AT = HEADER.length;

  private static final int SECTOR_BYTES = 512;

  /**
   * The intact entries at the start of a segment.
   *
   * @param sought the entry at the index that was asked for, if it is among them
   * @param damaged whether what follows them was once durable, and not just a torn last write
   */
  record Prefix(
      Segment segment, Position last, int bytes, @Nullable Position sought, boolean damaged) {}

  static byte[] header() {
    return HEADER.clone();
  }

  static Segment open(Path folder, long first) {
    return new Segment(folder.resolve("log_inprogress_" + first), first, OPEN);
  }

  Segment closedAt(long last) {
    return new Segment(file.resolveSibling("log_" + first + "-" + last), first, last);
  }

  static Optional<Segment> named(Path file) {
    Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
    if (!name.matches()) return Optional.empty();
    long last = name.group(2) == null ? OPEN : Long.parseLong(name.group(2));
    return Optional.of(new Segment(file, Long.parseLong(name.group(1)), last));
  }

  /** Intact entries of that range, from its first on. */
  List<Entry> read(long firstIndex, long lastIndex, int enoughBytes) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    List<Entry> entries = new ArrayList<>();
    int at = FIRST_ENTRY_AT;
    for (long index = first, taken = 0; index <= lastIndex && taken < enoughBytes; index++) {
      EntryFormat.Framed framed = entryAt(bytes, at, index);
      if (framed == null) break;
      at = framed.end();
      if (index < firstIndex) continue;
      entries.add(framed.entry());
      taken += framed.entry().costBytes();
    }
    return entries;
  }

  /** The part that ends with that entry, which must be intact. */
  Prefix upTo(long lastIndex) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    for (long index = first, at = FIRST_ENTRY_AT; ; index++) {
      EntryFormat.Framed framed = entryAt(bytes, Math.toIntExact(at), index);
      if (framed == null) throw new IOException(file + " is damaged at byte " + at);
      at = framed.end();
      if (index == lastIndex)
        return new Prefix(this, framed.entry().position(), framed.end(), null, false);
    }
  }

  void forEachIntact(Consumer<Entry> action) throws IOException {
    var _ = scan(first, action);
  }

  Prefix scan(long soughtIndex, Consumer<Entry> onIntact) throws IOException {
    try {
      return scan(Files.readAllBytes(file), soughtIndex, onIntact);
    } catch (IOException unreadable) {
      // No power cut does that, and what cannot be read now may hold acknowledged entries.
      Prefix readable = scan(Disk.salvage(file), soughtIndex, onIntact);
      return new Prefix(this, readable.last, readable.bytes, readable.sought, true);
    }
  }

  /** As if the file held these bytes. */
  Prefix scan(byte[] bytes, long soughtIndex, Consumer<Entry> onIntact) {
    boolean headed = Arrays.equals(HEADER, Arrays.copyOf(bytes, HEADER.length));
    int end = headed ? HEADER.length : 0;
    Position last = Position.NONE;
    Position sought = null;
    for (long index = first; end > 0; index++) {
      EntryFormat.Framed framed = entryAt(bytes, end, index);
      if (framed == null) break;
      onIntact.accept(framed.entry());
      last = framed.entry().position();
      end = framed.end();
      if (index == soughtIndex) sought = last;
    }
    // A segment is synced before its name tells the last index, so a closed one is never torn.
    boolean damaged =
        namedLast == OPEN
            ? continuesWithoutHole(bytes, end)
            : last.index() < namedLast && end < bytes.length;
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
      if (bytes[at] != 0 && EntryFormat.at(bytes, at) != null) return true;
      allZero &= bytes[at] == 0;
    }
    return false;
  }

  private static EntryFormat.@Nullable Framed entryAt(byte[] bytes, int from, long index) {
    EntryFormat.Framed framed = from < bytes.length ? EntryFormat.at(bytes, from) : null;
    return framed != null && framed.entry().index() == index ? framed : null;
  }
}
