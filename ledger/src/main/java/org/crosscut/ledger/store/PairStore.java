package org.crosscut.ledger.store;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * An exact sum for each (partition, key, bin), as a log-structured merge tree.
 *
 * <p>Rows are put on a <i>shelf</i>. Segments of different shelves are never merged, so bins that
 * share a shelf and are erased together cost no writing. A <i>pin</i> holds the segments of one
 * moment, which later merges leave alone. How the sums are divided among segments, and whether bins
 * have been folded or erased in them yet, depends on timing. What a {@link BinMap} reads does not.
 *
 * <p>One thread at a time writes, and any may call {@link #runs}. Its part of a checkpoint:
 *
 * <pre>
 * Store = count:varint fileName:string{count} shelves:Lists pins:Lists
 * Lists = count:varint (id:varint size:varint fileNumber:varint{size}){count}
 * </pre>
 */
public final class PairStore implements AutoCloseable {
  public static final int PARTITIONS = 768;

  /** Beyond this the writer sorts for itself, which bounds memory by slowing it. */
  private static final int MAX_WAITING_MEMTABLES = 3;

  private final Scratch scratch;
  private final int memtableRows;
  private final Queue<Segment> unsaved = new ConcurrentLinkedQueue<>();
  private final Tidier saver = Tidier.urgent("ledger-save", this::saveAll);
  private final Tidier merger = new Tidier("ledger-merge", this::tidy);
  private final Readers readers = new Readers();
  private volatile boolean closed;

  // For the thread that writes.
  private final Int2ObjectMap<Memtable> memtables = new Int2ObjectOpenHashMap<>();
  private int unsealedRows;

  // Guarded by this, which is never held during I/O.
  private final TreeMap<Long, List<Segment>> shelves = new TreeMap<>();
  private final TreeMap<Long, List<Segment>> pins = new TreeMap<>();
  private final Set<Segment> undeleted = new HashSet<>();
  private BinMap kept = BinMap.NONE;

  /** Held while files are linked into a checkpoint, and while the doomed ones are chosen. */
  private final Object checkpointing = new Object();

  public PairStore(Scratch scratch, int memtableRows) {
    this.scratch = scratch;
    this.memtableRows = memtableRows;
  }

  /** Adds an amount and its {@link Tally} to a sum. */
  public void add(int shelf, int partition, long key, int bin, Decimal amount, long tally) {
    Memtable memtable = memtables.get(shelf);
    if (memtable == null) {
      memtable = new Memtable();
      memtables.put(shelf, memtable);
    }
    memtable.add(partition, key, bin, amount, tally);
    if (++unsealedRows >= memtableRows) {
      seal(Collections.max(memtables.keySet(), Comparator.comparingInt(this::rowsOn)));
    }
  }

  /**
   * From now on merges erase and fold bins as the map says, so no later reader may tell those bins
   * apart. The shelves up to {@code lastJoined} become shelf 0.
   */
  public void keep(BinMap bins, int lastJoined) {
    sealAll();
    synchronized (this) {
      kept = bins;
      Map<Long, List<Segment>> joined = shelves.headMap((long) lastJoined, true);
      List<Segment> first = new ArrayList<>();
      joined.values().forEach(first::addAll);
      joined.clear();
      shelves.put(0L, first);
      shelves.values().forEach(shelf -> shelf.removeIf(one -> bins.leavesOutAll(one.bins())));
      shelves.values().removeIf(List::isEmpty);
      // Folding makes repeats where there were none.
      first.forEach(segment -> segment.sampledAmong = 0);
    }
    merger.wake();
  }

  /** Holds the segments in which the map sees anything. No checkpoint has a negative id. */
  public void pin(long id, BinMap visible) {
    sealAll();
    synchronized (this) {
      pins.put(id, current().stream().filter(one -> !visible.leavesOutAll(one.bins())).toList());
    }
  }

  public synchronized void unpin(long id) {
    pins.remove(id);
    merger.wake();
  }

  /** Reading them throws {@link Aborted} once the pin has gone. */
  public PinnedRuns runs(long pin) {
    return new PinnedRuns() {
      @Override
      public int[] lengths(int partition) {
        return readPinned(
            pin, all -> all.stream().mapToInt(one -> one.length(partition)).toArray());
      }

      @Override
      public byte[] piece(int partition, int run, int from, int to) {
        return readPinned(pin, segments -> segments.get(run).piece(partition, from, to));
      }
    };
  }

  /** Those of the pin's segments, in the order of its runs. It first saves any that has none. */
  public List<Path> files(long pin) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Segment segment : readPinned(pin, all -> all)) files.add(segment.save());
    return files;
  }

  private <T> T readPinned(long pin, Function<List<Segment>, T> read) {
    return readers.during(() -> {
      List<Segment> segments;
      synchronized (this) {
        segments = pins.get(pin);
      }
      if (segments == null || closed) {
        throw new Aborted("cut " + pin + " is no longer held");
      }
      return scratch.checked(() -> read.apply(segments));
    });
  }

  /** The runs of no pin, with every row from before the last {@link #compact}. */
  List<byte[]> currentRuns(int partition) {
    return readers.during(() -> {
      List<Segment> segments = current();
      if (closed) {
        throw new Unavailable("the ledger is being restored or closed");
      }
      return Segment.runs(segments, partition);
    });
  }

  /** One partition of no pin, without the bins that are erased. */
  public Sums currentSums(int partition) {
    List<byte[]> runs = currentRuns(partition);
    synchronized (this) {
      return new Sums(runs, kept);
    }
  }

  /** For the thread that writes, or one that keeps it waiting. It reads no file yet. */
  public SumSearch search(int partition, BinMap map) {
    if (closed) throw new Unavailable("the ledger is being restored or closed");
    List<Supplier<Run.Reader>> runs = new ArrayList<>();
    for (Memtable memtable : memtables.values()) {
      Supplier<byte[]> run = memtable.run(partition);
      runs.add(() -> new Run.Reader(run.get(), map));
    }
    Runnable leave = readers.enter();
    current().forEach(segment -> runs.add(() -> new Run.Reader(segment.pieces(partition), map)));
    return new SumSearch(runs, leave);
  }

  private synchronized List<Segment> current() {
    return shelves.values().stream().flatMap(List::stream).toList();
  }

  /** Hands the newest rows to the background threads, and says whether they have nothing to do. */
  public boolean compact() {
    if (!closed) {
      sealAll();
    }
    return saver.isIdle() && merger.isIdle();
  }

  public void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    sealAll();
    synchronized (checkpointing) {
      ByteWriter lists = new ByteWriter();
      List<Segment> used;
      synchronized (this) {
        used = List.copyOf(inUse(pins.tailMap(0L)));
        writeLists(shelves, used, lists);
        writeLists(pins.tailMap(0L), used, lists);
      }
      manifest.writeVarInt(used.size());
      for (Segment segment : used) {
        manifest.writeString(scratch.share(segment.save(), folder));
      }
      manifest.writeRaw(lists.toArray(), 0, lists.size());
    }
  }

  /** Fills a new store from a checkpoint. Merging begins with the next {@link #keep}. */
  public void restore(Path folder, ByteReader manifest) throws IOException {
    List<Segment> files = new ArrayList<>();
    for (int left = manifest.readVarInt(); left > 0; left--) {
      files.add(Segment.open(scratch.adopt(folder, manifest.readString()), scratch));
      synchronized (this) {
        undeleted.add(files.getLast());
      }
    }
    synchronized (this) {
      shelves.putAll(readLists(manifest, files));
      pins.putAll(readLists(manifest, files));
    }
  }

  /** Deletes nothing, since the files may be a last copy. */
  @Override
  public void close() {
    closed = true;
    saver.close();
    merger.close();
    List<Segment> open;
    synchronized (this) {
      shelves.clear();
      pins.clear();
      open = List.copyOf(undeleted);
      undeleted.clear();
    }
    readers.await();
    open.forEach(Segment::close);
  }

  private int rowsOn(int shelf) {
    return memtables.get(shelf).size();
  }

  private void sealAll() {
    if (closed) {
      // Above all, a checkpoint of a closed store must not pass for an empty one.
      throw new IllegalStateException("the ledger is closed");
    }
    for (int shelf : memtables.keySet().toIntArray()) {
      seal(shelf);
    }
  }

  private void seal(int shelf) {
    Segment segment = Segment.of(memtables.get(shelf), scratch);
    synchronized (this) {
      shelves.computeIfAbsent((long) shelf, _ -> new ArrayList<>()).add(segment);
      undeleted.add(segment);
    }
    unsealedRows -= memtables.remove(shelf).size();
    if (unsaved.size() >= MAX_WAITING_MEMTABLES) {
      segment.sort();
    }
    unsaved.add(segment);
    saver.wake();
  }

  /** A segment that cannot be saved stays in memory, for a checkpoint to try again. */
  private void saveAll() {
    for (Segment next = unsaved.peek(); next != null && !closed; next = unsaved.peek()) {
      Tidier.attempt("save a segment", next::save);
      unsaved.remove();
      merger.wake();
    }
  }

  /** Only the merging thread deletes, so the inputs of a merge stay readable throughout. */
  private void tidy() throws IOException {
    do {
      deleteUnused();
    } while (!closed && mergeOnce());
  }

  private boolean mergeOnce() throws IOException {
    List<List<Segment>> candidates;
    BinMap map;
    synchronized (this) {
      candidates = shelves.values().stream().map(List::copyOf).toList();
      map = kept;
    }
    for (List<Segment> shelf : candidates) {
      List<Segment> inputs = MergePolicy.choose(shelf, map);
      long mostBytes = inputs.stream().mapToLong(Segment::fileBytes).sum();
      if (!inputs.isEmpty() && scratch.hasRoomFor(mostBytes)) {
        BitSet bins = new BitSet();
        inputs.forEach(input -> bins.or(map.numbersOf(input.bins())));
        replace(inputs, Segment.write(at -> mergeRuns(inputs, at, map), bins, scratch));
        return true;
      }
    }
    return false;
  }

  private byte[] mergeRuns(List<Segment> inputs, int partition, BinMap map) {
    if (closed) {
      throw new CancellationException();
    }
    return new Sums(Segment.runs(inputs, partition), map).toRun();
  }

  /** If all the inputs were erased meanwhile, the result is left unused and so deleted. */
  private synchronized void replace(List<Segment> inputs, Segment merged) {
    undeleted.add(merged);
    for (List<Segment> shelf : shelves.values()) {
      if (shelf.removeAll(inputs) && merged.size() > 0) {
        shelf.add(merged);
      }
    }
  }

  private void deleteUnused() throws IOException {
    Set<Segment> unused;
    synchronized (checkpointing) {
      synchronized (this) {
        unused = new HashSet<>(undeleted);
        unused.removeAll(inUse(pins));
        undeleted.removeAll(unused);
      }
    }
    readers.await();
    for (Segment segment : unused) {
      segment.delete();
    }
  }

  private Set<Segment> inUse(Map<Long, List<Segment>> held) {
    Set<Segment> used = new LinkedHashSet<>();
    Stream.concat(shelves.values().stream(), held.values().stream()).forEach(used::addAll);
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
