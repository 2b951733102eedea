package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.ByteHash;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.Dictionary;
import org.crosscut.ledger.store.PairStore;
import org.crosscut.ledger.store.Scratch;
import org.jspecify.annotations.Nullable;

/** The graph half of a ledger's state. For now it keeps no sums by bin. */
public final class Books implements AutoCloseable {
  private final Scratch scratch;
  private final Dictionary accounts = new Dictionary(Integer.MAX_VALUE);
  private final Ages ages = new Ages();
  private final Window window = new Window(ages);
  private final PairStore pairs;
  private final Map<Long, Cut> cuts = new ConcurrentSkipListMap<>();
  private final IntArrayList days = new IntArrayList();
  private final LongArrayList logged = new LongArrayList();
  private long position;
  private long dateMillis;

  public Books(List<String> banks, int bank, Scratch scratch, int memtableRows) {
    this.scratch = scratch;
    pairs = new PairStore(scratch, memtableRows);
  }

  /** What stands for a payer's id in its mirrors. */
  public static int payerTag(byte[] id, int from, int to) {
    int tag = (int) ByteHash.of(0, id, from, to);
    return tag == 0 ? 1 : tag;
  }

  public void age(long at, Stamp stamp) {
    ages.apply(at, stamp);
  }

  Ages ages() {
    return ages;
  }

  public int bin(long at, Stamp stamp, int day) {
    position = at;
    dateMillis = stamp.dateMillis();
    if (window.add(at, dateMillis, 0, BigDecimal.ZERO, false)) {
      pairs.startEpoch(at);
    }
    if (!days.contains(day)) {
      days.add(day);
      logged.add(at);
    }
    logged.set(days.indexOf(day), at);
    return days.indexOf(day);
  }

  public int bins() {
    return days.size();
  }

  public int day(int bin) {
    return days.getInt(bin);
  }

  public boolean isErased(int bin) {
    return lastPosition(bin) < window.erasedBefore();
  }

  public long erasedBefore() {
    return window.erasedBefore();
  }

  public java.util.function.Supplier<boolean[]> paid(int[] payers, int[] payees) {
    return () -> new boolean[Math.min(payers.length, payees.length)];
  }

  public long lastPosition(int bin) {
    return logged.getLong(bin);
  }

  public int[] intern(byte[] records, int[] ranges, int count) {
    return accounts.internAll(records, ranges, count);
  }

  public int[] find(byte[] records, int[] ranges, int count) {
    int[] ids = new int[count];
    Arrays.setAll(
        ids,
        i ->
            accounts.find(
                Arrays.copyOfRange(records, ranges[2 * i], ranges[2 * i + 1]), accounts.size()));
    return ids;
  }

  public Accounts accounts() {
    return new Accounts(spellings(), accounts.size());
  }

  private Spellings spellings() {
    return new Spellings(accounts, org.crosscut.ledger.rows.Ids.CANONICAL);
  }

  public void addOwned(int bin, int payer, int payee, Decimal amount) {
    Shards.addOwned(pairs, payer, payee, amount);
  }

  public void removeOwned(int bin, int payer, int payee, Decimal amount) {
    addOwned(bin, payer, payee, new Decimal().set(amount.toBigDecimal().negate()));
  }

  public void addMirror(int bin, int payerBank, int payerTag, int payee, Decimal amount) {
    Shards.addMirror(pairs, payerBank, payerTag & 0x7fffff, payee, amount);
  }

  public void removeMirror(int bin, int payerBank, int payerTag, int payee, Decimal amount) {
    addMirror(bin, payerBank, payerTag, payee, new Decimal().set(amount.toBigDecimal().negate()));
  }

  public void addOutside(int bin, int account, boolean incoming, Decimal amount) {}

  public void removeOutside(int bin, int account, boolean incoming, Decimal amount) {}

  public void count(int bin, long transfers, BigDecimal amount) {
    window.add(position, dateMillis, transfers, amount, false);
  }

  public void cut(
      long round, long at, Stamp stamp, int windowDays, Clocks clocks, List<PeerTotals> totals) {
    if (!cuts.containsKey(round)) {
      Window.View view = window.cut(round, at, stamp, windowDays, clocks);
      pairs.keepEpochs(window.epochIds());
      pairs.pin(round, view.start());
      Cut.Header header =
          new Cut.Header(round, at, view.start(), view.transfers(), view.amount(), totals);
      cuts.put(round, new Cut(header, accounts(), pairs));
    }
  }

  public @Nullable Snapshot snapshot(long round) {
    return cuts.get(round);
  }

  public byte[] news(int partition, long[] segments) {
    return ShardCopy.encodeNews(pairs.currentRuns(partition, ShardCopy.isAmong(segments)));
  }

  public List<Long> heldRounds() {
    return List.copyOf(cuts.keySet());
  }

  public void release(long round) {
    if (cuts.remove(round) != null) {
      pairs.unpin(round);
    }
  }

  public boolean published(long round) {
    return window.published(round);
  }

  public boolean compact() {
    return pairs.compact();
  }

  public void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    window.write(manifest);
    ages.write(manifest);
    manifest.writeInts(days.toIntArray()).writeLongs(logged.toLongArray());
    accounts.checkpoint(scratch, folder, manifest);
    pairs.checkpoint(folder, manifest);
    manifest.writeVarInt(cuts.size());
    cuts.values().forEach(cut -> cut.write(manifest));
  }

  public void restore(Path folder, ByteReader manifest) throws IOException {
    window.read(manifest, 6);
    ages.read(manifest);
    days.addElements(0, manifest.readInts());
    logged.addElements(0, manifest.readLongs());
    accounts.restore(scratch, folder, manifest);
    pairs.restore(folder, manifest);
    for (int left = manifest.readVarInt(); left > 0; left--) {
      Cut cut = Cut.read(manifest, _ -> spellings(), pairs);
      cuts.put(cut.round(), cut);
    }
  }

  @Override
  public void close() {
    pairs.close();
  }
}
