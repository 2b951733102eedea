package org.crosscut.ledger;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.Dictionary;
import org.crosscut.ledger.store.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency keys of entries that carry only a date, as those of version 1 do. They are in the
 * heap, in a fixed number of generations of at least a day. In a checkpoint:
 *
 * <pre>
 * DatedKeys = count:varint (startMillis:zigzag Dictionary){count}    record = keyDigest Verdict
 * </pre>
 */
final class DatedKeys {
  private static final int GENERATIONS = 9;

  private record Generation(long startMillis, Dictionary keys) {
    Generation(long startMillis) {
      this(startMillis, new Dictionary(Batch.KEY_DIGEST_BYTES));
    }
  }

  private final Scratch scratch;
  private final List<Generation> generations = new ArrayList<>();

  DatedKeys(Scratch scratch) {
    this.scratch = scratch;
  }

  @Nullable Verdict find(byte[] keyDigest) {
    for (Generation generation : generations) {
      int id = generation.keys.find(keyDigest, generation.keys.size());
      if (id >= 0) {
        return Verdict.read(new ByteReader(generation.keys.get(id, keyDigest.length)));
      }
    }
    return null;
  }

  void add(byte[] keyDigest, Verdict verdict, long timeMillis) throws IOException {
    if (generations.isEmpty()
        || timeMillis >= generations.getLast().startMillis + Window.DAY_MILLIS) {
      generations.add(new Generation(timeMillis));
    }
    if (generations.size() > GENERATIONS) {
      generations.removeFirst().keys.deleteFiles();
    }
    ByteWriter record = verdict.write(new ByteWriter().writeRaw(keyDigest, 0, keyDigest.length));
    generations.getLast().keys.intern(record.toArray(), 0, record.size());
  }

  /** Where the newest key's batch is in the log, or 0. */
  long lastPosition() {
    if (generations.isEmpty()) {
      return 0;
    }
    Dictionary keys = generations.getLast().keys;
    byte[] verdict = keys.get(keys.size() - 1, Batch.KEY_DIGEST_BYTES);
    return Verdict.read(new ByteReader(verdict)).receipt().position();
  }

  void clear() throws IOException {
    while (!generations.isEmpty()) {
      generations.removeFirst().keys.deleteFiles();
    }
  }

  long heapBytes() {
    return generations.stream().mapToLong(generation -> generation.keys.heapBytes()).sum();
  }

  void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    manifest.writeVarInt(generations.size());
    for (Generation generation : generations) {
      manifest.writeSignedVarLong(generation.startMillis);
      generation.keys.checkpoint(scratch, folder, manifest);
    }
  }

  /** Fills a new table from a checkpoint. */
  void restore(Path folder, ByteReader manifest) throws IOException {
    for (int left = manifest.readVarInt(); left > 0; left--) {
      generations.add(new Generation(manifest.readSignedVarLong()));
      generations.getLast().keys.restore(scratch, folder, manifest);
    }
  }
}
