package org.crosscut.ledger.store;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.crosscut.ledger.store.NameLayout.HIDES;
import static org.crosscut.ledger.store.NameLayout.INDEX_OVERHEAD;
import static org.crosscut.ledger.store.NameLayout.LENGTH_BITS;
import static org.crosscut.ledger.store.NameLayout.LENGTH_FOLLOWS;
import static org.crosscut.ledger.store.NameLayout.PLACE_FOLLOWS;
import static org.crosscut.ledger.store.NameLayout.PLACE_SHIFT;
import static org.crosscut.ledger.store.NameLayout.PRINTS_AT;
import static org.crosscut.ledger.store.NameLayout.PRINT_BYTES;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.codec.UnsupportedFormat;
import org.crosscut.base.files.Paging;
import org.jspecify.annotations.Nullable;

/**
 * An immutable part of a {@link NameTable}, as {@link NameLayout} describes it. Opening it reads
 * only its ending. Every block is checked each time that it is read.
 */
final class NameFile {
  static final String EXTENSION = "names";

  /** Searches that can wait for the disk at once. */
  static final int LANES = 8;

  private static final ValueLayout.OfInt U32 = JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);

  /** A smaller file is new, and so in the page cache. */
  private static final long BYTES_A_LANE = 32 << 20;

  /** Names whose cache misses are started together, so that the processor overlaps them. */
  private static final int STAGE = 32;

  /** Many groups, so that a pass over the file makes few system calls. */
  private static final long AHEAD_BYTES = 1 << 18;

  /** Has all of its names. It is set before the file is in a table, and may be dropped. */
  volatile @Nullable NameFilter filter;

  private final Path path;
  private final Arena arena;
  private final MemorySegment mapped;
  private final NameLayout layout;
  private final int[] bins;
  private final long records;

  /** For single groups. A fault in the mapping would read their neighbours, and evict the index. */
  private final List<RandomAccessFile> readers = new ArrayList<>();

  private final ReadWriteLock users = new ReentrantReadWriteLock();

  @SuppressWarnings("MustBeClosedChecker") // close() closes the arena.
  NameFile(Path path) throws IOException {
    this.path = path;
    arena = Arena.ofShared();
    try {
      mapped = BlockFile.map(path, arena);
      byte[] footer = BlockFile.sealedIndex(path.toString(), mapped);
      layout = UnsupportedFormat.at(path, () -> NameLayout.read(footer));
      while (readers.size() < Math.clamp(mapped.byteSize() / BYTES_A_LANE, 1, LANES)) {
        readers.add(new RandomAccessFile(path.toFile(), "r"));
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
    bins = layout.bins().stream().mapToInt(NameLayout.Bin::number).toArray();
    records = layout.records();
  }

  /** As {@link NameFileWriter#write}. A failure leaves no file. */
  static NameFile write(Scratch scratch, NameCursor sorted, long most, Int2LongMap sizes)
      throws IOException {
    Path path = scratch.newFile(EXTENSION);
    try {
      NameFileWriter.write(path, sorted, most, sizes);
      return new NameFile(path);
    } catch (IOException | RuntimeException | Error e) {
      Files.deleteIfExists(path);
      throw e;
    }
  }

  /** Checks every block of a file. */
  static void verify(Path path) throws IOException {
    NameFile file = new NameFile(path);
    try {
      Reader reader = file.new Reader();
      for (int group = 0; group < file.layout.groups(); group++) reader.readMapped(group);
    } finally {
      file.close();
    }
  }

  Path path() {
    return path;
  }

  NameLayout layout() {
    return layout;
  }

  long records() {
    return records;
  }

  long bytes() {
    return mapped.byteSize();
  }

  /** Keeps the file open until this thread calls {@link #release}. */
  void hold() {
    users.readLock().lock();
  }

  void release() {
    users.readLock().unlock();
  }

  /** Settles those of the search's open names that are here. */
  void search(NameSearch search, int lane) throws IOException {
    Reader reader = new Reader();
    RandomAccessFile disk = readers.get(lane % readers.size());
    int[] names = search.passing(filter);
    for (int stage = 0; stage < names.length; stage += STAGE) {
      int end = Math.min(names.length, stage + STAGE);
      for (int at = stage; at < end; at++) {
        reader.touch(layout.group(search.lead(names[at])));
      }
      for (int at = stage; at < end; at++) {
        int name = names[at];
        if (!search.isSettled(name) && reader.find(search.lead(name), search.tail(name), disk)) {
          search.settle(name, reader.bin, reader.value, reader.from, reader.to);
        }
      }
    }
  }

  NameCursor cursor() {
    return new Reader();
  }

  void delete() throws IOException {
    close();
    Files.deleteIfExists(path);
  }

  /** Waits for those that hold the file. */
  void close() throws IOException {
    users.writeLock().lock();
    try {
      arena.close();
      for (RandomAccessFile reader : readers) reader.close();
    } finally {
      users.writeLock().unlock();
    }
  }

  private FormatException damaged(int group) {
    return new FormatException(path + " is damaged: group " + group + " fails its checksum");
  }

  /** Holds one group's index block and, once they are needed, its records. */
  private final class Reader extends NameCursor {
    private final int restBytes = layout.restBytes();
    private final long restMask = -1L >>> Long.SIZE - Byte.SIZE * restBytes;
    private ByteBuffer index = ByteBuffer.allocate(256).order(LITTLE_ENDIAN);
    private ByteReader in = new ByteReader(value);
    private int group = -1;
    private int count;
    private int next;
    private long awaitedIndex;
    private long awaitedRecords;

    /** The length of the group's records, or -1 until they have been read. */
    private int length = -1;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private int touched;

    @Override
    boolean next() {
      while (next == count) {
        if (group + 1 == layout.groups()) return false;
        readMapped(group + 1);
      }
      decode();
      return true;
    }

    /** Starts to bring a group's index block into the cache. */
    void touch(int wanted) {
      long at = layout.indexAt(wanted, first(wanted));
      if (at + 64 < mapped.byteSize()) {
        touched += mapped.get(JAVA_BYTE, at) + mapped.get(JAVA_BYTE, at + 64);
      }
    }

    /** Moves to the record of a name, if there is one. */
    boolean find(long soughtLead, int soughtTail, RandomAccessFile disk) throws IOException {
      int wanted = layout.group(soughtLead);
      if (wanted != group) readIndex(wanted);
      short print = layout.print(soughtLead);
      boolean likely = false;
      for (int record = 0; record < count; record++) likely |= print(record) == print;
      if (!likely) return false;

      if (length < 0) {
        makeRoom();
        synchronized (disk) {
          disk.seek(start());
          disk.readFully(value, 0, length);
        }
        checkRecords();
      }
      for (rewind(); next < count; ) {
        decode();
        if (lead == soughtLead && tail == soughtTail) return true;
      }
      return false;
    }

    void readMapped(int wanted) {
      awaitedIndex = await(layout.indexAt(wanted, first(wanted)), awaitedIndex);
      readIndex(wanted);
      makeRoom();
      if (start() + length > mapped.byteSize()) throw damaged(group);
      awaitedRecords = await(start(), awaitedRecords);
      MemorySegment.copy(mapped, JAVA_BYTE, start(), value, 0, length);
      checkRecords();
      rewind();
    }

    /** Keeps a reader that goes forward behind the pages that are in. Returns where those end. */
    private long await(long at, long awaited) {
      if (at + AHEAD_BYTES / 2 <= awaited || at >= mapped.byteSize()) return awaited;
      Paging.await(mapped, at, Math.min(AHEAD_BYTES, mapped.byteSize() - at));
      return at + AHEAD_BYTES;
    }

    private void readIndex(int wanted) {
      long first = first(wanted);
      long last = first(wanted + 1);
      long at = layout.indexAt(wanted, first);
      long size = INDEX_OVERHEAD + (last - first) * PRINT_BYTES;
      if (first > last || size >>> LENGTH_BITS != 0 || at + size > mapped.byteSize()) {
        throw damaged(wanted);
      }
      if (size > index.capacity()) index = ByteBuffer.allocate(2 * (int) size).order(LITTLE_ENDIAN);
      MemorySegment.copy(mapped, JAVA_BYTE, at, index.array(), 0, (int) size);
      int checked = (int) size - Integer.BYTES;
      if (BlockFile.checksum(index.array(), 0, checked) != index.getInt(checked)) {
        throw damaged(wanted);
      }
      group = wanted;
      count = (int) (last - first);
      length = -1;
    }

    private long first(int of) {
      if ((of + 1L) * Integer.BYTES > mapped.byteSize()) throw damaged(of);
      return Integer.toUnsignedLong(mapped.get(U32, (long) of * Integer.BYTES));
    }

    private long start() {
      return index.getLong(0) >>> LENGTH_BITS;
    }

    private short print(int record) {
      return index.getShort(PRINTS_AT + record * PRINT_BYTES);
    }

    private void makeRoom() {
      length = (int) index.getLong(0) & (1 << LENGTH_BITS) - 1;
      value = ByteArrays.grow(value, length + Long.BYTES, 0);
    }

    private void checkRecords() {
      if (BlockFile.checksum(value, 0, length) != index.getInt(Long.BYTES)) throw damaged(group);
    }

    private void rewind() {
      in = new ByteReader(value, 0, length);
      next = 0;
    }

    private void decode() {
      long rest = (long) Packed.LONGS.get(value, in.position()) & restMask;
      in.skip(restBytes);
      lead = layout.lead(group, print(next++), rest);
      tail = (int) rest & TAIL_MASK;
      int head = in.readByte();
      int size = head & LENGTH_FOLLOWS;
      int place = head >> PLACE_SHIFT & PLACE_FOLLOWS;
      size = size == LENGTH_FOLLOWS ? in.readByte() : size;
      bin = bins[place == PLACE_FOLLOWS ? in.readVarInt() : place];
      hides = (head & HIDES) != 0;
      from = in.position();
      to = from + size;
      in.skip(size);
    }
  }
}
