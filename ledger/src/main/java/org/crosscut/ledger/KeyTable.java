package org.crosscut.ledger;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.TreeMap;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.store.NameTable;
import org.crosscut.ledger.store.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency keys of recent batches, each with its {@link Verdict.Saved}. They are on disk,
 * grouped by the hour of proven time in which they came, and are forgotten by {@link Ages}.
 *
 * <pre>
 * KeyTable = count:varint (hour:varint lastPosition:varint){count} NameTable      in a checkpoint
 * </pre>
 */
final class KeyTable implements AutoCloseable {
  /** The promised week, and an hour for clocks that run fast. */
  static final long KEPT_MILLIS = Duration.ofDays(7).plusHours(1).toMillis();

  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  private final NameTable table;
  private final Ages ages;
  private final TreeMap<Integer, Long> lastPositions = new TreeMap<>();

  KeyTable(Scratch scratch, int memtableKeys, Ages ages) {
    this.ages = ages;
    table = new NameTable(scratch, memtableKeys);
  }

  /** What later batches with this key are told, if it has saved one. */
  Verdict.@Nullable Saved find(byte[] keyDigest) throws IOException {
    Verdict.@Nullable Saved[] found = new Verdict.Saved[1];
    table.findAll(
        new int[] {high(keyDigest)},
        new long[] {low(keyDigest)},
        1,
        (_, _, bytes, from, to) ->
            found[0] =
                from == to ? null : Verdict.Saved.decode(new ByteReader(bytes, from, to), true));
    return found[0];
  }

  /** Adds a key that is not known. Its week begins at {@code position}. */
  void add(byte[] keyDigest, Verdict.Saved saved, long position) {
    put(keyDigest, false, saved.encode(), position);
  }

  /** Makes a key unknown again, if it still stands for the batch at that position. */
  void release(byte[] keyDigest, long savedAt) throws IOException {
    Verdict.Saved found = find(keyDigest);
    if (found != null && found.receipt().position() == savedAt) {
      put(keyDigest, true, new byte[0], savedAt);
    }
  }

  private void put(byte[] keyDigest, boolean wasFound, byte[] value, long position) {
    int hour = (int) (ages.totalMillis() / HOUR_MILLIS);
    lastPositions.merge(hour, position, Math::max);
    table.put(high(keyDigest), low(keyDigest), wasFound, hour, value, 0, value.length);
  }

  /** Whether the key saved a batch at that position, as far as that can still be told. */
  boolean savedAt(byte[] keyDigest, long position) throws IOException {
    Verdict.Saved found = find(keyDigest);
    return position <= ages.olderThan(KEPT_MILLIS)
        || (found != null && found.receipt().position() == position);
  }

  /** The present hour stays, since keys may still be added to it. */
  void forgetOld() {
    while (!lastPositions.isEmpty()
        && lastPositions.firstKey() < ages.totalMillis() / HOUR_MILLIS
        && lastPositions.firstEntry().getValue() <= ages.olderThan(KEPT_MILLIS)) {
      table.forget(lastPositions.pollFirstEntry().getKey());
    }
  }

  /** Whether no merge is under way. */
  boolean isTidy() {
    return table.isTidy();
  }

  void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    manifest.writeVarInt(lastPositions.size());
    lastPositions.forEach((hour, position) -> manifest.writeVarInt(hour).writeVarLong(position));
    table.checkpoint(folder, manifest);
  }

  /** Fills a new table from a checkpoint. */
  void restore(Path folder, ByteReader manifest) throws IOException {
    for (int left = manifest.readVarInt(); left > 0; left--) {
      lastPositions.put(manifest.readVarInt(), manifest.readVarLong());
    }
    table.restore(folder, manifest);
  }

  @Override
  public void close() {
    table.close();
  }

  private static int high(byte[] keyDigest) {
    return (int) Packed.INTS.get(keyDigest, 0);
  }

  private static long low(byte[] keyDigest) {
    return (long) Packed.LONGS.get(keyDigest, Integer.BYTES);
  }
}
