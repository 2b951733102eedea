package org.crosscut.ledger.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * An exact sum for each (partition, key), as a log-structured merge tree.
 *
 * <p>Rows belong to an <i>epoch</i>. Segments of different epochs are never merged, so an epoch can
 * be dropped whole. A <i>pin</i> holds the segments of one moment, which later merges leave alone.
 * How the sums are divided among segments depends on timing; what they add up to does not.
 *
 * <p>One thread at a time writes, and any may call {@link #runs}. Its part of a checkpoint:
 *
 * <pre>
 * Store = count:varint fileName:string{count} epochs:Lists pins:Lists
 * Lists = count:varint (id:varint size:varint fileNumber:varint{size}){count}
 * </pre>
 */
public final class PairStore implements AutoCloseable {
  public static final int PARTITIONS = 512;

  /** Beyond this the writer sorts for itself, which bounds memory by slowing it. */
  private static final int MAX_WAITING_MEMTABLES = 3;

  private final Scratch scratch;
  private final int memtableRows;
  private final ExecutorService saver =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("ledger-save").daemon().factory());
  private final Tidier tidier = new Tidier("ledger-merge", this::tidy);
  private final AtomicInteger waitingMemtables = new AtomicInteger();

  private volatile boolean closed;
  private Memtable memtable = new Memtable();

  // Guarded by this, which is never held during I/O.
  private final TreeMap<Long, List<Segment>> epochs = new TreeMap<>();
  private final Map<Long, List<Segment>> pins = new TreeMap<>();
  private final Set<Segment> undeleted = new HashSet<>();

  /** Held while files are linked into a checkpoint, and while the doomed ones are chosen. */
  private final Object checkpointing = new Object();

  public PairStore(Scratch scratch, int memtableRows) {
    this.scratch = scratch;
    this.memtableRows = memtableRows;
  }

  /** Adds to the newest epoch. {@code key} is from {@link Run#key}. */
  public void add(int partition, long key, Decimal amount) {
    memtable.add(partition, key, amount);
    if (memtable.size() >= memtableRows) {
      sealMemtable();
    }
  }

  /** Later rows go to a new epoch, whose id is higher than any before. */
  public void startEpoch(long id) {
    sealMemtable();
    synchronized (this) {
      epochs.put(id, new ArrayList<>());
    }
  }

  /** Keeps the epochs with these ids, dropping older ones and joining others to the one before. */
  public void keepEpochs(Collection<Long> ids) {
    sealMemtable();
    synchronized (this) {
      for (long id : List.copyOf(epochs.keySet())) {
        if (!ids.contains(id)) {
          List<Segment> segments = epochs.remove(id);
          Map.Entry<Long, List<Segment>> before = epochs.lowerEntry(id);
          if (before != null) {
            before.getValue().addAll(segments);
          }
        }
      }
    }
    tidier.wake();
  }

  /** Moves sums to other keys, each within its epoch. Pins keep what they hold. */
  public void rekey(Rekeying.Rule rule) throws IOException {
    sealMemtable();
    List<Long> ids;
    synchronized (this) {
      ids = List.copyOf(epochs.keySet());
    }
    for (long epoch : ids) {
      Rekeying moves = new Rekeying(rule);
      for (int partition = 0; partition < PARTITIONS; partition++) {
        int read = partition;
        moves.scan(
            read, new Sums(readCurrent(() -> segmentsOf(epoch), all -> Segment.runs(all, read))));
        if (moves.size() >= memtableRows || (partition == PARTITIONS - 1 && moves.size() > 0)) {
          addTo(epoch, Segment.write(moves::toRun, scratch));
          moves = new Rekeying(rule);
        }
      }
    }
  }

  private synchronized List<Segment> segmentsOf(long epoch) {
    return List.copyOf(epochs.getOrDefault(epoch, List.of()));
  }

  private synchronized void addTo(long epoch, Segment segment) {
    epochs.computeIfAbsent(epoch, _ -> new ArrayList<>()).add(segment);
    undeleted.add(segment);
    tidier.wake();
  }

  /** Holds the epochs from {@code firstEpoch} on. */
  public void pin(long id, long firstEpoch) {
    sealMemtable();
    synchronized (this) {
      pins.put(id, epochs.tailMap(firstEpoch).values().stream().flatMap(List::stream).toList());
    }
  }

  public synchronized void unpin(long id) {
    pins.remove(id);
    tidier.wake();
  }

  /** The runs whose {@link Sums} are one partition as it was pinned. */
  public List<byte[]> runs(long pin, int partition) {
    return readPinned(pin, segments -> Segment.runs(segments, partition));
  }

  /** The same, for a reader that may have some segments' runs. */
  public List<SegmentRun> runs(long pin, int partition, LongPredicate isKnown) {
    return readPinned(pin, segments -> Segment.runs(segments, partition, isKnown));
  }

  private <T> T readPinned(long pin, Function<List<Segment>, T> read) {
    List<Segment> segments;
    synchronized (this) {
      segments = pins.get(pin);
    }
    if (segments == null || closed) {
      throw new Aborted("cut " + pin + " is no longer held");
    }
    try {
      return read.apply(segments);
    } catch (IllegalStateException unmapped) {
      throw new Aborted("cut " + pin + " was released while it was being read", unmapped);
    }
  }

  /**
   * The runs of one partition in all epochs, with every row from before the last {@link #compact}.
   */
  public List<byte[]> runs(int partition) {
    return readCurrent(this::current, segments -> Segment.runs(segments, partition));
  }

  /** The same, for a reader that may have some segments' runs. */
  public List<SegmentRun> currentRuns(int partition, LongPredicate isKnown) {
    return readCurrent(this::current, segments -> Segment.runs(segments, partition, isKnown));
  }

  private <T> T readCurrent(Supplier<List<Segment>> current, Function<List<Segment>, T> read) {
    for (List<Segment> segments = current.get(); !closed; ) {
      try {
        return read.apply(segments);
      } catch (IllegalStateException unmapped) {
        List<Segment> merged = current.get();
        if (merged.equals(segments)) {
          throw unmapped;
        }
        segments = merged;
      }
    }
    throw new Unavailable("the ledger is being restored or closed");
  }

  private synchronized List<Segment> current() {
    return epochs.values().stream().flatMap(List::stream).toList();
  }

  /** Hands the memtable to the background threads, and says whether they have nothing to do. */
  public boolean compact() {
    if (!closed) {
      sealMemtable();
    }
    return waitingMemtables.get() == 0 && tidier.isIdle();
  }

  public void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    sealMemtable();
    synchronized (checkpointing) {
      ByteWriter lists = new ByteWriter();
      List<Segment> used;
      synchronized (this) {
        used = List.copyOf(inUse());
        writeLists(epochs, used, lists);
        writeLists(pins, used, lists);
      }
      manifest.writeVarInt(used.size());
      for (Segment segment : used) {
        manifest.writeString(Scratch.share(segment.save(), folder));
      }
      manifest.writeRaw(lists.toArray(), 0, lists.size());
    }
  }

  /** Fills a new store from a checkpoint. */
  public void restore(Path folder, ByteReader manifest) throws IOException {
    List<Segment> files = new ArrayList<>();
    for (int left = manifest.readVarInt(); left > 0; left--) {
      files.add(Segment.open(scratch.adopt(folder, manifest.readString()), scratch));
      synchronized (this) {
        undeleted.add(files.getLast());
      }
    }
    synchronized (this) {
      epochs.putAll(readLists(manifest, files));
      pins.putAll(readLists(manifest, files));
    }
    tidier.wake();
  }

  @Override
  public void close() {
    closed = true;
    saver.close();
    tidier.close();
    synchronized (this) {
      epochs.clear();
      pins.clear();
    }
    Tidier.attempt("delete segments", this::deleteUnused);
  }

  private void sealMemtable() {
    if (closed) {
      // Above all, a checkpoint of a closed store must not pass for an empty one.
      throw new IllegalStateException("the ledger is closed");
    }
    if (memtable.size() == 0) {
      return;
    }
    Segment segment = Segment.of(memtable, scratch);
    memtable = new Memtable();
    synchronized (this) {
      epochs.lastEntry().getValue().add(segment);
      undeleted.add(segment);
    }
    if (waitingMemtables.incrementAndGet() > MAX_WAITING_MEMTABLES) {
      segment.sort();
    }
    saver.execute(() -> {
      Tidier.attempt("save a segment", segment::save);
      tidier.wake();
      waitingMemtables.decrementAndGet();
    });
  }

  /** Only the merging thread deletes, so the inputs of a merge stay readable throughout. */
  private void tidy() throws IOException {
    do {
      deleteUnused();
    } while (!closed && mergeOnce());
  }

  private boolean mergeOnce() throws IOException {
    List<List<Segment>> candidates;
    synchronized (this) {
      candidates = epochs.values().stream().map(List::copyOf).toList();
    }
    for (List<Segment> epoch : candidates) {
      List<Segment> inputs = MergePolicy.choose(epoch);
      long mostBytes = inputs.stream().mapToLong(Segment::fileBytes).sum();
      if (!inputs.isEmpty() && scratch.hasRoomFor(mostBytes)) {
        replace(inputs, Segment.write(partition -> mergeRuns(inputs, partition), scratch));
        return true;
      }
    }
    return false;
  }

  private byte[] mergeRuns(List<Segment> inputs, int partition) {
    if (closed) {
      throw new CancellationException();
    }
    return new Sums(Segment.runs(inputs, partition)).toRun();
  }

  /** If the inputs' epoch was dropped meanwhile, the result is left unused and so deleted. */
  private synchronized void replace(List<Segment> inputs, Segment merged) {
    undeleted.add(merged);
    for (List<Segment> epoch : epochs.values()) {
      if (epoch.removeAll(inputs)) {
        epoch.add(merged);
      }
    }
  }

  private void deleteUnused() throws IOException {
    Set<Segment> unused;
    synchronized (checkpointing) {
      synchronized (this) {
        unused = new HashSet<>(undeleted);
        unused.removeAll(inUse());
        undeleted.removeAll(unused);
      }
    }
    for (Segment segment : unused) {
      segment.delete();
    }
  }

  private Set<Segment> inUse() {
    Set<Segment> used = new LinkedHashSet<>();
    Stream.concat(epochs.values().stream(), pins.values().stream()).forEach(used::addAll);
    return used;
  }

  private static void writeLists(
      Map<Long, List<Segment>> lists, List<Segment> files, ByteWriter out) {
    out.writeVarInt(lists.size());
    lists.forEach((id, segments) -> {
      out.writeVarLong(id).writeVarInt(segments.size());
      segments.forEach(segment -> out.writeVarInt(files.indexOf(segment)));
    });
  }

  private static Map<Long, List<Segment>> readLists(ByteReader in, List<Segment> files) {
    Map<Long, List<Segment>> lists = new HashMap<>();
    for (int left = in.readVarInt(); left > 0; left--) {
      List<Segment> segments = new ArrayList<>();
      lists.put(in.readVarLong(), segments);
      for (int size = in.readVarInt(); size > 0; size--) {
        segments.add(files.get(in.readVarInt()));
      }
    }
    return lists;
  }
}
