package org.crosscut.ledger.store;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Numbers byte strings in order of arrival, first with the numbers that a {@link #sweep} has freed.
 * The records are in {@link Page}s and are found by a {@link HashIndex}. Both are mapped files, but
 * for the last page and the newest hashes.
 *
 * <p>One thread adds. Another that has been handed an {@link Extent} may read its records
 * meanwhile, with no lock. Once it is closed, reading throws {@link Aborted}. In a checkpoint:
 *
 * <pre>
 * Dictionary = seed:u64 end:varint freeFileName:string withheld:bytes cursor:varint records:varint
 *              Pages Prefixes indexedUpTo:varint HashIndex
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

  private static final long TOUCHED_BYTES = 1 << 20;

  private final Scratch scratch;
  private final int recentRecords;
  private final Readers readers = new Readers();
  private final HashIndex index;
  private final Prefixes prefixes = new Prefixes();
  private final Tidier saver = Tidier.urgent("ledger-ids-save", this::tidy);
  private final Pages pages;
  private final MemoKeeper memos;

  /** Held while a page or a table is written. */
  private final Object saving = new Object();

  /** Numbers do not depend on the hash, so each voter may keep its own from clients. */
  private long seed = ThreadLocalRandom.current().nextLong();

  private NumberSet free;

  /** The cursor at which the newest table of hashes began. */
  private int indexedUpTo;

  private volatile Extent extent = new Extent(Holes.NONE, 0);
  private volatile int records;
  private volatile boolean closed;

  /** The hashes of about {@code recentRecords} stay in the heap, at 16 bytes each. */
  public Dictionary(Scratch scratch, int recentRecords) {
    this.scratch = scratch;
    this.recentRecords = recentRecords;
    index = new HashIndex(scratch, readers);
    pages = new Pages(scratch, readers, saver::wake);
    memos = new MemoKeeper(recentRecords, readers, this::extent);
    free = new NumberSet(scratch, new BitSet());
  }

  public Extent extent() {
    return extent;
  }

  /** How many numbers are taken. */
  public int records() {
    return records;
  }

  /** Each record's number, which is the next free one if it is new. */
  public int[] intern(byte[] source, int[] ranges, int count) {
    long[] hashes = new long[count];
    Extent known = extent;
    int[] numbers = find(source, ranges, hashes, known);
    Adding adding = new Adding(known, source);
    try {
      for (int i = 0; i < count; i++) {
        if (numbers[i] < 0) numbers[i] = adding.number(hashes[i], ranges[2 * i], ranges[2 * i + 1]);
      }
    } finally {
      adding.publish();
    }
    afterAdding(known, count);
    return numbers;
  }

  /** One batch's new records. Their pages stay in the heap until it is published. */
  private final class Adding {
    private final Extent known;
    private final byte[] source;
    private final HashTable newest = index.newest();
    private int cursor;
    private int taken = records;
    private @Nullable OpenPage page;

    Adding(Extent known, byte[] source) {
      this.known = known;
      this.source = source;
      cursor = known.cursor();
    }

    int number(long hash, int from, int to) {
      int found = newest.find(hash, added -> !known.has(added) && is(added, from, to));
      if (found >= 0) return found;
      int number = known.holes.next(cursor);
      pageFor(number).put(Lookup.place(number), source, from, to, known.holes);
      if (!known.holes.withholds(source[from])) newest.add(hash, number);
      cursor = number + 1;
      taken++;
      prefixes.add(cursor, source, from, to);
      return number;
    }

    private boolean is(int number, int from, int to) {
      Page its = pages.all()[number >>> Page.RECORD_BITS];
      long cell = its.cell(Lookup.place(number));
      return its.is(cell, its.stemWord(cell, 0), source, from, to);
    }

    private OpenPage pageFor(int number) {
      if (number == MOST_RECORDS) {
        throw new IllegalStateException("a bank can know at most " + MOST_RECORDS + " accounts");
      }
      int at = number >>> Page.RECORD_BITS;
      if (page == null || at != (cursor - 1) >>> Page.RECORD_BITS) {
        page = read(() -> pages.open(at, known));
      }
      return page;
    }

    void publish() {
      extent = known.at(cursor);
      records = taken;
    }
  }

  /**
   * Frees every number that is not in use. Records that begin with one of the {@code withheld}
   * bytes become {@link Tombstone}s, as do all later ones, and are never found again. It takes
   * effect at once, and the files follow in the background. No earlier extent or prefix holds
   * afterwards.
   */
  public void sweep(BitSet inUse, BitSet withheld) {
    Extent before = extent;
    BitSet unused = new BitSet();
    unused.set(0, before.size());
    unused.andNot(inUse);
    BitSet allWithheld = (BitSet) withheld.clone();
    allWithheld.or(before.holes.withheld());
    BitSet changed = pagesWithAny(unused, before);
    if (!allWithheld.equals(before.holes.withheld())) changed.set(0, pages.all().length);
    Holes holes = new Holes(before.size(), unused, allWithheld);
    synchronized (saving) {
      extent = new Extent(holes, 0);
      records = before.size() - unused.cardinality();
      prefixes.sweep(unused);
      pages.sweep(holes, changed);
      index.sweep(holes, !changed.isEmpty());
    }
    indexedUpTo = 0;
    free.delete();
    free = new NumberSet(scratch, unused);
    saver.wake();
  }

  private static BitSet pagesWithAny(BitSet numbers, Extent among) {
    BitSet found = new BitSet();
    for (int at = numbers.nextSetBit(0); at >= 0; at = numbers.nextSetBit(at + 1)) {
      if (among.has(at)) {
        found.set(at >>> Page.RECORD_BITS);
        at |= Page.RECORDS - 1;
      }
    }
    return found;
  }

  /** Whether records with this first byte are tombstones. Any thread may ask. */
  public boolean withholds(int first) {
    return extent.holes.withholds((byte) first);
  }

  /** Each record's number within the extent, or -1. */
  public int[] find(byte[] source, int[] ranges, int count, Extent among) {
    return find(source, ranges, new long[count], among);
  }

  /** The same on the calling thread alone, but a few known records get -1 too. */
  public int[] findMost(byte[] source, int[] ranges, int count, Prefix prefix) {
    return read(() -> {
      // A prefix from before a sweep may reach further, into pages that still spell other records.
      Extent now = extent;
      Extent among = now.at(Math.min(prefix.cursor(), now.cursor()));
      Memo.Finder inFiles = (some, size) -> findMost(source, some, size, among);
      Memo memo = memos.lend(count, among);
      return memo == null
          ? inFiles.find(ranges, count)
          : memo.find(source, ranges, count, among, inFiles);
    });
  }

  private int[] findMost(byte[] source, int[] ranges, int count, Extent among) {
    long[] hashes = new long[count];
    int[] numbers = new int[count];
    hash(source, ranges, 0, count, hashes);
    new Lookup(index.runs(), pages.all(), among, source, ranges)
        .findMost(hashes, 0, count, numbers);
    return numbers;
  }

  boolean hasMemo() {
    return memos.lend(0, extent) != null;
  }

  /** All but the newest records. Any thread may ask. */
  public Prefix prefix() {
    return prefixes.longest();
  }

  /** Whether it has been as the dictionary was that gave this prefix, with no sweep since. */
  public boolean has(Prefix prefix) {
    return prefixes.has(prefix);
  }

  /**
   * It changes with every sweep, and is the same wherever the same records were added and swept.
   */
  public long numbering() {
    return prefixes.ofLastSweep();
  }

  /** A copy of a record. */
  public byte[] get(int number) {
    return read(() -> pages.all()[number >>> Page.RECORD_BITS].get(Lookup.place(number)));
  }

  /** One page's records within the extent. */
  public PageImage image(int page, Extent among) {
    return read(() -> pages.image(page, among));
  }

  /** The same for another process, if a file has it. */
  public Optional<StoredPage> stored(int page, Extent among) {
    return read(() -> pages.stored(page, among));
  }

  /** Whether nothing is being written. */
  public boolean isTidy() {
    return pages.isTidy() && saver.isIdle() && index.isTidy();
  }

  public void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    synchronized (saving) {
      saveFull();
      free.checkpoint(folder, manifest.writeLong(seed).writeVarInt(extent.holes.end()));
      manifest.writeBytes(extent.holes.withheld().toByteArray());
      pages.checkpoint(folder, manifest.writeVarInt(extent.cursor()).writeVarInt(records));
      prefixes.write(manifest);
      manifest.writeVarInt(indexedUpTo);
      index.checkpoint(folder, manifest);
    }
  }

  /** Fills a new dictionary from a checkpoint. Of the records it reads only the newest. */
  public void restore(Path folder, ByteReader manifest) throws IOException {
    seed = manifest.readLong();
    int end = manifest.readVarInt();
    free = new NumberSet(scratch, folder, manifest);
    Holes holes = new Holes(end, free.read(), BitSet.valueOf(manifest.readBytes()));
    extent = new Extent(holes, manifest.readVarInt());
    records = manifest.readVarInt();
    pages.restore(folder, manifest, holes);
    prefixes.read(manifest);
    indexedUpTo = manifest.readVarInt();
    index.restore(folder, manifest, holes);
    for (int next = holes.next(indexedUpTo); next < extent.cursor(); ) {
      indexAgain(next >>> Page.RECORD_BITS);
      next = holes.next((next | (Page.RECORDS - 1)) + 1);
    }
  }

  private void indexAgain(int page) {
    Extent indexed = extent.at(indexedUpTo);
    HashTable newest = index.newest();
    image(page, extent)
        .forEach((place, bytes, from, to) -> {
          int number = page * Page.RECORDS + place;
          if (!indexed.has(number) && !indexed.holes.withholds(bytes[from])) {
            newest.add(ByteHash.of(seed, bytes, from, to), number);
          }
        });
  }

  /** Deletes nothing, since the files may be a last copy. */
  @Override
  public void close() {
    if (!closed) {
      closed = true;
      pages.stop();
      readers.await();
      memos.close();
      saver.close();
      index.close();
      pages.close();
    }
  }

  private int[] find(byte[] source, int[] ranges, long[] hashes, Extent among) {
    int[] numbers = new int[hashes.length];
    Parallel.forRange(
        hashes.length,
        RECORDS_A_TASK,
        (from, to) -> {
          hash(source, ranges, from, to, hashes);
          read(() -> {
            new Lookup(index.runs(), pages.all(), among, source, ranges)
                .find(hashes, from, to, numbers);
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

  /**
   * Touches every page of its files, unless they are larger than {@code mostBytes}, and returns how
   * many bytes that was. A feed comes to each too seldom for the system to keep it, while a round
   * streams gigabytes through the cache (journal/divided-bank.md).
   */
  public long keepCached(long mostBytes) {
    long all = read(() -> mapped().mapToLong(MemorySegment::byteSize).sum());
    if (all > mostBytes) return 0;
    long touched = 0;
    for (int file = 0; file < pages.all().length + index.runs().length; file++) {
      for (long at = 0, step = 1; step > 0; at += step) {
        step = touch(file, at);
        touched += step;
      }
    }
    return touched;
  }

  /** A little at a time, since whoever replaces a file waits for its readers. */
  private long touch(int file, long from) {
    return read(() -> {
      MemorySegment bytes = mapped(file);
      long length = Math.clamp(bytes.byteSize() - from, 0, TOUCHED_BYTES);
      if (length > 0) bytes.asSlice(from, length).load();
      return length;
    });
  }

  private Stream<MemorySegment> mapped() {
    return IntStream.range(0, pages.all().length + index.runs().length).mapToObj(this::mapped);
  }

  /** Pages, and then runs. It is empty for one that is in the heap, or has gone. */
  private MemorySegment mapped(int file) {
    Page[] all = pages.all();
    HashRun[] runs = index.runs();
    if (file < all.length) {
      return all[file] instanceof PageFile page ? page.mapped() : MemorySegment.NULL;
    }
    return file - all.length < runs.length && runs[file - all.length] instanceof HashFile run
        ? run.mapped()
        : MemorySegment.NULL;
  }

  private <T> T read(Supplier<T> reading) {
    return readers.during(() -> {
      if (closed) {
        throw new Aborted("the ledger is being restored or closed");
      }
      return scratch.checked(reading::get);
    });
  }

  /** A table ends before another such batch could make it double. */
  private void afterAdding(Extent before, int batchRecords) {
    int recent = index.newest().size();
    long waiting =
        recent + Math.min(recent / 4, batchRecords) > recentRecords ? index.startTable() : 0;
    if (waiting > 0) indexedUpTo = extent.cursor();
    if (waiting > MAX_WAITING_TABLES) {
      Tidier.attempt("save account ids", this::saveFull);
    } else if (waiting > 0 || fullPages(extent) != fullPages(before)) {
      saver.wake();
    }
  }

  private static int fullPages(Extent of) {
    return of.cursor() >>> Page.RECORD_BITS;
  }

  private void tidy() throws IOException {
    pages.deleteRetired(saving);
    saveFull();
  }

  /** What cannot be saved stays in the heap, for the next time. */
  private void saveFull() throws IOException {
    synchronized (saving) {
      pages.saveBefore(fullPages(extent));
      index.saveFullTables();
    }
  }
}
