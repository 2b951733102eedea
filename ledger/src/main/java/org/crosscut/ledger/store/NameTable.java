package org.crosscut.ledger.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Maps billions of names to a bin and a short value, in a heap of fixed size. A name is part of a
 * digest: all of {@code low} and the last 24 bits of {@code high}. Among two billion names, a new
 * one is taken for another once in 10^17 times.
 *
 * <p>The newest record of a name wins, and is not found once its bin is forgotten. What is found
 * depends only on what was put and forgotten, never on when files were merged. One thread writes,
 * and any may find. In a checkpoint:
 *
 * <pre>
 * NameTable = forgottenBins:bytes count:varint fileName:string{count}     oldest first
 * </pre>
 */
public final class NameTable implements AutoCloseable {
  public static final int MOST_VALUE_BYTES = 255;

  /** Fewer are searched sooner than another thread wakes. */
  private static final int NAMES_A_LANE = 1024;

  /** Likewise for writing them. */
  private static final int LEAST_NAMES_ASIDE = 512;

  private static final long MEMTABLES_A_FILTER = 64;

  /** Hears of the names that are known, in no order. The bytes are good only during the call. */
  public interface Finds {
    void found(int index, int bin, byte[] bytes, int from, int to);
  }

  /** Hears of records. The bytes are good only during the call. */
  public interface Records {
    void see(long low, byte[] bytes, int from, int to);
  }

  private final Scratch scratch;
  private final int memtableRecords;
  private final NameFiles files;
  private final Tidier saver = Tidier.urgent("name-save", this::writeSealed);

  /** Writes the sealed memtable, on whichever thread comes first. */
  private volatile @Nullable FutureTask<NameFile> writing;

  /** Replaced, and never changed. */
  private volatile BitSet forgotten = new BitSet();

  // Guarded by this.
  private NameMemtable memtable = new NameMemtable();

  /** Empty, or on its way into a file. */
  private NameMemtable sealed = new NameMemtable();

  private @Nullable NameFilter filter;
  private long putsSinceSave;
  private volatile boolean closed;

  /** A record in each of its two memtables takes about 50 bytes of heap more than its value. */
  public NameTable(Scratch scratch, int memtableRecords) {
    this.scratch = scratch;
    this.memtableRecords = memtableRecords;
    files = new NameFiles(scratch, memtableRecords, () -> forgotten);
  }

  /**
   * Looks up the first {@code count} names, and tells {@code finds} in the calling thread. One that
   * is given twice is found twice.
   */
  public void findAll(int[] highs, long[] lows, int count, Finds finds) throws IOException {
    int lanes = Math.clamp(count / NAMES_A_LANE, 1, NameFile.LANES);
    List<NameSearch> searches = NameSearch.divide(highs, lows, count, lanes);
    List<NameFile> held;
    BitSet gone;
    synchronized (this) {
      checkOpen();
      searches.forEach(memtable::search);
      searches.forEach(sealed::search);
      gone = forgotten;
      held = files.hold();
    }
    try {
      if (lanes == 1 || held.isEmpty()) {
        search(held, searches.getFirst(), 0);
      } else {
        Parallel.forEach(lanes, lane -> search(held, searches.get(lane), lane));
      }
    } catch (UncheckedIOException e) {
      throw Objects.requireNonNull(e.getCause());
    } finally {
      held.forEach(NameFile::release);
    }
    searches.forEach(search -> search.report(gone, finds));
  }

  /**
   * Reads all records of those bins, in no order, and with some that a newer one hides. Any thread
   * may ask.
   */
  public void scan(BitSet bins, Records records) {
    List<NameFile> held;
    synchronized (this) {
      scan(memtable.cursor(), bins, records);
      scan(sealed.cursor(), bins, records);
      held = new ArrayList<>(files.hold());
    }
    try {
      // Merges wait for their inputs, and the newest files are the first that they want.
      for (; !held.isEmpty(); held.removeLast().release()) {
        NameFile file = held.getLast();
        if (file.layout().bins().stream().noneMatch(bin -> bins.get(bin.number()))) continue;
        scratch.checked(() -> {
          scan(file.cursor(), bins, records);
          return file;
        });
      }
    } finally {
      held.forEach(NameFile::release);
    }
  }

  private void scan(NameCursor cursor, BitSet bins, Records records) {
    while (cursor.next()) {
      checkOpen();
      if (bins.get(cursor.bin)) records.see(cursor.lead, cursor.value, cursor.from, cursor.to);
    }
  }

  /**
   * Records a name, in a bin that is not forgotten.
   *
   * @param wasFound whether {@link #findAll} would have found it until now
   */
  public synchronized void put(
      int high, long low, boolean wasFound, int bin, byte[] bytes, int from, int to) {
    Objects.checkIndex(to - from, MOST_VALUE_BYTES + 1);
    memtable.put(low, high & NameCursor.TAIL_MASK, wasFound, bin, bytes, from, to);
    // On a full disk the records stay in memory, for the next try.
    if (++putsSinceSave % memtableRecords == 0) Tidier.attempt("save names", () -> seal(true));
  }

  /** Collects records, so that their cache misses overlap. For the thread that writes. */
  public final class Putter {
    private final int[] highs = new int[NameMemtable.STAGE];
    private final long[] lows = new long[highs.length];
    private final boolean[] found = new boolean[highs.length];
    private final int[] bins = new int[highs.length];
    private final int[] starts = new int[highs.length + 1];
    private final ByteWriter values = new ByteWriter();
    private int count;

    /** As {@link #put}, by the next {@link #flush}. The caller writes the value to the result. */
    public ByteWriter begin(int high, long low, boolean wasFound, int bin) {
      if (count == highs.length) flush();
      highs[count] = high;
      lows[count] = low;
      found[count] = wasFound;
      bins[count] = bin;
      starts[count++] = values.size();
      return values;
    }

    public void flush() {
      starts[count] = values.size();
      synchronized (NameTable.this) {
        FutureTask<NameFile> task = writing;
        if (task != null && task.isDone()) Tidier.attempt("save names", NameTable.this::fileSealed);
        memtable.touch(lows, 0, count);
        for (int i = 0; i < count; i++) {
          put(highs[i], lows[i], found[i], bins[i], values.lendArray(), starts[i], starts[i + 1]);
        }
      }
      values.clear();
      count = 0;
    }
  }

  /** Forgets, for good, the names whose newest record is in the bin. */
  public synchronized void forget(int bin) {
    if (!forgotten.get(bin)) {
      BitSet more = (BitSet) forgotten.clone();
      more.set(bin);
      forgotten = more;
      files.wake();
    }
  }

  /** Whether no merge is due or under way. */
  public boolean isTidy() {
    return saver.isIdle() && files.isTidy();
  }

  public synchronized void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    checkOpen();
    seal(false);
    List<NameFile> held = files.hold();
    try {
      manifest.writeBytes(forgotten.toByteArray()).writeVarInt(held.size());
      for (NameFile file : held) manifest.writeString(scratch.share(file.path(), folder));
    } finally {
      held.forEach(NameFile::release);
    }
  }

  /** Fills a new table from a checkpoint. */
  public synchronized void restore(Path folder, ByteReader manifest) throws IOException {
    forgotten = BitSet.valueOf(manifest.readBytes());
    for (int left = manifest.readVarInt(); left > 0; left--) {
      files.add(new NameFile(scratch.adopt(folder, manifest.readString())));
    }
    files.wake();
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      if (writing != null) Tidier.attempt("save names", this::fileSealed);
    }
    saver.close();
    files.close();
  }

  private void search(List<NameFile> oldestFirst, NameSearch search, int lane) {
    try {
      scratch.read(() -> {
        for (NameFile file : oldestFirst.reversed()) file.search(search, lane);
        return search;
      });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void seal(boolean isFull) throws IOException {
    fileSealed();
    if (memtable.size() == 0) return;
    NameMemtable empty = sealed;
    sealed = memtable;
    memtable = empty;
    putsSinceSave = 0;
    if (filter == null || filter.isFull()) {
      files.dropFiltersBut(filter);
      filter = isFull ? new NameFilter(MEMTABLES_A_FILTER * memtableRecords) : null;
    }
    if (isFull && memtableRecords >= LEAST_NAMES_ASIDE) {
      writing = newWriting();
      saver.wake();
    } else {
      fileSealed();
    }
  }

  private FutureTask<NameFile> newWriting() {
    NameMemtable names = sealed;
    NameFilter shared = filter;
    return new FutureTask<>(() -> {
      if (shared != null) names.addTo(shared);
      NameFile file = NameFile.write(scratch, names.cursor(), names.size(), names.bins());
      file.filter = shared;
      return file;
    });
  }

  private void writeSealed() {
    FutureTask<NameFile> task = writing;
    if (task != null) task.run();
  }

  /** After a failure the records stay sealed, and the next call writes them again. */
  private void fileSealed() throws IOException {
    if (sealed.size() == 0) return;
    FutureTask<NameFile> task = Objects.requireNonNullElseGet(writing, this::newWriting);
    writing = null;
    for (task.run(); !task.isDone(); ) LockSupport.parkNanos(200_000);
    if (task.state() != Future.State.SUCCESS) {
      switch (task.exceptionNow()) {
        case IOException e -> throw e;
        case Error e -> throw e;
        case Throwable e -> throw new IllegalStateException(e);
      }
    }
    files.add(task.resultNow());
    sealed.clear();
    if (closed) return;
    files.wake();
    files.catchUp();
  }

  private void checkOpen() {
    if (closed) throw new IllegalStateException("the ledger is closed");
  }
}
