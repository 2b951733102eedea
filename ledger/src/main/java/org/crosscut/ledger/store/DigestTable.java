package org.crosscut.ledger.store;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Any number of {@link DigestRecord}s in a heap of fixed size: the newest in memory, the rest in
 * {@link DigestFile}s that are merged by size. What {@link #find} answers depends only on what was
 * added and forgotten, never on when files were merged. In a checkpoint:
 *
 * <pre>
 * DigestTable = forgottenUpTo:varint count:varint fileName:string{count}
 * </pre>
 */
public final class DigestTable implements AutoCloseable {
  private static final int FILES_A_MERGE = 8;

  /**
   * Files of this tier are merged no further, and go whole when their last record is forgotten. At
   * the usual size of the memtable they hold 33 million records or more.
   */
  private static final int LAST_TIER = 4;

  private record Head(DigestRecord record, Iterator<DigestRecord> rest) {}

  private final Scratch scratch;
  private final int memtableRecords;
  private final Tidier tidier = new Tidier("digest-merge", this::tidy);
  private volatile boolean closed;

  // Guarded by this. Only the tidier takes files away, so a merge's inputs stay readable.
  private final TreeSet<DigestRecord> memtable = new TreeSet<>();
  private final List<DigestFile> files = new ArrayList<>();
  private long forgottenUpTo;

  public DigestTable(Scratch scratch, int memtableRecords) {
    this.scratch = scratch;
    this.memtableRecords = memtableRecords;
  }

  public synchronized @Nullable DigestRecord find(byte[] digest) throws IOException {
    DigestRecord sought = DigestRecord.of(digest, 0, digest);
    DigestRecord found = memtable.contains(sought) ? memtable.floor(sought) : null;
    for (int next = 0; next < files.size() && !isKept(found); next++) {
      DigestFile file = files.get(next);
      found = scratch.read(() -> Optional.ofNullable(file.find(sought))).orElse(null);
    }
    return isKept(found) ? found : null;
  }

  /** Adds a record whose digest {@link #find} does not know. Its position is above 0. */
  public synchronized void add(DigestRecord record) {
    memtable.remove(record);
    memtable.add(record);
    if (memtable.size() % memtableRecords == 0) {
      Tidier.attempt("save keys", this::saveMemtable);
    }
  }

  /** Forgets the records at or before a position. */
  public synchronized void forgetUpTo(long position) {
    if (position > forgottenUpTo) {
      forgottenUpTo = position;
      tidier.wake();
    }
  }

  /** Whether no merge is due or under way. */
  public boolean isTidy() {
    return tidier.isIdle();
  }

  public synchronized void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    if (closed) {
      throw new IllegalStateException("the ledger is closed");
    }
    saveMemtable();
    manifest.writeVarLong(forgottenUpTo).writeVarInt(files.size());
    for (DigestFile each : files) {
      manifest.writeString(Scratch.share(each.file(), folder));
    }
  }

  /** Fills a new table from a checkpoint. */
  public synchronized void restore(Path folder, ByteReader manifest) throws IOException {
    forgottenUpTo = manifest.readVarLong();
    for (int left = manifest.readVarInt(); left > 0; left--) {
      files.add(DigestFile.open(scratch.adopt(folder, manifest.readString())));
    }
    tidier.wake();
  }

  @Override
  public void close() {
    closed = true;
    tidier.close();
    Tidier.attempt("delete keys", () -> replace(currentFiles(), List.of()));
  }

  private boolean isKept(@Nullable DigestRecord record) {
    return record != null && record.position() > forgottenUpTo;
  }

  private synchronized void saveMemtable() throws IOException {
    if (!memtable.isEmpty()) {
      files.add(DigestFile.write(memtable.iterator(), memtable.size(), scratch));
      memtable.clear();
      tidier.wake();
    }
  }

  private void tidy() throws IOException {
    while (!closed) {
      long forgotten = forgotten();
      replace(
          currentFiles().stream().filter(file -> file.lastPosition() <= forgotten).toList(),
          List.of());

      List<DigestFile> inputs = dueForMerging();
      if (inputs.isEmpty()) {
        return;
      }
      long most = inputs.stream().mapToLong(DigestFile::records).sum();
      DigestFile merged =
          scratch.checked(() -> DigestFile.write(merge(inputs, forgotten()), most, scratch));
      replace(inputs, List.of(merged));
    }
  }

  private List<DigestFile> dueForMerging() {
    return currentFiles().stream()
        .collect(groupingBy(this::tier, TreeMap::new, toList()))
        .headMap(LAST_TIER)
        .values()
        .stream()
        .filter(tier -> tier.size() >= FILES_A_MERGE)
        .findFirst()
        .orElse(List.of());
  }

  private int tier(DigestFile file) {
    int tier = 0;
    for (long limit = 2L * memtableRecords; file.records() >= limit; limit *= FILES_A_MERGE) {
      tier++;
    }
    return tier;
  }

  private Iterator<DigestRecord> merge(List<DigestFile> inputs, long forgotten) {
    Queue<Head> heads = new PriorityQueue<>(Comparator.comparing(Head::record));
    inputs.forEach(file -> offerNext(file.iterator(), heads));
    return Stream.generate(heads::poll)
        .takeWhile(Objects::nonNull)
        .map(head -> advance(head, heads))
        .filter(record -> record.position() > forgotten)
        .iterator();
  }

  private DigestRecord advance(Head head, Queue<Head> heads) {
    if (closed) {
      throw new CancellationException();
    }
    offerNext(head.rest, heads);
    return head.record;
  }

  private static void offerNext(Iterator<DigestRecord> records, Queue<Head> heads) {
    if (records.hasNext()) {
      heads.add(new Head(records.next(), records));
    }
  }

  private void replace(List<DigestFile> old, List<DigestFile> fresh) throws IOException {
    synchronized (this) {
      files.removeAll(old);
      files.addAll(fresh);
    }
    for (DigestFile file : old) {
      file.delete();
    }
  }

  private synchronized List<DigestFile> currentFiles() {
    return List.copyOf(files);
  }

  private synchronized long forgotten() {
    return forgottenUpTo;
  }
}
