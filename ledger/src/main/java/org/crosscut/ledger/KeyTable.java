package org.crosscut.ledger;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.DigestRecord;
import org.crosscut.ledger.store.DigestTable;
import org.crosscut.ledger.store.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency keys of recent batches. They are on disk, and are forgotten by {@link Ages}.
 * Those of release 0.2 are all that is known of its loads. After their week they answer only parts
 * of a {@link Load}, and do so for as long as their transfers are in the graph.
 *
 * <pre>
 * KeyTable = DatedKeys DigestTable           in a checkpoint; version 1 has only the first
 * value    = bodyDigest:u64 owned:varint mirrored:varint [savedAt:varint]
 * </pre>
 *
 * <p>{@code savedAt} is there if the rows were saved before the key came.
 */
final class KeyTable implements AutoCloseable {
  /** The promised week, and an hour for clocks that run fast. */
  private static final long KEPT_MILLIS = Duration.ofDays(7).plusHours(1).toMillis();

  private final DatedKeys dated;
  private final DigestTable table;
  private final Ages ages;
  private final Window window;

  KeyTable(Scratch scratch, int memtableKeys, Ages ages, Window window) {
    this.ages = ages;
    this.window = window;
    dated = new DatedKeys(scratch);
    table = new DigestTable(scratch, memtableKeys);
  }

  /** What later batches with this key are told, if it has saved one. */
  @Nullable Verdict find(byte[] keyDigest, boolean ofLoad) throws IOException {
    DigestRecord found = table.find(keyDigest);
    if (found == null) {
      Verdict old = dated.find(keyDigest);
      boolean needed = ofLoad && old != null && old.receipt().position() >= window.erasedBefore();
      return needed || !datedAreOld() ? old : null;
    }
    ByteReader in = new ByteReader(found.value());
    long bodyDigest = in.readLong();
    int owned = in.readVarInt();
    int mirrored = in.readVarInt();
    long savedAt = in.remaining() > 0 ? in.readVarLong() : found.position();
    return new Verdict(bodyDigest, new Receipt(savedAt, owned, mirrored, true));
  }

  /** The key's week begins at {@code position}. */
  void add(byte[] keyDigest, Verdict verdict, long position, Stamp stamp) throws IOException {
    if (stamp.isDateOnly()) {
      dated.add(keyDigest, verdict.replayed(), stamp.dateMillis());
      return;
    }
    Receipt receipt = verdict.receipt();
    ByteWriter value = new ByteWriter().writeLong(verdict.bodyDigest());
    value.writeVarInt(receipt.owned()).writeVarInt(receipt.mirrored());
    if (receipt.position() != position) {
      value.writeVarLong(receipt.position());
    }
    table.add(DigestRecord.of(keyDigest, position, value.toArray()));
  }

  /** Whether the key saved a batch at that position, as far as that can still be told. */
  boolean savedAt(byte[] keyDigest, long position) throws IOException {
    DigestRecord found = table.find(keyDigest);
    return position <= ages.olderThan(KEPT_MILLIS)
        || (found != null && found.position() == position);
  }

  /** Whether any transfer that release 0.2 saved is still in the graph. */
  boolean hasDatedTransfers() {
    return dated.lastPosition() >= Math.max(1, window.erasedBefore());
  }

  void forgetOld() throws IOException {
    table.forgetUpTo(ages.olderThan(KEPT_MILLIS));
    if (datedAreOld() && dated.lastPosition() < window.erasedBefore()) {
      dated.clear();
    }
  }

  /** All dated keys were logged before any time was proven. */
  private boolean datedAreOld() {
    return ages.totalMillis() > KEPT_MILLIS;
  }

  /** Those that have saved a batch; null if none has and there is no dated key at all. */
  @Nullable List<String> usedAmong(List<String> keys) throws IOException {
    List<String> used = new ArrayList<>();
    for (String key : keys) {
      byte[] digest = BatchParser.keyDigest(key);
      if (dated.find(digest) != null || table.find(digest) != null) {
        used.add(key);
      }
    }
    return dated.lastPosition() == 0 && used.isEmpty() ? null : used;
  }

  long heapBytes() {
    return dated.heapBytes();
  }

  /** Whether no merge is under way. */
  boolean isTidy() {
    return table.isTidy();
  }

  void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    dated.checkpoint(folder, manifest);
    table.checkpoint(folder, manifest);
  }

  /** Fills a new table from a checkpoint of that version. */
  void restore(Path folder, ByteReader manifest, int version) throws IOException {
    dated.restore(folder, manifest);
    if (version > 1) {
      table.restore(folder, manifest);
    }
  }

  @Override
  public void close() {
    table.close();
  }
}
