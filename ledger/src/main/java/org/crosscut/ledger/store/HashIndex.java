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

/**
 * A dictionary's {@link HashRun}s, oldest first: a few files, each at least four times as large as
 * all after it, and then tables in the heap. A checkpoint holds only the files:
 *
 * <pre>
 * HashIndex = count:varint fileName:string{count}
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
    manifest.writeVarInt(files().size());
    for (HashFile file : files()) {
      manifest.writeString(Scratch.share(file.path(), folder));
    }
  }

  /** Fills a new index from a checkpoint, and says how many of the first records it then has. */
  synchronized int restore(Path folder, ByteReader manifest) throws IOException {
    for (int left = manifest.readVarInt(); left > 0; left--) {
      HashRun[] more = Arrays.copyOf(runs, runs.length + 1);
      more[runs.length - 1] = HashFile.open(scratch.adopt(folder, manifest.readString()));
      more[runs.length] = newest;
      runs = more;
    }
    return files().stream().mapToInt(HashFile::size).sum();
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
    List<HashFile> files = files();
    int first = files.size();
    long newer = 0;
    for (int i = files.size() - 1; i >= 0; i--) {
      first = files.get(i).size() < SIZE_RATIO * newer ? i : first;
      newer += files.get(i).size();
    }
    List<HashFile> inputs = files.subList(first, files.size());
    if (!inputs.isEmpty()
        && scratch.hasRoomFor(inputs.stream().mapToLong(HashFile::fileBytes).sum())) {
      int size = inputs.stream().mapToInt(HashFile::size).sum();
      replace(inputs, scratch.checked(() -> HashFile.write(size, merged(inputs), scratch)));
      readers.await();
      for (HashFile input : inputs) {
        input.delete();
      }
    }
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
    all.set(all.indexOf(inputs.getFirst()), output);
    all.removeAll(inputs);
    runs = all.toArray(HashRun[]::new);
  }
}
