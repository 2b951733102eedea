package org.crosscut.ledger.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.jspecify.annotations.Nullable;

/**
 * Immutable {@link Records}, version 1: a {@link BlockFile} whose last block lists the first keys
 * of the others.
 *
 * <pre>
 * Block   = (keyGap:varint note:u56 value:zigzag)*        gaps begin at the block's first key
 * Summary = records:varint count:varint firstKey:u64{count}
 * </pre>
 *
 * <p>A new one starts as a full {@link RecordTable}, and reads the same before it is saved.
 */
final class RecordFile {
  static final String EXTENSION = "records";

  private static final String FORMAT = "crosscut.records";
  private static final int VERSION = 1;

  /** A search reads one. Each costs 20 bytes of heap. */
  private static final int BLOCK_BYTES = 1 << 16;

  private static final int NOTE_BYTES = 7;
  private static final long NOTE_MASK = (1L << Byte.SIZE * NOTE_BYTES) - 1;

  private final Path file;
  private final Scratch scratch;
  private volatile @Nullable RecordTable unsaved;
  private volatile long size;

  // Set before the table is let go.
  private @Nullable BlockFile blocks;
  private long[] firstKeys = {};

  private @Nullable Arena mapping;
  private boolean closed;

  private RecordFile(Path file, Scratch scratch) {
    this.file = file;
    this.scratch = scratch;
  }

  static RecordFile of(RecordTable table, Scratch scratch) {
    RecordFile made = new RecordFile(scratch.newFile(EXTENSION), scratch);
    made.unsaved = table;
    made.size = table.size();
    return made;
  }

  static RecordFile write(Records records, Scratch scratch, BooleanSupplier isCancelled)
      throws IOException {
    Path file = scratch.newFile(EXTENSION);
    return open(MappedFile.write(file, out -> write(records, out, isCancelled)), scratch);
  }

  static RecordFile open(Path file, Scratch scratch) throws IOException {
    RecordFile opened = new RecordFile(file, scratch);
    opened.mapping = MappedFile.open(opened::map);
    return opened;
  }

  long size() {
    return size;
  }

  /** None until it is saved. */
  long fileBytes() {
    return file.toFile().length();
  }

  /** Those with keys from {@code from} up to {@code to}. */
  Records read(long from, long to) {
    RecordTable table = unsaved;
    return table == null ? new Cursor(from, to) : table.copy(from, to).sorted();
  }

  private final class Cursor extends Records {
    private final long from;
    private final long to;
    private byte[] bytes = {};
    private ByteReader in = new ByteReader(bytes);
    private int block;

    Cursor(long from, long to) {
      this.from = from;
      this.to = to;
      int found = Arrays.binarySearch(firstKeys, from);
      block = Math.max(0, found < 0 ? ~found - 1 : found);
      while (block > 0 && firstKeys[block] == from) block--;
    }

    @Override
    public boolean next() {
      do {
        if (in.remaining() == 0 && !nextBlock()) return false;
        key += in.readVarLong();
        note = (long) Packed.LONGS.get(bytes, in.position()) & NOTE_MASK;
        in.skip(NOTE_BYTES);
        value = in.readSignedVarLong();
      } while (key < from);
      return key < to;
    }

    private boolean nextBlock() {
      if (block == firstKeys.length || firstKeys[block] >= to) return false;
      bytes = scratch.checked(() -> Objects.requireNonNull(blocks).block(block));
      in = new ByteReader(bytes);
      key = firstKeys[block++];
      return true;
    }
  }

  /** Writes the file unless that is done, and returns it. May be tried again after a failure. */
  synchronized Path save() throws IOException {
    RecordTable table = unsaved;
    if (table != null && !closed) {
      MappedFile.write(file, out -> write(table.sorted(), out, () -> false));
      mapping = MappedFile.open(this::map);
      unsaved = null;
    }
    return file;
  }

  private static void write(Records records, OutputStream out, BooleanSupplier isCancelled)
      throws IOException {
    List<BlockFile.Index> index = new ArrayList<>();
    LongArrayList firstKeys = new LongArrayList();
    ByteWriter block = new ByteWriter(BLOCK_BYTES + 64);
    long count = 0;
    for (boolean more = records.next(); more; block.clear()) {
      if (isCancelled.getAsBoolean()) throw new CancellationException();
      firstKeys.add(records.key);
      for (long last = records.key; more && block.size() < BLOCK_BYTES; more = records.next()) {
        block.writeVarLong(records.key - last).writeInt((int) records.note);
        block.writeByte((int) (records.note >>> 32)).writeByte((int) (records.note >>> 40));
        block.writeByte((int) (records.note >>> 48)).writeSignedVarLong(records.value);
        last = records.key;
        count++;
      }
      end(block, index, out);
    }
    end(block.writeVarLong(count).writeLongs(firstKeys.toLongArray()), index, out);
    out.write(BlockFile.ending(FORMAT, VERSION, index));
  }

  private static void end(ByteWriter block, List<BlockFile.Index> index, OutputStream out)
      throws IOException {
    index.add(BlockFile.Index.of(block.lendArray(), block.size()));
    out.write(block.lendArray(), 0, block.size());
  }

  private Arena map(Arena arena) throws IOException {
    BlockFile opened = BlockFile.open(FORMAT, VERSION, file, arena);
    ByteReader summary = new ByteReader(opened.block(opened.count() - 1));
    size = summary.readVarLong();
    firstKeys = summary.readLongs();
    blocks = opened;
    return arena;
  }

  /** Keeps the file. */
  synchronized void close() {
    if (mapping != null && !closed) mapping.close();
    closed = true;
  }

  void delete() throws IOException {
    close();
    Files.deleteIfExists(file);
  }
}
