package org.crosscut.ledger;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.Bins.Bin;
import org.crosscut.ledger.store.BinMap;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.Dictionary;
import org.crosscut.ledger.store.PairStore;
import org.crosscut.ledger.store.Prefix;
import org.crosscut.ledger.store.Scratch;
import org.crosscut.ledger.store.SumSearch;
import org.crosscut.ledger.store.Tally;
import org.jspecify.annotations.Nullable;

/**
 * The graph half of a ledger's state: its accounts, their sums by {@linkplain Bins bin}, and the
 * cuts that rounds hold. The log's apply thread makes every call that changes it.
 *
 * <p>A row is taken out again by a {@code remove} method with the same arguments that added it. Its
 * negative would be a reversal, which is a row too. Nothing changes in a bin that is erased. Its
 * part of a checkpoint:
 *
 * <pre>
 * Books = Roster Ages Bins Window Store Dictionary AccountsInUse count:varint Cut{count}
 * </pre>
 */
public final class Books implements AutoCloseable {
  /** As a payer's tag, it says that converted data did not know the payer. */
  public static final int UNKNOWN_PAYER = 0;

  /** The heap holds about as many bytes of the newest ids' hashes as of a few memtables. */
  private static final int RECENT_IDS_A_ROW = 4;

  /** But one table of them takes at most a thirty-second of a small heap. */
  private static final int HEAP_BYTES_A_RECENT_ID = 512;

  /**
   * Where the clocks and the window of converted data stood.
   *
   * @param ages as {@link Ages} writes them
   * @param dates as {@link Dates} writes them
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Past(
      byte[] ages,
      byte[] dates,
      boolean daily,
      long erasedBefore,
      long publishedPosition,
      long datedUpTo) {}

  private final Members members;
  private final Ages ages = new Ages();
  private final Bins bins = new Bins();
  private final Window window = new Window(ages, bins);
  private final Dictionary dictionary;
  private final AccountsInUse inUse;
  private final PairStore pairs;
  private final Pins pins;
  private final Map<Long, Cut> cuts = new ConcurrentSkipListMap<>();
  private final Decimal negative = new Decimal();

  public Books(List<String> banks, int bank, Scratch scratch, int memtableRows) {
    members = new Members(banks, bank);
    long affordableIds =
        Long.highestOneBit(Runtime.getRuntime().maxMemory() / HEAP_BYTES_A_RECENT_ID);
    dictionary =
        new Dictionary(
            scratch, (int) Math.min(RECENT_IDS_A_ROW * (long) memtableRows, affordableIds));
    inUse = new AccountsInUse(scratch);
    pairs = new PairStore(scratch, memtableRows);
    pins = new Pins(window, pairs, scratch);
  }

  /** What stands for a payer's id in its mirrors. The payer's bank can compute it too. */
  public static int payerTag(byte[] id, int from, int to) {
    return Mirrors.tag(id, from, to);
  }

  /** Takes in the time that an entry proves. This comes before the entry's other effects. */
  public void age(long position, Stamp stamp) {
    ages.apply(position, stamp);
  }

  Ages ages() {
    return ages;
  }

  /**
   * The bin for an entry's rows of one day. Every entry that adds rows must ask.
   *
   * @param day since 1970, or {@link Bins#UNDATED}
   */
  public int bin(long position, Stamp stamp, int day) {
    return window.open(position, stamp.dateMillis(), day).number;
  }

  /** How many there are, erased ones included. */
  public int bins() {
    return bins.size();
  }

  public int day(int bin) {
    return bins.get(bin).day;
  }

  public boolean isErased(int bin) {
    return bins.get(bin).erased;
  }

  /** If so, its sums no longer have a day. */
  boolean isFolded(int bin) {
    return bins.get(bin).isFolded();
  }

  /** All that are not erased, as a cut would number them. */
  BinMap binsByDay() {
    return bins.view(_ -> true);
  }

  /** As {@link PairStore#search}. */
  SumSearch search(int partition, BinMap map) {
    return pairs.search(partition, map);
  }

  /** A position by which all the bin's rows had been logged. */
  public long lastPosition(int bin) {
    return window.epochOf(bins.get(bin)).last();
  }

  /** The last day on which the bin's epoch logged a row, by the date at the time. */
  long loggedOn(int bin) {
    return Math.floorDiv(window.epochOf(bins.get(bin)).lastMillis(), Window.DAY_MILLIS);
  }

  /** All undated rows before this position are erased. */
  public long erasedBefore() {
    return window.erasedBefore();
  }

  /** The same for all rows. One that is booked ahead outlasts the undated ones of its time. */
  long allErasedBefore() {
    return bins.kept().stream()
        .filter(Bin::isDated)
        .mapToLong(bin -> window.epochOf(bin).first())
        .reduce(erasedBefore(), Math::min);
  }

  /**
   * Each account's number, new ones in order. Record i is a bank's number in one byte and then an
   * id, from {@code ranges[2 * i]} to {@code ranges[2 * i + 1]}.
   */
  public int[] intern(byte[] records, int[] ranges, int count) {
    return dictionary.intern(records, ranges, count);
  }

  /** The same, with -1 for an unknown account. Any thread may ask. */
  public int[] find(byte[] records, int[] ranges, int count) {
    return dictionary.find(records, ranges, count, dictionary.extent());
  }

  /** As {@link Dictionary#findMost}. */
  int[] findMost(byte[] records, int[] ranges, int count, Prefix among) {
    return dictionary.findMost(records, ranges, count, among);
  }

  /** Most of the accounts. Any thread may ask. */
  Prefix prefix() {
    return dictionary.prefix();
  }

  boolean has(Prefix prefix) {
    return dictionary.has(prefix);
  }

  /** As {@link Dictionary#keepCached}. */
  long keepCached(long mostBytes) {
    return dictionary.keepCached(mostBytes);
  }

  /** What was interned for an account. */
  public byte[] record(int account) {
    return dictionary.get(account);
  }

  /** Those known by now. Any thread may ask. */
  public Accounts accounts() {
    return new Accounts(dictionary, dictionary.extent());
  }

  /** How many of those numbers have an account. Any thread may ask. */
  int accountCount() {
    return dictionary.records();
  }

  /**
   * Where to mark each account that the bin's rows or names refer to, or a sweep will take it. Ask
   * anew for each entry.
   */
  public BitSet accountsOf(int bin) {
    return inUse.of(bins.get(bin), window.daysAhead(bins.get(bin)));
  }

  /** Whether the bin's accounts are for {@link #ahead}. One day may be only a time zone. */
  boolean isBookedAhead(int bin) {
    return window.daysAhead(bins.get(bin)) > 1;
  }

  AccountsAhead ahead() {
    return inUse.ahead;
  }

  /** Lets go of the accounts of the erased bins, but for those that still have names. */
  void releaseAccounts(IntPredicate hasNames) {
    IntPredicate isFolded = bin -> bins.get(bin).isFolded() && !isErased(bin);
    inUse.ahead.handOver(isFolded, this::accountsOf);
    inUse.join(isFolded);
    inUse.retain(bin -> !isErased(bin) || hasNames.test(bin));
  }

  /** Whether to log a {@link #sweep} now. Any thread may ask. */
  boolean wantsSweep(BitSet leftBanks) {
    return canSweep(leftBanks) && inUse.isReady();
  }

  /** A cut's accounts must stay as they are for as long as a round may read them. */
  boolean canSweep(BitSet leftBanks) {
    return cuts.isEmpty()
        && (inUse.hasShrunk() || !leftBanks.stream().allMatch(dictionary::withholds));
  }

  /** Forgets the accounts that nothing refers to, and the ids of all at those banks. */
  void sweep(BitSet leftBanks) {
    pins.endAll();
    dictionary.sweep(inUse.collect(), leftBanks);
  }

  /** Adds to a pair's sum. {@link #count} is apart, as it can serve many rows at once. */
  public void addOwned(int bin, int payer, int payee, Decimal amount) {
    window.owns(bins.get(bin));
    addOwnedSum(bin, payer, payee, amount, Tally.ofRow(amount));
  }

  public void removeOwned(int bin, int payer, int payee, Decimal amount) {
    addOwnedSum(bin, payer, payee, negative.setToNegativeOf(amount), -Tally.ofRow(amount));
  }

  /** Adds many rows at once, with their {@link Tally}, and leaves the bin's age as it is. */
  public void addOwnedSum(int bin, int payer, int payee, Decimal sum, long tally) {
    if (payer != payee) {
      add(bin, Shards.partition(Shards.OWNED, payer), Shards.key(payer, payee), sum, tally);
      if (!isErased(bin)) pins.add(bin, payer, payee, sum, tally);
    }
  }

  public void addMirror(int bin, int payerBank, int payerTag, int payee, Decimal amount) {
    addMirrorSum(bin, payerBank, payerTag, payee, amount, Tally.ofRow(amount));
  }

  public void removeMirror(int bin, int payerBank, int payerTag, int payee, Decimal amount) {
    addMirrorSum(
        bin, payerBank, payerTag, payee, negative.setToNegativeOf(amount), -Tally.ofRow(amount));
  }

  public void addMirrorSum(
      int bin, int payerBank, int payerTag, int payee, Decimal sum, long tally) {
    long key = Mirrors.key(payerBank, payee / Snapshot.SHARDS, payerTag);
    add(bin, Shards.partition(Shards.MIRRORS, payee), key, sum, tally);
  }

  /** Adds to an own account's total with banks that are not members. */
  public void addOutside(int bin, int account, boolean incoming, Decimal amount) {
    addOutsideSum(bin, account, incoming, amount, Tally.ofRow(amount));
  }

  public void removeOutside(int bin, int account, boolean incoming, Decimal amount) {
    addOutsideSum(bin, account, incoming, negative.setToNegativeOf(amount), -Tally.ofRow(amount));
  }

  private void addOutsideSum(int bin, int account, boolean incoming, Decimal sum, long tally) {
    long key = Shards.outsideKey(account, incoming);
    add(bin, Shards.partition(Shards.OUTSIDE, account), key, sum, tally);
  }

  private void add(int number, int partition, long key, Decimal sum, long tally) {
    Bin bin = bins.get(number);
    if (!bin.erased) {
      pairs.add(window.shelfOf(bin), partition, key, number, sum, tally);
    }
  }

  /** Counts owned rows into a bin or, if negative, out of it. */
  public void count(int bin, long transfers, BigDecimal amount) {
    Bin counted = bins.get(bin);
    if (!counted.erased) {
      counted.transfers += transfers;
      counted.amount = counted.amount.add(amount);
    }
  }

  /**
   * A search, for any thread, of which pairs have a positive sum in the bins that are not erased.
   * An account of -1 has none.
   */
  public Supplier<boolean[]> paid(int[] payers, int[] payees) {
    pairs.compact();
    return () -> Shards.paid(pairs, payers, payees);
  }

  /**
   * Holds the present state as the round's snapshot, unless the round has one, and erases and folds
   * what is due.
   *
   * @param windowDays 0 for no window
   */
  public void cut(
      long round,
      long position,
      Stamp stamp,
      int windowDays,
      Clocks clocks,
      List<PeerTotals> totals) {
    if (!cuts.containsKey(round)) {
      Window.View view = window.cut(round, position, stamp, windowDays, clocks);
      pairs.keep(bins.storage(), window.lastJoined());
      pairs.pin(round, view.bins());
      cuts.put(round, new Cut(round, position, view, totals, accounts(), pairs, pins.endOfTail()));
    }
  }

  Pins pins() {
    return pins;
  }

  /** Any thread may ask. */
  public @Nullable Snapshot snapshot(long round) {
    return round < 0 ? pins.snapshot(round) : cuts.get(round);
  }

  /** In ascending order. Any thread may ask. */
  public List<Long> heldRounds() {
    return List.copyOf(cuts.keySet());
  }

  public void release(long round) {
    if (cuts.remove(round) != null) {
      pairs.unpin(round);
    }
  }

  /** The undated rows up to the round's cut may now expire. Says whether its date was checked. */
  public boolean published(long round) {
    return window.published(round);
  }

  /** Hands the newest rows to the background threads, and says whether they have nothing to do. */
  public boolean compact() {
    return pairs.compact() && dictionary.isTidy();
  }

  /** Begins new books where converted data stood. Its epochs follow, oldest first. */
  public void resume(Past past) {
    ages.read(new ByteReader(past.ages()));
    window.resume(past);
  }

  /** Adds an epoch of converted data, and returns its undated bin. */
  public int resume(Epoch epoch) {
    return window.open(epoch, Bins.UNDATED).number;
  }

  /** Links files into the folder. A failure leaves the books as they were. */
  public void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    members.write(manifest);
    ages.write(manifest);
    bins.write(manifest);
    window.write(manifest);
    pairs.checkpoint(folder, manifest);
    dictionary.checkpoint(folder, manifest);
    inUse.checkpoint(folder, manifest);
    manifest.writeVarInt(cuts.size());
    cuts.values().forEach(cut -> cut.write(manifest));
  }

  /** Fills new books from a checkpoint. Of most files it reads only the footer. */
  public void restore(Path folder, ByteReader manifest) throws IOException {
    Members saved = Members.read(manifest);
    if (!saved.agreesWith(members)) {
      throw new IllegalArgumentException(
          "this node is configured as " + members + ", but its data belongs to " + saved);
    }
    ages.read(manifest);
    bins.read(manifest);
    window.read(manifest);
    pairs.restore(folder, manifest);
    dictionary.restore(folder, manifest);
    inUse.restore(folder, manifest);
    for (int left = manifest.readVarInt(); left > 0; left--) {
      Cut cut = Cut.read(manifest, dictionary, pairs);
      cuts.put(cut.round(), cut);
    }
    pairs.keep(bins.storage(), window.lastJoined());
  }

  /** Deletes no file. */
  @Override
  public void close() {
    pins.close();
    pairs.close();
    dictionary.close();
    inUse.close();
  }
}
