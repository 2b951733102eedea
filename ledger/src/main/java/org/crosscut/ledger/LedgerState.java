package org.crosscut.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.ledger.store.Dictionary;
import org.crosscut.ledger.store.PairStore;
import org.crosscut.ledger.store.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * All that a {@link Ledger} holds, so that a restore can replace it in one step. A checkpoint is
 * the file {@code ledger.manifest}, version 1, beside the pages and segments that it names:
 *
 * <pre>
 * Manifest = Envelope(members:string totals:List Window accounts:Dictionary KeyTable Store
 *                     count:varint Cut{count})
 * </pre>
 */
final class LedgerState implements AutoCloseable {
  private static final String MANIFEST_FILE = "ledger.manifest";
  private static final String FORMAT = "crosscut.ledger";
  private static final int VERSION = 1;

  private final Members members;
  private final Scratch scratch;
  private final Dictionary accounts = new Dictionary(Integer.MAX_VALUE);
  private final Window window = new Window();
  private final KeyTable keys;
  private final PairStore pairs;
  private final RowLoader loader;
  private final Map<Long, Cut> cuts = new ConcurrentSkipListMap<>();
  private volatile List<PeerTotals> totals;

  LedgerState(Members members, Scratch scratch, int memtableRows) {
    this.members = members;
    this.scratch = scratch;
    keys = new KeyTable(scratch);
    pairs = new PairStore(scratch, memtableRows);
    loader = new RowLoader(members.self(), accounts, pairs);
    totals = IntStream.range(0, members.names().size()).mapToObj(PeerTotals::zero).toList();
  }

  /** Saves the batch unless its key is known, and returns what is saved under that key. */
  Verdict apply(long position, long timeMillis, Batch batch) throws IOException {
    Verdict earlier = keys.find(batch.keyDigest());
    if (earlier != null) {
      return earlier;
    }
    if (window.add(position, timeMillis, batch.ownedRows(), batch.ownedAmount())) {
      pairs.startEpoch(position);
    }
    loader.load(batch.rows());
    List<PeerTotals> sums = new ArrayList<>(totals);
    batch.totals().forEach(more -> sums.set(more.bank(), sums.get(more.bank()).plus(more)));
    totals = List.copyOf(sums);
    Receipt receipt = new Receipt(position, batch.ownedRows(), batch.mirroredRows(), false);
    Verdict verdict = new Verdict(batch.bodyDigest(), receipt);
    keys.add(batch.keyDigest(), verdict.replayed(), timeMillis);
    return verdict;
  }

  void cut(long round, long position, long timeMillis, int windowDays) {
    if (cuts.containsKey(round)) {
      return;
    }
    window.cut(round, position, timeMillis, windowDays);
    pairs.keepEpochs(window.epochIds());
    pairs.pin(round);
    Cut.Header header =
        new Cut.Header(
            round, position, window.start(), window.transfers(), window.amount(), totals);
    cuts.put(round, new Cut(header, new Accounts(accounts, accounts.size()), pairs));
  }

  @Nullable Snapshot snapshot(long round) {
    return cuts.get(round);
  }

  List<Long> heldRounds() {
    return List.copyOf(cuts.keySet());
  }

  void release(long round) {
    if (cuts.remove(round) != null) {
      pairs.unpin(round);
    }
  }

  void published(long round) {
    window.published(round);
  }

  int accounts() {
    return accounts.size();
  }

  List<PeerTotals> totals() {
    return totals;
  }

  boolean compact() {
    return pairs.compact();
  }

  void checkpoint(Path folder) throws IOException {
    ByteWriter manifest = new ByteWriter().writeString(members.toString());
    PeerTotals.write(totals, manifest);
    window.write(manifest);
    accounts.checkpoint(scratch, folder, manifest);
    keys.checkpoint(folder, manifest);
    pairs.checkpoint(folder, manifest);
    manifest.writeVarInt(cuts.size());
    cuts.values().forEach(cut -> cut.write(manifest));
    Files.write(folder.resolve(MANIFEST_FILE), Envelope.seal(FORMAT, VERSION, manifest.toArray()));
  }

  /** Fills a new state from a checkpoint. */
  void restore(Path folder) throws IOException {
    byte[] sealed = Files.readAllBytes(folder.resolve(MANIFEST_FILE));
    ByteReader manifest = Envelope.read(FORMAT, VERSION, sealed);
    String saved = manifest.readString();
    if (!saved.equals(members.toString())) {
      throw new IllegalArgumentException(
          "this node is configured as " + members + ", but its data belongs to " + saved);
    }
    totals = PeerTotals.read(manifest);
    window.read(manifest);
    accounts.restore(scratch, folder, manifest);
    keys.restore(folder, manifest);
    pairs.restore(folder, manifest);
    for (int left = manifest.readVarInt(); left > 0; left--) {
      Cut cut = Cut.read(manifest, accounts, pairs);
      cuts.put(cut.round(), cut);
    }
    manifest.expectEnd();
  }

  @Override
  public void close() {
    pairs.close();
  }
}
