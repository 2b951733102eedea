package org.crosscut.client.ingest;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.marks.ReferenceKey;

/**
 * The digest, marks and keys of each row of a file that goes to one bank, in a temporary file. Rows
 * are numbered from 0. One thread fills it; once it is sealed, any may read it.
 */
final class Prints implements AutoCloseable {
  private final FileChannel file = Spool.namelessFile();
  private final ByteBuffer pending = ByteBuffer.allocate(1 << 16).order(ByteOrder.nativeOrder());
  private final Arena arena = Arena.ofShared();
  private final BitSet owned = new BitSet();
  private final BitSet negative = new BitSet();
  private final Int2IntMap rowsByDay = new Int2IntOpenHashMap();
  private final int keyBytes;
  private MemorySegment sealed = MemorySegment.NULL;
  private int rows;
  private int width;

  Prints(boolean hasKeys) {
    keyBytes = hasKeys ? ReferenceKey.FIELDS * Long.BYTES : 0;
  }

  /** All rows have as many marks. {@code day} is that of its first date, or 0. */
  void add(long digest, int[] marks, long[] keys, int day, boolean isOwned, boolean isNegative) {
    width = Integer.BYTES * marks.length;
    if (pending.remaining() < bytesARow()) {
      flush();
    }
    pending.putLong(digest);
    for (int mark : marks) {
      pending.putInt(mark);
    }
    for (int field = 0; field < keyBytes / Long.BYTES; field++) {
      pending.putLong(keys[field]);
    }
    rowsByDay.mergeInt(day, 1, Integer::sum);
    owned.set(rows, isOwned);
    negative.set(rows, isNegative);
    rows = Math.incrementExact(rows);
  }

  void seal() {
    flush();
    try {
      sealed = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  int rows() {
    return rows;
  }

  /** The bytes of a row's marks. */
  int width() {
    return width;
  }

  int bytesARow() {
    return Long.BYTES + width + keyBytes;
  }

  boolean hasKeys() {
    return keyBytes > 0;
  }

  long[] keys(int row) {
    long[] keys = new long[keyBytes / Long.BYTES];
    long start = start(row) + Long.BYTES + width;
    MemorySegment.copy(sealed, ValueLayout.JAVA_LONG_UNALIGNED, start, keys, 0, keys.length);
    return keys;
  }

  int rowsOn(int day) {
    return rowsByDay.get(day);
  }

  /** How many rows have the transfer of an earlier one. It sorts all digests. */
  int repeats() {
    return repeats(IntStream.range(0, rows).mapToLong(this::digest).toArray());
  }

  /** How many of these equal another before them, once it has sorted them. */
  static int repeats(long[] digests) {
    LongArrays.radixSort(digests);
    return (int)
        IntStream.range(1, digests.length).filter(at -> digests[at] == digests[at - 1]).count();
  }

  /** Those whose payer is at the bank. */
  BitSet owned() {
    return (BitSet) owned.clone();
  }

  /** Those whose amount has a minus. */
  BitSet negative() {
    return (BitSet) negative.clone();
  }

  long digest(int row) {
    return sealed.get(ValueLayout.JAVA_LONG_UNALIGNED, start(row));
  }

  int[] marks(int row) {
    int[] marks = new int[width / Integer.BYTES];
    long start = start(row) + Long.BYTES;
    MemorySegment.copy(sealed, ValueLayout.JAVA_INT_UNALIGNED, start, marks, 0, marks.length);
    return marks;
  }

  /** As a row of {@link org.crosscut.ledger.Marks}. */
  void write(int row, ByteWriter out) {
    out.writeLong(digest(row));
    for (int mark : marks(row)) {
      out.writeInt(mark);
    }
  }

  private long start(int row) {
    return (long) row * bytesARow();
  }

  private void flush() {
    Spool.append(file, pending.flip());
    pending.clear();
  }

  @Override
  public void close() {
    try {
      if (arena.scope().isAlive()) {
        arena.close();
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
