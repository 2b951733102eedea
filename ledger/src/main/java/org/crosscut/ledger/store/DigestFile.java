package org.crosscut.ledger.store;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.jspecify.annotations.Nullable;

/**
 * Immutable {@link DigestRecord}s in order, version 1. Nothing of it is in the heap. A record's
 * bucket follows from its digest, and each bucket has a Bloom filter in a slot of fixed size. So a
 * digest that is absent costs one slot, and only once in about 200 times a read of the bucket.
 *
 * <pre>
 * File   = Slot{buckets} Bucket{buckets} Envelope(buckets:u32 records:u64 lastPosition:u64)
 * Slot   = filter:u8{108} start:u64 length:u32 bucketCrc32c:u32 slotCrc32c:u32      big-endian
 * Bucket = Record*                             those for which high * buckets / 2^32 is its number
 * </pre>
 */
final class DigestFile {
  static final String EXTENSION = "digests";

  private static final String FORMAT = "crosscut.digests";
  private static final int VERSION = 1;
  private static final int ENDING_BYTES = ending(0, 0, 0).length;
  private static final int SLOT_BYTES = 128;
  private static final int FILTER_BYTES = 108;
  private static final int CHECKED_SLOT_BYTES = SLOT_BYTES - Integer.BYTES;

  /** About eleven bits of filter a record, for which seven probes are best. */
  private static final int RECORDS_A_BUCKET = 76;

  private static final int PROBES = 7;
  private static final int WRITE_BUFFER_BYTES = 1 << 16;

  private final Path file;
  private final Arena arena;
  private final MemorySegment mapped;

  /** For look-ups. A fault in the mapping would also read the neighbours, and evict filters. */
  private final RandomAccessFile reader;

  private final int buckets;
  private final long records;
  private final long lastPosition;

  @SuppressWarnings("MustBeClosedChecker") // close() closes the arena.
  private DigestFile(Path file) throws IOException {
    this.file = file;
    arena = Arena.ofShared();
    try {
      mapped = BlockFile.map(file, arena);
      long endingStart = Math.max(0, mapped.byteSize() - ENDING_BYTES);
      ByteReader ending =
          Envelope.read(file, FORMAT, VERSION, mapped.asSlice(endingStart).toArray(JAVA_BYTE));
      buckets = ending.readInt();
      records = ending.readLong();
      lastPosition = ending.readLong();
      // Damage should be found now, while another voter's copy can still take this one's place.
      for (int bucket = 0; bucket < buckets; bucket++) {
        mappedBucket(bucket);
      }
      reader = new RandomAccessFile(file.toFile(), "r");
    } catch (IOException | RuntimeException e) {
      arena.close();
      throw e;
    }
  }

  static DigestFile open(Path file) throws IOException {
    return new DigestFile(file);
  }

  /** Saves at most {@code most} records, which come in order. A failure leaves no file. */
  static DigestFile write(Iterator<DigestRecord> sorted, long most, Scratch scratch)
      throws IOException {
    Path file = scratch.newFile(EXTENSION);
    int buckets = Math.toIntExact(most / RECORDS_A_BUCKET + 1);
    try {
      try (OutputStream slots = streamAt(file, 0);
          OutputStream rest = streamAt(file, (long) buckets * SLOT_BYTES)) {
        writeBuckets(sorted, buckets, slots, rest);
      }
      return new DigestFile(file);
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(file);
      throw e;
    }
  }

  Path file() {
    return file;
  }

  long records() {
    return records;
  }

  /** The highest position of any record. */
  long lastPosition() {
    return lastPosition;
  }

  /** The record with the same digest. One thread at a time may call this. */
  @Nullable DigestRecord find(DigestRecord sought) throws IOException {
    ByteBuffer slot = slot(bucketOf(sought, buckets));
    for (int probe = 0; probe < PROBES; probe++) {
      int bit = filterBit(sought, probe);
      if ((slot.get(bit / Byte.SIZE) >> bit % Byte.SIZE & 1) == 0) {
        return null;
      }
    }
    reader.seek(slot.getLong());
    byte[] bucket = new byte[slot.getInt()];
    reader.readFully(bucket);
    return decode(check(bucket, bucket.length, slot.getInt())).stream()
        .filter(each -> each.compareTo(sought) == 0)
        .findAny()
        .orElse(null);
  }

  /** All records, in order. */
  Iterator<DigestRecord> iterator() {
    return IntStream.range(0, buckets)
        .mapToObj(bucket -> decode(mappedBucket(bucket)))
        .flatMap(List::stream)
        .iterator();
  }

  void close() throws IOException {
    arena.close();
    reader.close();
  }

  void delete() throws IOException {
    close();
    Files.deleteIfExists(file);
  }

  private static void writeBuckets(
      Iterator<DigestRecord> sorted, int buckets, OutputStream slots, OutputStream rest)
      throws IOException {
    long start = (long) buckets * SLOT_BYTES;
    long records = 0;
    long lastPosition = 0;
    DigestRecord next = sorted.hasNext() ? sorted.next() : null;
    for (int bucket = 0; bucket < buckets; bucket++) {
      byte[] slot = new byte[SLOT_BYTES];
      ByteWriter content = new ByteWriter();
      while (next != null && bucketOf(next, buckets) == bucket) {
        for (int probe = 0; probe < PROBES; probe++) {
          int bit = filterBit(next, probe);
          slot[bit / Byte.SIZE] |= (byte) (1 << bit % Byte.SIZE);
        }
        next.write(content);
        records++;
        lastPosition = Math.max(lastPosition, next.position());
        next = sorted.hasNext() ? sorted.next() : null;
      }

      byte[] bytes = content.toArray();
      ByteBuffer fields = ByteBuffer.wrap(slot).position(FILTER_BYTES);
      fields.putLong(start).putInt(bytes.length).putInt(BlockFile.checksum(bytes, 0, bytes.length));
      fields.putInt(BlockFile.checksum(slot, 0, CHECKED_SLOT_BYTES));
      slots.write(slot);
      rest.write(bytes);
      start += bytes.length;
    }
    rest.write(ending(buckets, records, lastPosition));
  }

  private static OutputStream streamAt(Path file, long offset) throws IOException {
    RandomAccessFile target = new RandomAccessFile(file.toFile(), "rw");
    target.seek(offset);
    // The two share a descriptor, so closing the stream closes the file.
    return new BufferedOutputStream(new FileOutputStream(target.getFD()), WRITE_BUFFER_BYTES);
  }

  private static byte[] ending(int buckets, long records, long lastPosition) {
    ByteWriter fields = new ByteWriter().writeInt(buckets).writeLong(records);
    return Envelope.seal(FORMAT, VERSION, fields.writeLong(lastPosition).toArray());
  }

  /** A checked slot, positioned after its filter. */
  private ByteBuffer slot(int bucket) {
    ByteBuffer slot = ByteBuffer.wrap(copy((long) bucket * SLOT_BYTES, SLOT_BYTES));
    check(slot.array(), CHECKED_SLOT_BYTES, slot.getInt(CHECKED_SLOT_BYTES));
    return slot.position(FILTER_BYTES);
  }

  private byte[] mappedBucket(int bucket) {
    ByteBuffer slot = slot(bucket);
    byte[] bytes = copy(slot.getLong(), slot.getInt());
    return check(bytes, bytes.length, slot.getInt());
  }

  private byte[] copy(long from, int length) {
    return mapped.asSlice(from, length).toArray(JAVA_BYTE);
  }

  private byte[] check(byte[] bytes, int length, int checksum) {
    if (BlockFile.checksum(bytes, 0, length) != checksum) {
      throw new FormatException(file + " is damaged: a bucket fails its checksum");
    }
    return bytes;
  }

  private static List<DigestRecord> decode(byte[] bucket) {
    List<DigestRecord> found = new ArrayList<>();
    for (ByteReader in = new ByteReader(bucket); in.remaining() > 0; ) {
      found.add(DigestRecord.read(in));
    }
    return found;
  }

  private static int bucketOf(DigestRecord record, int buckets) {
    return (int) (Integer.toUnsignedLong(record.high()) * buckets >>> Integer.SIZE);
  }

  /** Each probe has nine bits of the digest to itself, ahead of the others. */
  private static int filterBit(DigestRecord record, int probe) {
    long bits = Long.rotateLeft(record.low(), probe * (Long.SIZE / PROBES));
    return (int) Math.unsignedMultiplyHigh(bits, FILTER_BYTES * Byte.SIZE);
  }
}
