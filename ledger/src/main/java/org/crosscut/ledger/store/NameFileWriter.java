package org.crosscut.ledger.store;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.crosscut.ledger.store.NameLayout.HIDES;
import static org.crosscut.ledger.store.NameLayout.LENGTH_BITS;
import static org.crosscut.ledger.store.NameLayout.LENGTH_FOLLOWS;
import static org.crosscut.ledger.store.NameLayout.PLACE_FOLLOWS;
import static org.crosscut.ledger.store.NameLayout.PLACE_SHIFT;
import static org.crosscut.ledger.store.NameLayout.PRINTS_AT;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Writes a {@link NameFile} in one pass, its three sections side by side. */
final class NameFileWriter {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int MOST_RECORD_BYTES = Long.BYTES + 7 + NameTable.MOST_VALUE_BYTES;

  /** Gigabytes of unsynced pages would hold up the log's own syncs. */
  private static final long SYNC_BYTES = 16 << 20;

  private final RandomAccessFile file;
  private final NameLayout layout;
  private final int restBytes;

  /** The fullest first, since the first three need no byte of their own in a record. */
  private final int[] bins;

  private final Int2IntOpenHashMap places = new Int2IntOpenHashMap();
  private final long[] records;
  private final long[] hiding;
  private final Section firsts;
  private final Section index;
  private final Section groups;
  private long unsynced;

  private NameFileWriter(RandomAccessFile file, long most, Int2LongMap sizes) {
    this.file = file;
    layout = NameLayout.forAtMost(most);
    restBytes = layout.restBytes();
    bins =
        sizes.int2LongEntrySet().stream()
            .sorted(Comparator.comparingLong(bin -> -bin.getLongValue()))
            .mapToInt(Int2LongMap.Entry::getIntKey)
            .toArray();
    for (int bin : bins) places.put(bin, places.size());
    records = new long[bins.length];
    hiding = new long[bins.length];
    firsts = new Section(0);
    index = new Section(layout.indexAt(0, 0));
    groups = new Section(layout.indexAt(layout.groups(), most));
  }

  /**
   * @param most at least the number of records
   * @param sizes every bin that a record may have, with about how many do
   */
  static void write(Path path, NameCursor sorted, long most, Int2LongMap sizes) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      new NameFileWriter(file, most, sizes).writeAll(sorted);
    }
  }

  private void writeAll(NameCursor sorted) throws IOException {
    int count = 0;
    boolean more = sorted.next();
    for (int group = 0; group < layout.groups(); group++) {
      firsts.room(Integer.BYTES).putInt(count);
      int indexFrom = index.buffer.position();
      int groupFrom = groups.buffer.position();
      index.room(PRINTS_AT).position(indexFrom + PRINTS_AT);
      for (; more && layout.group(sorted.lead) == group; more = sorted.next(), count++) {
        index.room(Short.BYTES).putShort(layout.print(sorted.lead));
        writeRecord(sorted, groups.room(MOST_RECORD_BYTES));
      }
      endGroup(indexFrom, groupFrom);
    }
    firsts.room(Integer.BYTES).putInt(count);

    List<NameLayout.Bin> filled =
        IntStream.range(0, bins.length)
            .mapToObj(place -> new NameLayout.Bin(bins[place], records[place], hiding[place]))
            .toList();
    byte[] ending = new NameLayout(layout.groupBits(), filled).seal();
    groups.room(ending.length + Integer.BYTES).put(ending).putInt(ending.length);
    for (Section section : List.of(firsts, index, groups)) section.flush();
  }

  private void writeRecord(NameCursor record, ByteBuffer out) {
    int place = places.get(record.bin);
    int length = record.to - record.from;
    records[place]++;
    hiding[place] += record.hides ? 1 : 0;

    int at = out.position();
    out.putLong(at, layout.rest(record.lead, record.tail));
    int head = Math.min(place, PLACE_FOLLOWS) << PLACE_SHIFT | Math.min(length, LENGTH_FOLLOWS);
    out.position(at + restBytes).put((byte) (record.hides ? HIDES | head : head));
    if (length >= LENGTH_FOLLOWS) out.put((byte) length);
    if (place >= PLACE_FOLLOWS) {
      for (; place >= 0x80; place >>>= 7) out.put((byte) (place | 0x80));
      out.put((byte) place);
    }
    out.put(record.value, record.from, length);
  }

  private void endGroup(int indexFrom, int groupFrom) throws IOException {
    int length = groups.buffer.position() - groupFrom;
    if (length >>> LENGTH_BITS != 0) {
      throw new IllegalStateException(
          "names must be digests, but a group has " + length + " bytes");
    }
    ByteBuffer block = index.room(Integer.BYTES);
    block.putLong(indexFrom, groups.offset + groupFrom << LENGTH_BITS | length);
    block.putInt(indexFrom + Long.BYTES, groups.checksumFrom(groupFrom));
    block.putInt(index.checksumFrom(indexFrom));
    firsts.flushIfFull();
    index.flushIfFull();
    groups.flushIfFull();
  }

  /** Buffers whole groups, so that each can be checksummed in place. */
  private final class Section {
    private ByteBuffer buffer = ByteBuffer.allocate(1024).order(LITTLE_ENDIAN);

    /** Of the buffer's first byte, in the file. */
    private long offset;

    Section(long offset) {
      this.offset = offset;
    }

    ByteBuffer room(int bytes) {
      if (buffer.remaining() < bytes) {
        byte[] larger = Arrays.copyOf(buffer.array(), 2 * buffer.capacity() + bytes);
        buffer = ByteBuffer.wrap(larger).order(LITTLE_ENDIAN).position(buffer.position());
      }
      return buffer;
    }

    int checksumFrom(int from) {
      return BlockFile.checksum(buffer.array(), from, buffer.position());
    }

    void flushIfFull() throws IOException {
      if (buffer.position() >= BUFFER_BYTES) flush();
    }

    void flush() throws IOException {
      file.seek(offset);
      file.write(buffer.array(), 0, buffer.position());
      offset += buffer.position();
      unsynced += buffer.position();
      buffer.clear();
      if (unsynced >= SYNC_BYTES) {
        file.getFD().sync();
        unsynced = 0;
      }
    }
  }
}
