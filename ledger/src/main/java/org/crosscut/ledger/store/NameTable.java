package org.crosscut.ledger.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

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

  /** Hears of the names that are known, in no order. The bytes are good only during the call. */
  public interface Finds {
    void found(int index, int bin, byte[] bytes, int from, int to);
  }

  private final Scratch scratch;
  private final int memtableRecords;
  private final NameFiles files;

  /** Replaced, and never changed. */
  private volatile BitSet forgotten = new BitSet();

  // Guarded by this.
  private final NameMemtable memtable = new NameMemtable();
  private long putsSinceSave;
  private boolean closed;

  /** A record in the memtable takes about 50 bytes of heap more than its value. */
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
   * Records a name, in a bin that is not forgotten.
   *
   * @param wasFound whether {@link #findAll} would have found it until now
   */
  public synchronized void put(
      int high, long low, boolean wasFound, int bin, byte[] bytes, int from, int to) {
    Objects.checkIndex(to - from, MOST_VALUE_BYTES + 1);
    memtable.put(low, high & NameCursor.TAIL_MASK, wasFound, bin, bytes, from, to);
    // On a full disk the records stay in memory, for the next try.
    if (++putsSinceSave % memtableRecords == 0) Tidier.attempt("save names", this::saveMemtable);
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
    return files.isTidy();
  }

  public synchronized void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    checkOpen();
    saveMemtable();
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
    }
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

  private void saveMemtable() throws IOException {
    if (memtable.size() > 0) {
      files.add(NameFile.write(scratch, memtable.cursor(), memtable.size(), memtable.bins()));
      memtable.clear();
      putsSinceSave = 0;
      files.wake();
      files.catchUp();
    }
  }

  private void checkOpen() {
    if (closed) throw new IllegalStateException("the ledger is closed");
  }
}
