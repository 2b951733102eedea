package org.crosscut.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Levels;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.files.Disk;
import org.crosscut.ledger.store.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * One bank's transfers, as a deterministic state machine over its log.
 *
 * <p>The log's apply thread makes every call that changes it, in log order. Any thread may call
 * {@link #stamp}, {@link #snapshot}, {@link #heldRounds}, {@link #compact} and the counts. A new
 * ledger is empty: after a restart, the log restores the last checkpoint and applies the entries
 * after it.
 */
public final class Ledger implements AutoCloseable {
  /**
   * A row and its name take about 250 bytes in all memtables, which get an eighth of a small heap.
   */
  private static final int MEMTABLE_ROWS =
      Math.clamp(Long.highestOneBit(Runtime.getRuntime().maxMemory() / 2048), 1 << 12, 1 << 18);

  private final Path scratchFolder;
  private final Path tailFolder;
  private final Members configured;
  private final int memtableRows;
  private final Stamper stamper;

  private final RecentPayments recent = new RecentPayments(this);

  private volatile LedgerState state;
  private volatile Consumer<Throwable> onDamage = _ -> {};

  /** {@code folder} must be on the file system that holds the checkpoints. */
  public Ledger(Path folder, List<String> banks, int bank) {
    this(
        folder,
        banks,
        bank,
        MEMTABLE_ROWS,
        new Stamper(InstantSource.system(), () -> System.nanoTime() / 1_000_000));
  }

  /** One whose date and running time both follow that clock. */
  public Ledger(Path folder, List<String> banks, int bank, InstantSource clock) {
    this(folder, banks, bank, MEMTABLE_ROWS, new Stamper(clock, clock::millis));
  }

  Ledger(Path folder, List<String> banks, int bank, int memtableRows, Stamper stamper) {
    this.stamper = stamper;
    this.scratchFolder = folder.resolve("ledger-scratch");
    this.tailFolder = folder.resolve("ledger-tail");
    this.configured = new Members(banks, bank);

    this.memtableRows = memtableRows;
    this.state = new LedgerState(configured, newScratch(), memtableRows);
  }

  /** The stamp for an entry or a cut that this node is about to log. */
  public Stamp stamp() {
    return stamper.now();
  }

  /** The same for a cut, given when its round was asked for. Ask after {@link #stamp}. */
  public Clocks clocks(long hubDateMillis) {
    return new Clocks(hubDateMillis, stamper.jumpMillis());
  }

  /** Throws unless this release can read an entry like this one. */
  public static void checkFormat(byte[] entry) {
    Entry.checkFormat(entry);
  }

  /** Applies an entry that an {@link Intake} appended, and returns the reply that it awaits. */
  public synchronized byte[] apply(long position, byte[] entry) {
    Entry decoded = Entry.decode(entry);
    ByteWriter reply = new ByteWriter();
    age(position, decoded.stamp());
    try {
      for (Entry.Change change : decoded.changes()) {
        state.apply(position, decoded.stamp(), change).write(reply);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return reply.toArray();
  }

  /** The position at which the source's profile was logged, or 0 if it has none. */
  public long declaredAt(String source) {
    return source(source).position();
  }

  /** What is saved under a key, if it is used. */
  synchronized Verdict.@Nullable Saved find(byte[] keyDigest) {
    try {
      return state.keys.find(keyDigest);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Has batches read by these members, until the next restore. One that was read by others is not
   * applied, so they must come from the log.
   *
   * @param banks all that ever were members, by number
   * @param left the numbers of those that count as non-members again
   */
  public void seat(List<String> banks, Set<Integer> left) {
    state.seated = new Members(banks, configured.self(), left);
  }

  /**
   * An entry by which every voter forgets the ids that no saved row needs, and those of the banks
   * that have left; or none, if there is no call for it now. It never waits.
   */
  public Optional<byte[]> sweepEntry() {
    BitSet left = new BitSet();
    members().left().forEach(left::set);
    left.clear(configured.self());
    return state.books.wantsSweep(left)
        ? Optional.of(Entry.encode(stamp(), List.of(new Entry.Sweep(left).encode())))
        : Optional.empty();
  }

  /**
   * An entry that puts the rows of an earlier release under the rules of {@link Levels#GUARDS}, so
   * that cuts keep them even if no batch comes; or none, if there is no call for it. It never
   * waits.
   */
  public Optional<byte[]> guardsEntry() {
    return isGuarded() || watermark().rows() == 0
        ? Optional.empty()
        : Optional.of(Entry.encode(stamp(), List.of(new Entry.Guards().encode())));
  }

  boolean isGuarded() {
    return state.guarded;
  }

  /** Whether a payment with a non-member was saved before the guards. It never waits. */
  boolean hasEarlyOutside() {
    return state.ways.hasEarlyOutside();
  }

  Members members() {
    return Objects.requireNonNullElse(state.seated, configured);
  }

  /** For one batch. It never waits. */
  KnownAccounts knownAccounts() {
    return new KnownAccounts(state.books);
  }

  Sources.Stored source(String name) {
    return state.sources.get(name);
  }

  /** The JSON of each source's profile, by its name. */
  public Map<String, String> profiles() {
    return state.sources.all();
  }

  /** What a sender of files should know. */
  public synchronized Holdings holdings() {
    return state.holdings();
  }

  /** How many names of rows it knows, and how far back. */
  public synchronized NameCount names() {
    return state.names.count();
  }

  /** Only how many. It never waits. */
  public long nameCount() {
    return state.names.lastCount();
  }

  /** Single payments, for traces. */
  public RecentPayments recent() {
    return recent;
  }

  /** For those of its parts that any thread may ask. */
  LedgerState now() {
    return state;
  }

  /** Takes one step of a {@link DryRun} or a search, between two entries. */
  synchronized <T> T between(Function<LedgerState, T> step) {
    return step.apply(state);
  }

  /** Has data of an earlier release put into this ledger, which must be empty. */
  public synchronized Carryover carryOver() {
    return new Carryover(state);
  }

  /** Frees the key of a batch that an earlier release erased too early. For the log's thread. */
  public synchronized void releaseKey(byte[] keyDigest, long savedAt) throws IOException {
    state.keys.release(keyDigest, savedAt);
  }

  /** As of the last applied batch. It never waits. */
  public Watermark watermark() {
    return state.watermark;
  }

  /** Whether this ledger's history goes through that watermark. */
  public synchronized boolean holds(Watermark earlier) {
    try {
      return state.holds(earlier);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Holds the present state as the round's snapshot, across checkpoints and restarts, until {@link
   * #release}. A round that is already held keeps its first cut. All arguments must come from the
   * log, so that every voter sees the same.
   *
   * @param windowDays the age at which published transfers leave the graph and the disk; 0 for
   *     never
   */
  public synchronized void cut(
      long round, long position, Stamp stamp, int windowDays, Clocks clocks) {
    if (windowDays < 0) {
      throw new IllegalArgumentException("windowDays must be >= 0, got " + windowDays);
    }
    age(position, stamp);
    state.cut(round, position, stamp, windowDays, clocks);
    stamper.cut();
  }

  /**
   * Holds the present state for this voter alone, and keeps the {@link Tail} from here on.
   *
   * @param windowDays that of the next cuts
   */
  public synchronized Pin pin(int windowDays) {
    LedgerState now = state;
    return now.books
        .pins()
        .pin(
            tailFolder,
            now.watermark.position(),
            stamp().dateMillis(),
            windowDays,
            now.peers.totals(),
            now.books.accounts());
  }

  /**
   * How many rows have been added or taken out since a {@link Pin#mark}; or none, if a cut that was
   * made now would have no tail from there.
   */
  public synchronized OptionalLong postingsSince(byte[] mark, int windowDays) {
    return state.books.pins().postingsSince(mark, stamp().dateMillis(), windowDays);
  }

  /** No earlier mark will be asked for again. */
  public synchronized void dropTailBefore(byte[] mark) {
    state.books.pins().dropTailBefore(mark);
  }

  /** As of the last applied entry. See {@link Accounts#numbering}. */
  public synchronized long numbering() {
    return state.books.accounts().numbering();
  }

  /**
   * That of a round or a {@link Pin}; {@link Aborted} if it is not cut yet or has been released.
   */
  public Snapshot snapshot(long round) {
    Snapshot snapshot = state.books.snapshot(round);
    if (snapshot == null) {
      throw new Aborted("this node holds no cut for round " + round);
    }
    return snapshot;
  }

  /** The rounds that have been cut and not released, in ascending order. */
  public List<Long> heldRounds() {
    return state.books.heldRounds();
  }

  public synchronized void release(long round) {
    state.books.release(round);
  }

  /** The transfers up to this round's cut may now expire. Valid before or after its release. */
  public synchronized void published(long round) {
    if (state.books.published(round)) {
      stamper.checked();
    }
  }

  /** The totals as of the last applied batch: one for each bank, in order. */
  public List<PeerTotals> totals() {
    List<PeerTotals> known = state.peers.totals();
    return IntStream.range(0, members().names().size())
        .mapToObj(bank -> bank < known.size() ? known.get(bank) : PeerTotals.zero(bank))
        .toList();
  }

  /** Who was paid in the rows between this bank and that one. */
  public Payees payees(int bank) {
    return state.peers.payees(bank);
  }

  /** The first currency that any batch named, or "". */
  public String currency() {
    return state.currency();
  }

  /** How many transfers this bank owns, whatever has left the window. */
  public long ownedRows() {
    return totals().stream().mapToLong(PeerTotals::ownedRows).sum();
  }

  /** Whether any row that it keeps names this account of its own bank. */
  public boolean knows(byte[] account) {
    return state.books.accounts().find(members().self(), account) >= 0;
  }

  /**
   * Keeps the accounts' files in the system's cache for now, if they have at most so many bytes.
   */
  public void keepAccountsCached(long mostBytes) {
    var _ = state.books.keepCached(mostBytes);
  }

  /** How many accounts it knows, at this bank and others. */
  public int accounts() {
    return state.books.accountCount();
  }

  /**
   * Has the listener hear of each file that is found damaged in use, on any thread. The read that
   * finds it fails with {@link Unavailable}, and only a {@link #restore} mends it.
   */
  public void onDamage(Consumer<Throwable> listener) {
    onDamage = listener;
  }

  /**
   * Does, while entries are still applied, much of the next {@link #checkpoint} into that folder.
   * Closing the result afterwards completes it.
   */
  public Closeable prepareCheckpoint(Path folder) throws IOException {
    compact();
    return state.scratch.prepare(folder);
  }

  /** Links or writes immutable files into the folder. Making them durable is the caller's job. */
  public synchronized void checkpoint(Path folder) {
    try {
      state.checkpoint(folder);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot checkpoint the ledger in " + folder, e);
    }
  }

  /** Replaces all state by a checkpoint's; null means empty. */
  public synchronized void restore(@Nullable Path folder) {
    try {
      Scratch scratch = newScratch();
      LedgerState restored = new LedgerState(configured, scratch, memtableRows);
      try {
        if (folder != null) {
          restored.restore(folder);
        }
      } catch (IOException | RuntimeException | Error e) {
        restored.close();
        scratch.delete();
        throw e;
      }
      LedgerState replaced = state;
      state = restored;
      stamper.applied(state.books.ages().provenUpTo(), state.books.ages().provenUpTo());
      replaced.close();
      scratch.deleteOthers();
      Disk.deleteTree(tailFolder);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot restore the ledger from " + folder, e);
    }
  }

  /**
   * Starts folding the newest rows into the rest, and says whether all folding is done. An idle log
   * should poll this before it checkpoints: a checkpoint taken sooner would keep a merge's inputs
   * on disk beside its output.
   */
  public synchronized boolean compact() {
    return state.compact();
  }

  @Override
  public synchronized void close() {
    state.close();
  }

  private void age(long position, Stamp stamp) {
    state.age(position, stamp);
    stamper.applied(position, state.books.ages().provenUpTo());
  }

  private Scratch newScratch() {
    try {
      return new Scratch(scratchFolder).reportingTo(damage -> onDamage.accept(damage));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot prepare " + scratchFolder, e);
    }
  }
}
