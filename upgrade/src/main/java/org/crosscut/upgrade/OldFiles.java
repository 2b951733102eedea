package org.crosscut.upgrade;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.ledger.store.BlockFile;
import org.crosscut.ledger.store.Decimal;

/**
 * Reads a checkpoint's large files from start to end, and checks them. Each has only version 1.
 *
 * <pre>
 * Page    = Envelope(record:bytes*)
 * Segment = BlockFile of 512 Runs: the owned sums by payer % 256, then the mirrors by payee % 256
 * Run     = size:varint (keyGap:varint Decimal [tally:zigzag]){size}    if the Decimal is flagged
 * key     = payer / 256 : 23, payee : 31                                bits, of an owned sum
 *         | 0 : 1, bank : 22, payee / 256 : 31                          of mirrors before 0.4
 *         | 1 : 1, bank : 7, payee / 256 : 23, payer's tag : 23
 * Digests = Slot{buckets} bucket{buckets} Envelope(buckets:u32 records:u64 lastPosition:u64)
 * Slot    = filter:u8{108} start:u64 length:u32 bucketCrc32c:u32 slotCrc32c:u32     big-endian
 * </pre>
 */
final class OldFiles {
  private static final int SHARDS = 256;
  private static final int MINOR_BITS = 31;
  private static final int TAG_BITS = 23;
  private static final long BY_PAYER = 1L << 53;

  private static final String DIGESTS = "crosscut.digests";
  private static final int ENDING_BYTES = Envelope.seal(DIGESTS, 1, new byte[20]).length;
  private static final int SLOT_BYTES = 128;
  private static final int FILTER_BYTES = 108;

  /** Takes sums. A tally counts the positive and the negative rows. */
  interface Sums {
    void owned(int payer, int payee, Decimal sum, long tally);

    void mirrored(int payerBank, int payee, Decimal sum, long tally);
  }

  private OldFiles() {}

  /** A manifest's list of files. */
  static List<Path> named(Path folder, ByteReader manifest) {
    List<Path> files = new ArrayList<>();
    for (int left = manifest.readVarInt(); left > 0; left--) {
      files.add(folder.resolve(manifest.readString()));
    }
    return files;
  }

  static List<byte[]> page(Path file) throws IOException {
    ByteReader in = Envelope.read(file, "crosscut.page", 1, Files.readAllBytes(file));
    List<byte[]> records = new ArrayList<>();
    while (in.remaining() > 0) records.add(in.readBytes());
    return records;
  }

  static void segment(Path file, Sums sums) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      BlockFile runs = BlockFile.open("crosscut.segment", 1, file, arena);
      for (int run = 0; run < runs.count(); run++) run(run, new ByteReader(runs.block(run)), sums);
    }
  }

  private static void run(int number, ByteReader in, Sums sums) {
    Decimal sum = new Decimal();
    int shard = number % SHARDS;
    long key = 0;
    for (int left = in.readVarInt(); left > 0; left--) {
      key += in.readVarLong();
      long tally = sum.read(in) ? in.readSignedVarLong() : sum.signum();
      int major = (int) (key >>> MINOR_BITS);
      int minor = (int) key & Integer.MAX_VALUE;
      if (number < SHARDS) {
        sums.owned(major * SHARDS + shard, minor, sum, tally);
      } else if (key < BY_PAYER) {
        sums.mirrored(major, minor * SHARDS + shard, sum, tally);
      } else {
        int line = (int) (key >>> TAG_BITS) & ((1 << TAG_BITS) - 1);
        sums.mirrored((int) ((key - BY_PAYER) >>> 2 * TAG_BITS), line * SHARDS + shard, sum, tally);
      }
    }
    in.expectEnd();
  }

  /** Gives the reader each bucket of a file of keys. */
  static void digests(Path file, Consumer<ByteReader> reader) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mapped = BlockFile.map(file, arena);
      byte[] ending = mapped.asSlice(mapped.byteSize() - ENDING_BYTES).toArray(JAVA_BYTE);
      int buckets = Envelope.read(file, DIGESTS, 1, ending).readInt();
      for (long at = 0; at < (long) buckets * SLOT_BYTES; at += SLOT_BYTES) {
        ByteBuffer slot = mapped.asSlice(at, SLOT_BYTES).asByteBuffer().position(FILTER_BYTES);
        byte[] bucket = mapped.asSlice(slot.getLong(), slot.getInt()).toArray(JAVA_BYTE);
        CRC32C crc = new CRC32C();
        crc.update(bucket);
        if ((int) crc.getValue() != slot.getInt()) {
          throw new FormatException(file + " is damaged: a bucket fails its checksum");
        }
        reader.accept(new ByteReader(bucket));
      }
    }
  }
}
