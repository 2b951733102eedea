package org.crosscut.ledger;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.crosscut.base.Aborted;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.HeapWatch;
import org.crosscut.ledger.store.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * One bank's transfers, as a deterministic state machine over its log.
 *
 * <p>The log's apply thread makes every call that changes it, in log order. Any thread may call
 * {@link #stamp}, {@link #snapshot}, {@link #news}, {@link #heldRounds}, {@link #compact} and the
 * counts. A new ledger is empty: after a restart, the log restores the last checkpoint and applies
 * the entries after it.
 */
public final class Ledger implements AutoCloseable {
  private static final int MEMTABLE_ROWS = 1 << 18;

  private final Path scratchFolder;
  private final Members members;
  private final int memtableRows;
  private final Stamper stamper;
  private volatile LedgerState state;
  private volatile Consumer<Throwable> onDamage = _ -> {};
  private HeapWatch heapWatch = HeapWatch.NONE;

  /** {@code folder} must be on the file system that holds the checkpoints. */
  public Ledger(Path folder, List<String> banks, int bank) {
    this(
        folder,
        banks,
        bank,
        MEMTABLE_ROWS,
        new Stamper(InstantSource.system(), () -> System.nanoTime() / 1_000_000));
  }

  Ledger(Path folder, List<String> banks, int bank, int memtableRows, Stamper stamper) {
    this.stamper = stamper;
    this.scratchFolder = folder.resolve("ledger-scratch");
    this.members = new Members(banks, bank);
    this.memtableRows = memtableRows;
    this.state = emptyState();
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
      for (Batch batch : decoded.batches()) {
        state.apply(position, decoded.stamp(), batch).writeReply(reply);
        heapWatch.check(heapBytes(), heapBytes());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return reply.toArray();
  }

  /** What {@link #apply} would answer, if the batch's key is used. */
  synchronized @Nullable Verdict find(Batch batch) {
    try {
      return state.find(batch, Origin.of(batch));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether an earlier release stored this record of an account. */
  boolean storedBefore(byte[] record) {
    return state.storedBefore(record);
  }

  /**
   * The spellings under which earlier releases stored one of this bank's accounts, and so may have
   * published it.
   */
  public List<String> spellingsOf(String account) {
    return state.spellingsOf(account);
  }

  /** Whether an earlier release stored any account under other than its canonical id. */
  public boolean hasFormerSpellings() {
    return state.hasFormerSpellings();
  }

  /** What a sender should know, and which of its keys are used. */
  public synchronized Holdings holdings(List<String> keys) {
    try {
      return state.holdings(keys);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Where earlier releases saw a batch's transfers, whose ids must be as they were written. It
   * saves nothing, and does not hold up the log.
   *
   * @param until loads with batches after this position are left out
   * @throws BadBatch if a row is wrong
   */
  public Sightings search(byte[] csv, long until) {
    Batch batch = BatchParser.parseAsRelease03(members, csv);
    return offTheLog(searched -> searched.search(batch, until));
  }

  /**
   * Finds rows that were saved with {@link Marks}. It saves nothing, and does not hold up the log.
   */
  public Twins twins(Twins.Question question) {
    LongSet sought = question.sought();
    return offTheLog(searched -> searched.twins(sought, question.after()));
  }

  private <T> T offTheLog(Function<LedgerState, Supplier<T>> prepare) {
    LedgerState searched;
    Supplier<T> search;
    synchronized (this) {
      searched = state;
      search = prepare.apply(searched);
    }
    T seen = search.get();
    synchronized (this) {
      if (searched != state) {
        throw new Unavailable("the ledger was restored meanwhile");
      }
    }
    return seen;
  }

  /** As of the last applied batch. It never waits. */
  public Watermark watermark() {
    return state.watermark();
  }

  /** Facts of the saved rows, by name, on which all states of one history that have them agree. */
  public synchronized Map<String, String> traits() {
    try {
      return state.traits();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
   * @param clocks null if a release before 0.4 logged the cut
   */
  public synchronized void cut(
      long round, long position, Stamp stamp, int windowDays, @Nullable Clocks clocks) {
    if (windowDays < 0) {
      throw new IllegalArgumentException("windowDays must be >= 0, got " + windowDays);
    }
    age(position, stamp);
    try {
      state.cut(round, position, stamp, windowDays, clocks);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    stamper.cut();
  }

  /** The round's snapshot; {@link Aborted} if it is not cut yet or has been released. */
  public Snapshot snapshot(long round) {
    Snapshot snapshot = state.snapshot(round);
    if (snapshot == null) {
      throw new Aborted("this node holds no cut for round " + round);
    }
    return snapshot;
  }

  /**
   * What brings a {@link ShardCopy} with these segments near the end of the log. It never waits.
   */
  public byte[] news(int partition, long[] segments) {
    return state.news(partition, segments);
  }

  /** The rounds that have been cut and not released, in ascending order. */
  public List<Long> heldRounds() {
    return state.heldRounds();
  }

  public synchronized void release(long round) {
    state.release(round);
  }

  /** The transfers up to this round's cut may now expire. Valid before or after its release. */
  public synchronized void published(long round) {
    if (state.published(round)) {
      stamper.checked();
    }
  }

  /** The totals as of the last applied batch: one for each bank, in order. */
  public List<PeerTotals> totals() {
    return state.totals();
  }

  /** The currency, loads and payees as of the last applied batch. */
  public Provenance provenance() {
    return state.provenance();
  }

  /** How many transfers this bank has ever owned. */
  public long ownedRows() {
    return totals().stream().mapToLong(PeerTotals::ownedRows).sum();
  }

  /** How many accounts it knows, at this bank and others. */
  public int accounts() {
    return state.accounts();
  }

  /** Whether the log's entry is a ledger's, and names an account that this one has not stored. */
  public boolean addsAccounts(byte[] entry) {
    return Entry.begins(entry)
        && Entry.decode(entry).batches().stream().anyMatch(this::addsAccounts);
  }

  boolean addsAccounts(Batch batch) {
    Accounts known;
    synchronized (this) {
      known = state.known();
    }
    return batch.addsTo(known, members.self());
  }

  /** About how much heap its accounts take, with all else that grows with the log. */
  public long heapBytes() {
    return state.heapBytes();
  }

  /** Has the watch hear of {@link #heapBytes} from now on, before a restore has taken it all. */
  public synchronized void watchHeap(HeapWatch watch) {
    heapWatch = watch;
  }

  /**
   * Has the listener hear of each file that is found damaged in use, on any thread. The read that
   * finds it fails with {@link Unavailable}, and only a {@link #restore} mends it.
   */
  public void onDamage(Consumer<Throwable> listener) {
    onDamage = listener;
  }

  /** Links or writes immutable files into the folder. Making them durable is the caller's job. */
  public synchronized void checkpoint(Path folder) {
    try {
      state.checkpoint(folder);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot checkpoint the ledger in " + folder, e);
    }
  }

  /** Replaces all state by a checkpoint's, checking every byte of it; null means empty. */
  public synchronized void restore(@Nullable Path folder) {
    state.close();
    LedgerState restored = emptyState();
    try {
      if (folder != null) {
        restored.restore(folder, heapWatch);
      }
      state = restored;
      stamper.applied(state.provenUpTo(), state.provenUpTo());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot restore the ledger from " + folder, e);
    } finally {
      if (state != restored) {
        restored.close();
      }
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
    try {
      state.age(position, stamp);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    stamper.applied(position, state.provenUpTo());
  }

  private LedgerState emptyState() {
    try {
      return new LedgerState(
          members,
          new Scratch(scratchFolder).reportingTo(damage -> onDamage.accept(damage)),
          memtableRows);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot prepare " + scratchFolder, e);
    }
  }
}
