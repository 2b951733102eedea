package org.crosscut.ledger.store;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;
import org.crosscut.base.Room;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.codec.UnsupportedFormat;

/**
 * Numbered blocks that can be read, and checked, one at a time.
 *
 * <pre>
 * BlockFile = block{count} Envelope(Index) indexBytes:u32    the envelope has the format's name
 * Index     = count:varint (length:varint crc32c:u32){count}
 * </pre>
 */
public final class BlockFile {
  // As Packed lays numbers out.
  static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
  static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);

  private static final int PAGE_BYTES = 1 << 12;

  /** A part that is no longer is taken to be for a search. */
  private static final int SCATTERED_BYTES = 1 << 17;

  /** A disk reads so many about as fast as one. */
  private static final int LOADED_BYTES = 1 << 15;

  private static final ThreadLocal<byte[]> BUFFER =
      ThreadLocal.withInitial(() -> new byte[16 * PAGE_BYTES]);

  private final String name;
  private final FileBytes bytes;
  private final long[] starts;
  private final int[] checksums;

  /** Of the blocks that have been read in part, a checksum for each page. */
  private final Map<Integer, int[]> pageChecksums = new ConcurrentHashMap<>();

  /** Checks the index. Each block is checked whenever it is read. */
  public BlockFile(String name, int version, MemorySegment bytes) {
    this(name, version, new FileBytes.Mapped(bytes));
  }

  BlockFile(String name, int version, FileBytes bytes) {
    this.name = name;
    this.bytes = bytes;
    byte[] sealed = sealedIndex(name, bytes);
    long indexStart = bytes.size() - Integer.BYTES - sealed.length;
    ByteReader index = Envelope.read(name, version, sealed);
    checksums = new int[index.readVarInt()];
    starts = new long[checksums.length + 1];
    for (int block = 0; block < checksums.length; block++) {
      starts[block + 1] = starts[block] + index.readVarInt();
      checksums[block] = index.readInt();
    }
    if (starts[checksums.length] != indexStart) {
      throw new FormatException(
          "%s should hold %d bytes of blocks, found %d"
              .formatted(name, starts[checksums.length], indexStart));
    }
  }

  /** Maps a stored file, for as long as the arena lives. */
  public static BlockFile open(String name, int version, Path file, Arena arena)
      throws IOException {
    return UnsupportedFormat.at(file, () -> new BlockFile(name, version, map(file, arena)));
  }

  /** The version that a file claims, for a reader of several. */
  public static int version(String name, MemorySegment bytes) {
    return Envelope.version(sealedIndex(name, bytes));
  }

  static byte[] sealedIndex(String name, MemorySegment bytes) {
    return sealedIndex(name, new FileBytes.Mapped(bytes));
  }

  private static byte[] sealedIndex(String name, FileBytes bytes) {
    long end = bytes.size() - Integer.BYTES;
    int length = new ByteReader(copy(name, bytes, end, bytes.size())).readInt();
    return copy(name, bytes, end - length, end);
  }

  /** The part of an index that lists some consecutive blocks. */
  public record Index(int count, byte[] entries) {
    /** Of blocks that lie end to end, and end at the given places. */
    public static Index of(byte[] blocks, int... ends) {
      ByteWriter out = new ByteWriter();
      int from = 0;
      for (int end : ends) {
        out.writeVarInt(end - from).writeInt(checksum(blocks, from, end));
        from = end;
      }
      return new Index(ends.length, out.toArray());
    }
  }

  /** Asks for each block once, in order, so that only one need be in memory. */
  public static void write(
      String name, int version, int count, IntFunction<byte[]> blocks, OutputStream out)
      throws IOException {
    List<Index> index = new ArrayList<>();
    for (int number = 0; number < count; number++) {
      byte[] block = blocks.apply(number);
      index.add(Index.of(block, block.length));
      out.write(block);
    }
    out.write(ending(name, version, index));
  }

  /** What follows the blocks in their file. */
  public static byte[] ending(String name, int version, List<Index> parts) {
    ByteWriter index = new ByteWriter().writeVarInt(parts.stream().mapToInt(Index::count).sum());
    parts.forEach(part -> index.writeRaw(part.entries, 0, part.entries.length));
    byte[] sealed = Envelope.seal(name, version, index.toArray());
    return Packed.join(sealed, new ByteWriter().writeInt(sealed.length).toArray());
  }

  /** A whole file, mapped for as long as the arena lives. */
  public static MemorySegment map(Path file, Arena arena) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
    }
  }

  /** Checks every block of a file, whatever its format and version. */
  static void verify(Path file) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment bytes = map(file, arena);
      byte[] sealed = sealedIndex("the file", bytes);
      Envelope.check("the file", sealed);
      ByteReader head = new ByteReader(sealed);
      new BlockFile(head.readString(), head.readVarInt(), bytes).checkAll();
    }
  }

  private void checkAll() {
    for (int number = 0; number < count(); number++) {
      block(number);
    }
  }

  /** Some consecutive blocks of a mapped file, for a reader that has its own checks. */
  MemorySegment unchecked(int first, int end) {
    return ((FileBytes.Mapped) bytes).bytes().asSlice(starts[first], starts[end] - starts[first]);
  }

  public int count() {
    return checksums.length;
  }

  public byte[] block(int number) {
    byte[] block = copy(name, bytes, starts[number], starts[number + 1]);
    check(number, checksum(block, 0, block.length), checksums[number]);
    return block;
  }

  int length(int number) {
    return (int) (starts[number + 1] - starts[number]);
  }

  /** A range of a block. The whole is checked once, and the pages of the range each time. */
  byte[] part(int number, int from, int to) {
    Objects.checkFromToIndex(from, to, length(number));
    if (to - from == length(number)) return block(number);
    // Not under the map's lock, for which readers of other blocks would wait.
    int[] expected = pageChecksums.get(number);
    if (expected == null) {
      expected = checkPages(number);
      pageChecksums.put(number, expected);
    }
    if (to - from <= SCATTERED_BYTES) {
      int first = from - from % LOADED_BYTES;
      long end = Math.min(length(number), (long) Math.ceilDiv(to, LOADED_BYTES) * LOADED_BYTES);
      bytes.willNeed(starts[number] + first, end - first);
    }
    byte[] part = new byte[to - from];
    byte[] buffer = BUFFER.get();
    for (int at = from; at < to; ) {
      int first = at - at % PAGE_BYTES;
      int size = readPages(number, first, to, buffer);
      for (int done = 0; done < size; done += PAGE_BYTES) {
        check(number, pageChecksum(buffer, done, size), expected[(first + done) / PAGE_BYTES]);
      }
      int taken = Math.min(first + size, to) - at;
      System.arraycopy(buffer, at - first, part, at - from, taken);
      at += taken;
    }
    return part;
  }

  private int[] checkPages(int number) {
    int[] pages = new int[Math.ceilDiv(length(number), PAGE_BYTES)];
    byte[] buffer = BUFFER.get();
    CRC32C whole = new CRC32C();
    for (int page = 0; page < pages.length; ) {
      int size = readPages(number, page * PAGE_BYTES, length(number), buffer);
      for (int done = 0; done < size; done += PAGE_BYTES) {
        pages[page++] = pageChecksum(buffer, done, size);
      }
      whole.update(buffer, 0, size);
    }
    check(number, (int) whole.getValue(), checksums[number]);
    return pages;
  }

  /** Whole pages, as many as fit and as reach to {@code to}. Returns their bytes. */
  private int readPages(int number, int from, int to, byte[] into) {
    long wanted = (long) Math.ceilDiv(to - from, PAGE_BYTES) * PAGE_BYTES;
    int size = (int) Math.min(wanted, Math.min(into.length, length(number) - from));
    bytes.copy(starts[number] + from, into, 0, size);
    return size;
  }

  private static int pageChecksum(byte[] pages, int from, int size) {
    return checksum(pages, from, Math.min(size, from + PAGE_BYTES));
  }

  private void check(int number, int found, int expected) {
    if (found != expected) {
      throw new FormatException(name + " is damaged: block " + number + " fails its checksum");
    }
  }

  private static byte[] copy(String name, FileBytes bytes, long from, long to) {
    if (from < 0 || from > to) {
      throw new FormatException(name + " is damaged or cut short: its index is missing");
    }
    byte[] copy = Room.make(to - from, () -> new byte[Math.toIntExact(to - from)]);
    bytes.copy(from, copy, 0, copy.length);
    return copy;
  }

  static int checksum(byte[] bytes, int from, int to) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, to - from);
    return (int) crc.getValue();
  }
}
