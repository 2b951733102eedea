package org.crosscut.ledger.store;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * {@link Records} on numbered shelves, each of which is a small log-structured merge tree. Nothing
 * is summed or replaced, and a shelf is forgotten whole. What is read never depends on merges.
 *
 * <p>All calls are for the thread that writes, or one that keeps it waiting. Its part of a
 * checkpoint:
 *
 * <pre>
 * RecordStore = count:varint (shelf:varint files:varint fileName:string{files}){count}
 * </pre>
 */
public final class RecordStore implements AutoCloseable {
  /** Beyond this the writer saves for itself, which bounds memory by slowing it. */
  private static final int MAX_WAITING_TABLES = 3;

  /** Files of fewer records all count as the lowest tier. */
  private static final long SMALL_FILE = 1 << 16;

  /** Files of so many are not merged again, which bounds the disk that a merge needs. */
  private static final long LARGE_FILE = 1 << 25;

  private final Scratch scratch;
  private final int tableRecords;
  private final Queue<RecordFile> unsaved = new ConcurrentLinkedQueue<>();
  private final Tidier saver = Tidier.urgent("record-save", this::saveAll);
  private final Tidier merger = new Tidier("record-merge", this::tidy);
  private final Readers readers = new Readers();
  private volatile boolean closed;

  private final Int2ObjectMap<RecordTable> tables = new Int2ObjectOpenHashMap<>();
  private int unsealed;
  private int lastShelf = -1;
  private RecordTable lastTable = new RecordTable();

  // Guarded by this, which is never held during I/O.
  private final Map<Integer, List<RecordFile>> shelves = new TreeMap<>();
  private final Set<RecordFile> undeleted = new HashSet<>();

  public RecordStore(Scratch scratch, int tableRecords) {
    this.scratch = scratch;
    this.tableRecords = tableRecords;
  }

  public void add(int shelf, long key, long note, long value) {
    if (shelf != lastShelf) {
      lastTable = tables.computeIfAbsent(shelf, _ -> new RecordTable());
      lastShelf = shelf;
    }
    lastTable.add(key, note, value);
    if (++unsealed >= tableRecords) {
      seal(Collections.max(tables.keySet(), Comparator.comparingInt(this::recordsOn)));
    }
  }

  public void forget(int shelf) {
    if (tables.containsKey(shelf)) take(shelf);
    synchronized (this) {
      shelves.remove(shelf);
    }
    merger.wake();
  }

  /** The keys from {@code from} up to {@code to} as they are now. It reads no file yet. */
  public Reading open(long from, long to) {
    Reading reading = new Reading(from, to);
    synchronized (this) {
      shelves.forEach((shelf, files) -> reading.on(shelf).addAll(files));
    }
    tables.forEach((shelf, table) -> reading.on(shelf).add(RecordFile.of(table.frozen(), scratch)));
    return reading;
  }

  /** For any one thread. No file is deleted until it is closed. */
  public final class Reading implements AutoCloseable {
    /** So few of a shelf's records are copied, since it may be read several times. */
    private static final int FEW = 256;

    private final Runnable leave = readers.enter();
    private final Set<Integer> tried = new HashSet<>();
    private final long first;
    private final long end;
    private final Map<Integer, List<RecordFile>> files = new HashMap<>();

    private Reading(long first, long end) {
      this.first = first;
      this.end = end;
    }

    private List<RecordFile> on(int shelf) {
      return files.computeIfAbsent(shelf, _ -> new ArrayList<>());
    }

    /** Some of the keys that it was opened for. */
    public Records read(int shelf, long from, long to) {
      if (tried.add(shelf)) copyIfFew(shelf);
      return Records.merge(on(shelf).stream().map(file -> file.read(from, to)).toList());
    }

    private void copyIfFew(int shelf) {
      RecordTable copy = new RecordTable();
      for (Records all = read(shelf, first, end); all.next(); ) {
        if (copy.size() == FEW) return;
        copy.add(all.key, all.note, all.value);
      }
      files.put(shelf, List.of(RecordFile.of(copy, scratch)));
    }

    @Override
    public void close() {
      leave.run();
    }
  }

  /** Hands the newest records to the background threads, and says whether those are idle. */
  public boolean compact() {
    if (!closed) sealAll();
    return saver.isIdle() && merger.isIdle();
  }

  public void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    sealAll();
    Runnable leave = readers.enter();
    try {
      Map<Integer, List<RecordFile>> all = copyOfShelves();
      manifest.writeVarInt(all.size());
      for (var shelf : all.entrySet()) {
        manifest.writeVarInt(shelf.getKey()).writeVarInt(shelf.getValue().size());
        for (RecordFile file : shelf.getValue()) {
          manifest.writeString(scratch.share(file.save(), folder));
        }
      }
    } finally {
      leave.run();
    }
  }

  /** Fills a new store from a checkpoint. */
  public void restore(Path folder, ByteReader manifest) throws IOException {
    for (int count = manifest.readVarInt(); count > 0; count--) {
      int shelf = manifest.readVarInt();
      for (int left = manifest.readVarInt(); left > 0; left--) {
        shelve(shelf, RecordFile.open(scratch.adopt(folder, manifest.readString()), scratch));
      }
    }
  }

  /** Deletes nothing, since the files may be a last copy. */
  @Override
  public void close() {
    closed = true;
    saver.close();
    merger.close();
    readers.await();
    synchronized (this) {
      undeleted.forEach(RecordFile::close);
    }
  }

  private int recordsOn(int shelf) {
    return tables.get(shelf).size();
  }

  private synchronized Map<Integer, List<RecordFile>> copyOfShelves() {
    Map<Integer, List<RecordFile>> copy = new TreeMap<>();
    shelves.forEach((shelf, files) -> copy.put(shelf, List.copyOf(files)));
    return copy;
  }

  private synchronized void shelve(int shelf, RecordFile file) {
    shelves.computeIfAbsent(shelf, _ -> new ArrayList<>()).add(file);
    undeleted.add(file);
  }

  private void sealAll() {
    if (closed) throw new IllegalStateException("the ledger is closed");
    for (int shelf : tables.keySet().toIntArray()) seal(shelf);
  }

  private RecordTable take(int shelf) {
    lastShelf = -1;
    lastTable = new RecordTable();
    unsealed -= recordsOn(shelf);
    return tables.remove(shelf);
  }

  private void seal(int shelf) {
    RecordFile file = RecordFile.of(take(shelf), scratch);
    if (unsaved.size() >= MAX_WAITING_TABLES) Tidier.attempt("save records", file::save);
    shelve(shelf, file);
    unsaved.add(file);
    saver.wake();
  }

  /** A file that cannot be saved stays in memory, for a checkpoint to try again. */
  private void saveAll() {
    for (RecordFile next = unsaved.peek(); next != null && !closed; next = unsaved.peek()) {
      Tidier.attempt("save records", next::save);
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
    for (var shelf : copyOfShelves().entrySet()) {
      List<RecordFile> inputs = fullTier(shelf.getValue());
      if (!inputs.isEmpty()
          && scratch.hasRoomFor(inputs.stream().mapToLong(RecordFile::fileBytes).sum())) {
        Records all = Records.merge(inputs.stream().map(in -> in.read(0, Records.END)).toList());
        replace(shelf.getKey(), inputs, RecordFile.write(all, scratch, () -> closed));
        return true;
      }
    }
    return false;
  }

  private static List<RecordFile> fullTier(List<RecordFile> files) {
    return files.stream()
        .filter(file -> file.size() < LARGE_FILE && file.fileBytes() > 0)
        .collect(groupingBy(RecordStore::tier, TreeMap::new, toList()))
        .values()
        .stream()
        .filter(tier -> tier.size() >= MergePolicy.SEGMENTS_PER_TIER)
        .findFirst()
        .map(tier -> tier.subList(0, Math.min(tier.size(), 2 * MergePolicy.SEGMENTS_PER_TIER)))
        .orElse(List.of());
  }

  private static int tier(RecordFile file) {
    int tier = 0;
    for (long limit = SMALL_FILE; file.size() >= limit; limit *= MergePolicy.SEGMENTS_PER_TIER) {
      tier++;
    }
    return tier;
  }

  /** If the shelf was forgotten meanwhile, the result is left unused and so deleted. */
  private synchronized void replace(int shelf, List<RecordFile> inputs, RecordFile merged) {
    undeleted.add(merged);
    List<RecordFile> files = shelves.get(shelf);
    if (files != null && files.removeAll(inputs)) files.add(merged);
  }

  private void deleteUnused() throws IOException {
    Set<RecordFile> unused;
    synchronized (this) {
      unused = new HashSet<>(undeleted);
      shelves.values().forEach(files -> files.forEach(unused::remove));
      undeleted.removeAll(unused);
    }
    if (!unused.isEmpty()) readers.await();
    for (RecordFile file : unused) file.delete();
  }
}
