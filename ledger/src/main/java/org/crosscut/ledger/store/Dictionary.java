package org.crosscut.ledger.store;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.crosscut.base.Aborted;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * Numbers byte strings 0, 1, 2... in order of arrival. The records are in {@link Page}s and are
 * found by a {@link HashIndex}. Both are mapped files, but for the last page and the newest hashes.
 *
 * <p>One thread adds. Another that has been handed a size may read the records below it meanwhile,
 * with no lock. Once it is closed, reading throws {@link Aborted}. In a checkpoint:
 *
 * <pre>
 * Dictionary = seed:u64 count:varint pageFileName:string{count} Prefixes HashIndex
 * </pre>
 *
 * <p>Methods that take many records find record i in {@code source}, from {@code ranges[2 * i]} to
 * {@code ranges[2 * i + 1]}.
 */
public final class Dictionary implements AutoCloseable {
  /** Whole pages, which leaves the highest key of a {@link Run} unused. */
  private static final int MOST_RECORDS = Integer.MAX_VALUE - (Page.RECORDS - 1);

  /** So many that a live batch never waits for a helper, which a round may be starving. */
  private static final int RECORDS_A_TASK = 8192;

  /** Beyond this the thread that adds saves them itself, which bounds memory by slowing it. */
  private static final int MAX_WAITING_TABLES = 2;

  private final Scratch scratch;
  private final int recentRecords;
  private final Readers readers = new Readers();
  private final HashIndex index;
  private final Prefixes prefixes = new Prefixes();
  private final Tidier saver = Tidier.urgent("ledger-ids-save", this::saveFull);

  @SuppressWarnings("MustBeClosedChecker") // close() does.
  private final Arena pageMappings = Arena.ofShared();

  /** Held while a page or a table is written. */
  private final Object saving = new Object();

  /** Numbers do not depend on the hash, so each voter may keep its own from clients. */
  private long seed = ThreadLocalRandom.current().nextLong();

  /** Replaced whole, under this object's lock. */
  private volatile Page[] pages = new Page[0];

  private volatile int size;
  private volatile boolean closed;

  /** The hashes of about {@code recentRecords} stay in the heap, at 16 bytes each. */
  public Dictionary(Scratch scratch, int recentRecords) {
    this.scratch = scratch;
    this.recentRecords = recentRecords;
    index = new HashIndex(scratch, readers);
  }

  public int size() {
    return size;
  }

  /** Each record's number, which is the next one if it is new. */
  public int[] intern(byte[] source, int[] ranges, int count) {
    long[] hashes = new long[count];
    int[] numbers = find(source, ranges, hashes, size);
    HashTable newest = index.newest();
    int known = size;
    int next = known;
    try {
      for (int i = 0; i < count; i++) {
        if (numbers[i] < 0) {
          int from = ranges[2 * i];
          int to = ranges[2 * i + 1];
          numbers[i] =
              newest.find(hashes[i], added -> added >= known && is(added, source, from, to));
          if (numbers[i] < 0) {
            openPage(next).add(source, from, to);
            newest.add(hashes[i], next);
            numbers[i] = next++;
            prefixes.add(next, source, from, to);
          }
        }
      }
    } finally {
      size = next;
    }
    afterAdding(known, count);
    return numbers;
  }

  /** Each record's number among the first {@code limit}, or -1. */
  public int[] find(byte[] source, int[] ranges, int count, int limit) {
    return find(source, ranges, new long[count], limit);
  }

  /** The same on the calling thread alone, but a few known records get -1 too. */
  public int[] findMost(byte[] source, int[] ranges, int count, Prefix among) {
    long[] hashes = new long[count];
    int[] numbers = new int[count];
    hash(source, ranges, 0, count, hashes);
    return read(() -> {
      new Lookup(index.runs(), pages, among.size(), source, ranges)
          .findMost(hashes, 0, count, numbers);
      return numbers;
    });
  }

  /** All but the newest records. Any thread may ask. */
  public Prefix prefix() {
    return prefixes.longest();
  }

  /** Whether it begins as the dictionary did that gave this prefix. */
  public boolean has(Prefix prefix) {
    return prefixes.has(prefix);
  }

  /** A copy of a record. */
  public byte[] get(int number) {
    return read(() -> pages[number >>> Page.RECORD_BITS].get(Lookup.place(number)));
  }

  /** One page's records among the first {@code limit}. */
  public PageImage image(int page, int limit) {
    return read(() -> pages[page].image(Math.min(Page.RECORDS, limit - page * Page.RECORDS)));
  }

  /** Whether nothing is being written. */
  public boolean isTidy() {
    return saver.isIdle() && index.isTidy();
  }

  public void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    synchronized (saving) {
      saveFull();
      manifest.writeLong(seed).writeVarInt(pages.length);
      for (Page page : pages) {
        manifest.writeString(Scratch.share(page.save(scratch), folder));
      }
      prefixes.write(manifest);
      index.checkpoint(folder, manifest);
    }
  }

  /** Fills a new dictionary from a checkpoint. Of the records it reads only the newest. */
  public void restore(Path folder, ByteReader manifest) throws IOException {
    seed = manifest.readLong();
    Page[] saved = new Page[manifest.readVarInt()];
    int records = 0;
    for (int page = 0; page < saved.length; page++) {
      Path path = scratch.adopt(folder, manifest.readString());
      boolean last = page == saved.length - 1;
      saved[page] = last ? takeUp(path) : new PageFile(path, pageMappings);
      records += saved[page].size();
    }
    pages = saved;
    size = records;
    prefixes.read(manifest);
    int indexed = index.restore(folder, manifest);
    HashTable newest = index.newest();
    for (int page = indexed >>> Page.RECORD_BITS; page < saved.length; page++) {
      int first = page * Page.RECORDS;
      saved[page]
          .image(saved[page].size())
          .forEach((at, bytes, from, to) -> {
            if (first + at >= indexed) {
              newest.add(ByteHash.of(seed, bytes, from, to), first + at);
            }
          });
    }
  }

  /** The last page's file may be replaced, so it is not left mapped. */
  private static OpenPage takeUp(Path path) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      PageFile file = new PageFile(path, arena);
      return OpenPage.of(file.image(file.size()), path);
    }
  }

  /** Deletes nothing, since the files may be a last copy. */
  @Override
  public void close() {
    if (!closed) {
      closed = true;
      readers.await();
      saver.close();
      index.close();
      pageMappings.close();
    }
  }

  private int[] find(byte[] source, int[] ranges, long[] hashes, int limit) {
    int[] numbers = new int[hashes.length];
    Parallel.forRange(
        hashes.length,
        RECORDS_A_TASK,
        (from, to) -> {
          hash(source, ranges, from, to, hashes);
          read(() -> {
            new Lookup(index.runs(), pages, limit, source, ranges).find(hashes, from, to, numbers);
            return numbers;
          });
        });
    return numbers;
  }

  private void hash(byte[] source, int[] ranges, int from, int to, long[] hashes) {
    for (int i = from; i < to; i++) {
      hashes[i] = ByteHash.of(seed, source, ranges[2 * i], ranges[2 * i + 1]);
    }
  }

  private <T> T read(Supplier<T> reading) {
    return readers.during(() -> {
      if (closed) {
        throw new Aborted("the ledger is being restored or closed");
      }
      return scratch.checked(reading::get);
    });
  }

  /** For a record of the present batch, which is still in the heap. */
  private boolean is(int number, byte[] source, int from, int to) {
    Page page = pages[number >>> Page.RECORD_BITS];
    long cell = page.cell(Lookup.place(number));
    return page.is(cell, page.stemWord(cell, 0), source, from, to);
  }

  private OpenPage openPage(int number) {
    if (number == MOST_RECORDS) {
      throw new IllegalStateException("a bank can know at most " + MOST_RECORDS + " accounts");
    }
    if (number >>> Page.RECORD_BITS == pages.length) {
      setPage(pages.length, new OpenPage());
    }
    return (OpenPage) pages[number >>> Page.RECORD_BITS];
  }

  private synchronized void setPage(int at, Page page) {
    Page[] changed = Arrays.copyOf(pages, Math.max(pages.length, at + 1));
    changed[at] = page;
    pages = changed;
  }

  /** A table ends before another such batch could make it double. */
  private void afterAdding(int sizeBefore, int batchRecords) {
    int recent = index.newest().size();
    long waiting =
        recent + Math.min(recent / 4, batchRecords) > recentRecords ? index.startTable() : 0;
    if (waiting > MAX_WAITING_TABLES) {
      Tidier.attempt("save account ids", this::saveFull);
    } else if (waiting > 0 || size >>> Page.RECORD_BITS != sizeBefore >>> Page.RECORD_BITS) {
      saver.wake();
    }
  }

  /** What cannot be saved stays in the heap, for the next time. */
  private void saveFull() throws IOException {
    synchronized (saving) {
      for (int at = 0, full = size >>> Page.RECORD_BITS; at < full; at++) {
        if (pages[at] instanceof OpenPage page) {
          setPage(at, new PageFile(page.save(scratch), pageMappings));
        }
      }
      index.saveFullTables();
    }
  }
}
