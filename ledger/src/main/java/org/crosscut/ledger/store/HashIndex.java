package org.crosscut.ledger.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.LongSupplier;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A dictionary's {@link HashRun}s, oldest first: a few files, each at least four times as large as
 * all after it, and then tables in the heap. A checkpoint holds only the files:
 *
 * <pre>
 * HashIndex = unswept:varint count:varint fileName:string{count}
 * </pre>
 */
final class HashIndex implements AutoCloseable {
  private static final int SIZE_RATIO = 4;

  private final Scratch scratch;
  private final Readers readers;
  private final Tidier merger = new Tidier("ledger-ids-merge", this::merge);
  private volatile boolean closed;

  /** For the thread that adds. It is the last of the runs. */
  private HashTable newest = new HashTable();

  /** Replaced whole, under this object's lock. A file is deleted only after it has left. */
  private volatile HashRun[] runs = {newest};

  // Guarded by this.
  private Holes holes = Holes.NONE;

  /** So many of the first runs are from before the last sweep, and have entries for its holes. */
  private int unswept;

  HashIndex(Scratch scratch, Readers readers) {
    this.readers = readers;
    this.scratch = scratch;
  }

  /** For one of the {@link Readers}. */
  HashRun[] runs() {
    return runs;
  }

  HashTable newest() {
    return newest;
  }

  /** Leaves the newest table to {@link #saveFullTables}, and says how many wait for that. */
  synchronized long startTable() {
    newest = new HashTable();
    HashRun[] more = Arrays.copyOf(runs, runs.length + 1);
    more[runs.length] = newest;
    runs = more;
    return runs.length - files().size() - 1L;
  }

  /**
   * Begins a new table. An entry whose number is filled again before a merge gets to it may stay
   * until the number is next freed, and only costs a comparison.
   */
  synchronized void sweep(Holes left, boolean freesAny) {
    if (newest.size() > 0) startTable();
    holes = left;
    if (freesAny || unswept > 0) unswept = runs.length - 1;
    merger.wake();
  }

  /** For one thread at a time. */
  void saveFullTables() throws IOException {
    while (!closed) {
      HashRun[] all = runs;
      int first = (int) Arrays.stream(all).filter(HashFile.class::isInstance).count();
      if (first == all.length - 1) {
        return;
      }
      HashTable table = (HashTable) all[first];
      LongSupplier entries = Arrays.stream(table.sorted()).iterator()::nextLong;
      replace(List.of(table), HashFile.write(table.size(), entries, scratch));
      merger.wake();
    }
  }

  boolean isTidy() {
    return merger.isIdle();
  }

  synchronized void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    manifest.writeVarInt(unswept).writeVarInt(files().size());
    for (HashFile file : files()) {
      manifest.writeString(scratch.share(file.path(), folder));
    }
  }

  /** Fills a new index from a checkpoint. */
  synchronized void restore(Path folder, ByteReader manifest, Holes swept) throws IOException {
    holes = swept;
    unswept = manifest.readVarInt();
    for (int left = manifest.readVarInt(); left > 0; left--) {
      HashRun[] more = Arrays.copyOf(runs, runs.length + 1);
      more[runs.length - 1] = HashFile.open(scratch.adopt(folder, manifest.readString()));
      more[runs.length] = newest;
      runs = more;
    }
    if (unswept > 0) merger.wake();
  }

  @Override
  public void close() {
    closed = true;
    merger.close();
    files().forEach(HashFile::close);
  }

  private List<HashFile> files() {
    return Arrays.stream(runs)
        .filter(HashFile.class::isInstance)
        .map(HashFile.class::cast)
        .toList();
  }

  private void merge() throws IOException {
    List<HashFile> files;
    int old;
    Holes left;
    synchronized (this) {
      files = files();
      old = unswept;
      left = holes;
    }
    if (old > files.size()) return;
    merge(files.subList(0, old), left);
    merge(lopsided(files.subList(old, files.size())), null);
  }

  private static List<HashFile> lopsided(List<HashFile> files) {
    int first = files.size();
    long newer = 0;
    for (int i = files.size() - 1; i >= 0; i--) {
      first = files.get(i).size() < SIZE_RATIO * newer ? i : first;
      newer += files.get(i).size();
    }
    return files.subList(first, files.size());
  }

  private void merge(List<HashFile> inputs, @Nullable Holes without) throws IOException {
    if (!inputs.isEmpty()
        && scratch.hasRoomFor(inputs.stream().mapToLong(HashFile::fileBytes).sum())) {
      HashFile output = scratch.checked(() -> write(inputs, without));
      synchronized (this) {
        replace(inputs, output);
        if (without == holes) unswept = 0;
      }
      readers.await();
      for (HashFile input : inputs) {
        input.delete();
      }
    }
  }

  private HashFile write(List<HashFile> inputs, @Nullable Holes without) throws IOException {
    if (without == null) {
      return HashFile.write(
          inputs.stream().mapToInt(HashFile::size).sum(), merged(inputs), scratch);
    }
    int size = 0;
    for (LongSupplier all = kept(inputs, without); all.getAsLong() != Long.MAX_VALUE; ) size++;
    return HashFile.write(size, kept(inputs, without), scratch);
  }

  private LongSupplier kept(List<HashFile> inputs, Holes without) {
    LongSupplier all = merged(inputs);
    return () -> {
      long entry;
      do {
        entry = all.getAsLong();
      } while (entry != Long.MAX_VALUE && without.wasFree(HashRun.numberIf(entry, entry)));
      return entry;
    };
  }

  private LongSupplier merged(List<HashFile> inputs) {
    HashFile.Reader[] readers =
        inputs.stream().map(file -> file.new Reader()).toArray(HashFile.Reader[]::new);
    long[] heads = Arrays.stream(readers).mapToLong(HashFile.Reader::getAsLong).toArray();
    return () -> {
      if (closed) {
        throw new CancellationException();
      }
      int least = 0;
      for (int i = 1; i < heads.length; i++) {
        least = heads[i] < heads[least] ? i : least;
      }
      long entry = heads[least];
      heads[least] = readers[least].getAsLong();
      return entry;
    };
  }

  private synchronized void replace(List<? extends HashRun> inputs, HashFile output) {
    List<HashRun> all = new ArrayList<>(List.of(runs));
    if (all.indexOf(inputs.getFirst()) < unswept) unswept -= inputs.size() - 1;
    all.set(all.indexOf(inputs.getFirst()), output);
    all.removeAll(inputs);
    runs = all.toArray(HashRun[]::new);
  }
}
