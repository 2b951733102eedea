package org.crosscut.ledger.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * Maps names, which are 96 bits of a digest, to a bin and a short value. The newest record of a
 * name wins, and is not found once its bin is forgotten. One thread writes, and any may find.
 */
public final class NameTable implements AutoCloseable {
  public static final int MOST_VALUE_BYTES = 255;

  /** Hears of the names that are known, in no order. The bytes are good only during the call. */
  public interface Finds {
    void found(int index, int bin, byte[] bytes, int from, int to);
  }

  private record Name(int high, long low) {}

  private record Value(int bin, byte[] bytes) {}

  private final Map<Name, Value> records = new HashMap<>();
  private final BitSet forgotten = new BitSet();

  @SuppressWarnings("UnusedVariable")
  public NameTable(Scratch scratch, int memtableRecords) {}

  /** Looks up the first {@code count} names. One that is given twice is found twice. */
  public synchronized void findAll(int[] highs, long[] lows, int count, Finds finds)
      throws IOException {
    for (int i = 0; i < count; i++) {
      Value value = records.get(new Name(highs[i], lows[i]));
      if (value != null && !forgotten.get(value.bin)) {
        finds.found(i, value.bin, value.bytes, 0, value.bytes.length);
      }
    }
  }

  /**
   * Records a name, in a bin that is not forgotten.
   *
   * @param wasFound whether {@link #findAll} would have found it until now
   */
  public synchronized void put(
      int high, long low, boolean wasFound, int bin, byte[] bytes, int from, int to) {
    records.put(new Name(high, low), new Value(bin, Arrays.copyOfRange(bytes, from, to)));
  }

  /** Forgets, for good, the names whose newest record is in the bin. */
  public synchronized void forget(int bin) {
    forgotten.set(bin);
  }

  /** Whether no merge is due or under way. */
  public boolean isTidy() {
    return true;
  }

  public synchronized void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    manifest.writeBytes(forgotten.toByteArray()).writeVarInt(records.size());
    records.forEach((name, value) ->
        manifest
            .writeInt(name.high)
            .writeLong(name.low)
            .writeVarInt(value.bin)
            .writeBytes(value.bytes));
  }

  /** Fills a new table from a checkpoint. */
  public synchronized void restore(Path folder, ByteReader manifest) throws IOException {
    forgotten.or(BitSet.valueOf(manifest.readBytes()));
    for (int left = manifest.readVarInt(); left > 0; left--) {
      records.put(
          new Name(manifest.readInt(), manifest.readLong()),
          new Value(manifest.readVarInt(), manifest.readBytes()));
    }
  }

  @Override
  public void close() {}
}
