package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.ledger.store.Dictionary;
import org.crosscut.ledger.store.HeapWatch;
import org.crosscut.ledger.store.PairStore;
import org.crosscut.ledger.store.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * All that a {@link Ledger} holds, so that a restore can replace it in one step. A checkpoint is
 * the file {@code ledger.manifest}, version 6, beside the pages and segments that it names:
 *
 * <pre>
 * Manifest = Envelope(members:string totals:List Window accounts:Dictionary KeyTable Store
 *                     Upgrade count:varint Cut{count} Ages spelledAsSent:varint
 *                     Watermark KnownRows)
 * Upgrade  = upgradedAt:varint formerAccounts:varint respelled:varint
 * </pre>
 *
 * <p>Version 1 ends before {@code Ages}, and version 2 before {@code Watermark}. No version before
 * 5 has {@code Upgrade}.
 */
final class LedgerState implements AutoCloseable {
  private static final String MANIFEST_FILE = "ledger.manifest";
  private static final String FORMAT = "crosscut.ledger";
  private static final int VERSION = 6;

  private static final long NOT_YET = Long.MAX_VALUE;

  /** A key takes several times the heap of a row. */
  private static final int ROWS_A_KEY = 8;

  private final Members members;
  private final Scratch scratch;
  private final Dictionary accounts = new Dictionary(Integer.MAX_VALUE);
  private final Ages ages = new Ages();
  private final Window window = new Window(ages);
  private final Provenance provenance = new Provenance();

  /** As entries of release 0.3 see the accounts of earlier ones. */
  private final Spellings formerSpellings = new Spellings(accounts, Ids.AS_RELEASE_03);

  private final Spellings spellings = new Spellings(accounts, Ids.CANONICAL);
  private final KeyTable keys;
  private final PairStore pairs;
  private final KnownRows knownRows;
  private final RowLoader loader;
  private final Map<Long, Cut> cuts = new ConcurrentSkipListMap<>();
  private volatile List<PeerTotals> totals;
  private volatile long heapBytes;

  /** The position of this release's first entry, or {@link #NOT_YET}. */
  private long upgradedAt = NOT_YET;

  /** How many accounts earlier releases stored. */
  private volatile int formerAccounts;

  private volatile Watermark watermark = Watermark.ofRowsAlone(0);

  LedgerState(Members members, Scratch scratch, int memtableRows) {
    this.members = members;
    this.scratch = scratch;
    keys = new KeyTable(scratch, Math.ceilDiv(memtableRows, ROWS_A_KEY), ages, window);
    pairs = new PairStore(scratch, memtableRows);
    knownRows = new KnownRows(scratch, memtableRows, provenance);
    loader = new RowLoader(members.self(), accounts, pairs);
    totals = IntStream.range(0, members.names().size()).mapToObj(PeerTotals::zero).toList();
  }

  /** Takes in the time that an entry proves. This comes before the entry's other effects. */
  void age(long position, Stamp stamp) throws IOException {
    ages.apply(position, stamp);
    keys.forgetOld();
  }

  long provenUpTo() {
    return ages.provenUpTo();
  }

  /** Saves the batch unless its key or its rows are known, or there is an objection. */
  Verdict apply(long position, Stamp stamp, Batch batch) throws IOException {
    if (batch.version() > 2) {
      upgrade(position);
    }
    Origin origin = Origin.of(batch);
    Load.Part part = origin.part();
    Marks given = batch.marks().length == 0 ? null : Marks.decode(batch.marks());
    Marks marks = given == null || given.areOfFeed() ? null : given;
    int rows = batch.ownedRows() + batch.mirroredRows();
    Load holder = provenance.holder(origin);
    if (part != null && holder == null && !provenance.admits(part, marks)) {
      return Verdict.refusal(LoadsChanged.WHY);
    }
    Verdict verdict = find(batch, origin);
    if (verdict == null && holder != null) {
      Receipt again = new Receipt(holder.position(), batch.ownedRows(), batch.mirroredRows(), true);
      verdict = new Verdict(batch.bodyDigest(), again);
      if (batch.version() > 2) {
        keys.add(batch.keyDigest(), verdict, position, stamp);
      }
    }
    if (verdict == null) {
      String objection = provenance.objection(origin);
      if (!objection.isEmpty()) {
        return Verdict.refusal(objection);
      }
      provenance.add(origin, position, stamp.dateMillis());
      verdict = save(position, stamp, batch);
      if (given != null && given.areOfFeed()) {
        knownRows.addPosted(given, rows, position);
      }
      if (part != null) {
        knownRows.addLoaded(part, new OwnedRows(batch.rows(), members.self()), position);
      }
    } else if (verdict.bodyDigest() == batch.bodyDigest()) {
      if (batch.version() <= 2) {
        provenance.addCurrency(origin);
      }
      long savedAt = marks == null ? verdict.receipt().position() : position;
      provenance.addPart(origin, savedAt, stamp.dateMillis());
    } else {
      return verdict;
    }
    if (part != null && marks != null && holder == null) {
      knownRows.addMarked(part, marks, rows, position);
    }
    return verdict;
  }

  /**
   * Joins the accounts that earlier releases stored in several spellings, and drops what they took
   * for a currency and is none. The first entry of this release does so, at every voter alike.
   */
  private void upgrade(long position) throws IOException {
    if (upgradedAt == NOT_YET) {
      upgradedAt = position;
      provenance.upgradeCurrency();
      if (!spellings.twins().isEmpty()) {
        pairs.rekey(Shards.joining(spellings.twins()));
      }
      if (spellings.isEmpty()) {
        // This spares later starts the search.
        spellings.cover(0);
      }
    }
  }

  private void coverFormerAccounts() {
    formerAccounts = accounts.size();
    spellings.cover(formerAccounts);
  }

  private Spellings spellingsAt(long position) {
    return position < upgradedAt ? formerSpellings : spellings;
  }

  boolean storedBefore(byte[] record) {
    return accounts.find(record, formerAccounts) >= 0;
  }

  boolean hasFormerSpellings() {
    return !spellings.isEmpty();
  }

  List<String> spellingsOf(String account) {
    byte[] record =
        Packed.join(new byte[] {(byte) members.self()}, Ids.canonical(account).getBytes(UTF_8));
    return spellings.storedNames(record).stream().map(name -> new String(name, UTF_8)).toList();
  }

  /** What is saved under the batch's key. */
  @Nullable Verdict find(Batch batch, Origin origin) throws IOException {
    return keys.find(batch.keyDigest(), origin.part() != null);
  }

  Holdings holdings(List<String> asked) throws IOException {
    List<Feed> feeds = knownRows.feeds();
    return new Holdings(
        provenance.currency(),
        provenance.loads(),
        keys.usedAmong(asked),
        provenance.basis(),
        feeds.isEmpty() ? null : feeds);
  }

  Supplier<Twins> twins(LongSet digests, long after) {
    return knownRows.twins(digests, after);
  }

  /** A search for any thread, of the batch's rows in the loads that had ended by a position. */
  Supplier<Sightings> search(Batch batch, long until) {
    List<Load> loads =
        provenance.loads().stream().filter(load -> load.position() <= until).toList();
    Accounts old =
        new Accounts(spellings, keys.hasDatedTransfers() ? formerSpellings.covered() : 0);
    Accounts all = known();
    Consumer<LongConsumer> loaded = knownRows.loadedUntil(until);
    pairs.compact();
    return () -> {
      OldPairs sums = OldPairs.find(pairs, old, new OwnedRows(batch.rows(), members.self()));
      return new Sightings(
          LoadedRows.find(loaded, loads, new OwnedRows(batch.rows(), members.self())),
          sums.alone(),
          sums.among(),
          PaidPairs.refunds(pairs, all, new OwnedRows(batch.rows(), members.self())));
    };
  }

  Watermark watermark() {
    return watermark;
  }

  boolean holds(Watermark earlier) throws IOException {
    return watermark.rows() >= earlier.rows()
        && (earlier.position() == 0 || keys.savedAt(earlier.key(), earlier.position()));
  }

  Map<String, String> traits() throws IOException {
    if (watermark.rows() == 0) return Map.of();
    Map<String, String> traits = new HashMap<>();
    BigDecimal sum =
        totals.stream()
            .map(peer -> peer.ownedAmount().add(peer.mirroredAmount()))
            .reduce(BigDecimal.ZERO, BigDecimal::add);
    traits.put("sum of " + watermark.rows() + " rows", sum.stripTrailingZeros().toPlainString());
    Verdict last = keys.find(watermark.key(), false);
    if (last != null && last.receipt().position() == watermark.position()) {
      traits.put("batch " + watermark.position(), watermark.keyDigest() + " " + last.bodyDigest());
    }
    return traits;
  }

  private Verdict save(long position, Stamp stamp, Batch batch) throws IOException {
    boolean asBefore = batch.version() <= 2;
    if (window.add(
        position, stamp.dateMillis(), batch.ownedRows(), batch.ownedAmount(), asBefore)) {
      pairs.startEpoch(position);
    }
    boolean asSent = batch.origin().length == 0;
    loader.load(asSent ? batch.rows() : spellingsAt(position).asStored(batch.rows()));
    if (asSent) {
      formerSpellings.cover(accounts.size());
    }
    if (asBefore) {
      coverFormerAccounts();
    }
    List<PeerTotals> sums = new ArrayList<>(totals);
    batch.totals().forEach(more -> sums.set(more.bank(), sums.get(more.bank()).plus(more)));
    totals = List.copyOf(sums);
    Receipt receipt = new Receipt(position, batch.ownedRows(), batch.mirroredRows(), false);
    Verdict verdict = new Verdict(batch.bodyDigest(), receipt);
    keys.add(batch.keyDigest(), verdict, position, stamp);
    watermark = watermark.after(batch, position, stamp);
    measureHeap();
    return verdict;
  }

  void cut(long round, long position, Stamp stamp, int windowDays, @Nullable Clocks clocks)
      throws IOException {
    if (cuts.containsKey(round)) {
      return;
    }
    if (clocks != null) {
      upgrade(position);
    }
    Window.View view = window.cut(round, position, stamp, windowDays, clocks);
    pairs.keepEpochs(window.epochIds());
    knownRows.forgetBefore(window.erasedBefore());
    pairs.pin(round, view.start());
    Cut.Header header =
        new Cut.Header(round, position, view.start(), view.transfers(), view.amount(), totals);
    cuts.put(round, new Cut(header, new Accounts(spellingsAt(position), accounts.size()), pairs));
  }

  @Nullable Snapshot snapshot(long round) {
    return cuts.get(round);
  }

  byte[] news(int partition, long[] segments) {
    return ShardCopy.encodeNews(pairs.currentRuns(partition, ShardCopy.isAmong(segments)));
  }

  List<Long> heldRounds() {
    return List.copyOf(cuts.keySet());
  }

  void release(long round) {
    if (cuts.remove(round) != null) {
      pairs.unpin(round);
    }
  }

  /** Says whether the cut had a checked date. */
  boolean published(long round) {
    return window.published(round);
  }

  int accounts() {
    return accounts.size();
  }

  Accounts known() {
    return new Accounts(spellings, accounts.size());
  }

  Provenance provenance() {
    return provenance;
  }

  List<PeerTotals> totals() {
    return totals;
  }

  long heapBytes() {
    return heapBytes;
  }

  boolean compact() {
    return pairs.compact() && keys.isTidy();
  }

  void checkpoint(Path folder) throws IOException {
    ByteWriter manifest = new ByteWriter().writeString(members.toString());
    PeerTotals.write(totals, manifest);
    window.write(manifest);
    accounts.checkpoint(scratch, folder, manifest);
    keys.checkpoint(folder, manifest);
    pairs.checkpoint(folder, manifest);
    manifest.writeVarLong(upgradedAt).writeVarInt(formerAccounts).writeVarInt(spellings.covered());
    manifest.writeVarInt(cuts.size());
    cuts.values().forEach(cut -> cut.write(manifest));
    ages.write(manifest);
    manifest.writeVarInt(formerSpellings.covered());
    knownRows.checkpoint(folder, watermark.write(manifest));
    provenance.checkpoint(folder);
    Files.write(folder.resolve(MANIFEST_FILE), Envelope.seal(FORMAT, VERSION, manifest.toArray()));
  }

  /** Fills a new state from a checkpoint. */
  void restore(Path folder, HeapWatch watch) throws IOException {
    byte[] sealed = Files.readAllBytes(folder.resolve(MANIFEST_FILE));
    int version = Math.clamp(Envelope.version(sealed), 1, VERSION);
    ByteReader manifest = Envelope.read(folder.resolve(MANIFEST_FILE), FORMAT, version, sealed);
    String saved = manifest.readString();
    if (!saved.equals(members.toString())) {
      throw new IllegalArgumentException(
          "this node is configured as " + members + ", but its data belongs to " + saved);
    }
    totals = PeerTotals.read(manifest);
    window.read(manifest, version);
    accounts.restore(scratch, folder, manifest, watch);
    keys.restore(folder, manifest, version);
    pairs.restore(folder, manifest);
    if (version > 4) {
      upgradedAt = manifest.readVarLong();
      formerAccounts = manifest.readVarInt();
      spellings.cover(manifest.readVarInt());
    } else {
      coverFormerAccounts();
    }
    for (int left = manifest.readVarInt(); left > 0; left--) {
      Cut cut = Cut.read(manifest, this::spellingsAt, pairs);
      cuts.put(cut.round(), cut);
    }
    if (version > 1) {
      ages.read(manifest);
      provenance.restore(folder);
    }
    formerSpellings.cover(version == 1 ? accounts.size() : manifest.readVarInt());
    if (version > 2) {
      watermark = Watermark.read(manifest);
    } else {
      watermark =
          Watermark.ofRowsAlone(
              totals.stream().mapToLong(peer -> peer.ownedRows() + peer.mirroredRows()).sum());
    }
    knownRows.restore(folder, manifest, version);
    manifest.expectEnd();
    measureHeap();
  }

  @Override
  public void close() {
    pairs.close();
    knownRows.close();
    keys.close();
  }

  private void measureHeap() {
    heapBytes =
        accounts.heapBytes()
            + keys.heapBytes()
            + provenance.heapBytes()
            + spellings.heapBytes()
            + formerSpellings.heapBytes();
  }
}
