package org.crosscut.ledger.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * Numbers byte strings 0, 1, 2... in order of arrival, with no object for each.
 *
 * <p>One thread adds. Another that has been handed a size may read the records below it meanwhile,
 * with no lock. A checkpoint holds the {@link Page}s and not the {@link Index}:
 *
 * <pre>
 * Dictionary = count:varint pageFileName:string{count}
 * </pre>
 *
 * <p>Records lie anywhere in memory, and a look-up is two cache misses, each waiting for the one
 * before. So work on many records goes in <em>stages</em>: taking each step for all of a stage's
 * records before the next lets the processor overlap their misses.
 */
public final class Dictionary {
  /** Few enough that what one step fetches is still in the nearest cache for the next. */
  private static final int RECORDS_A_STAGE = 256;

  /** So many that a live batch never waits for a helper, which a round may be starving. */
  private static final int RECORDS_A_TASK = 8192;

  /** Room for a stage of records of the usual length. */
  private static final int BYTES_A_RECORD = 24;

  private final int keyBytes;

  /** Numbers do not depend on the hash, so each process may keep its own from clients. */
  private final long seed = ThreadLocalRandom.current().nextLong();

  /** For the thread that adds. */
  private final byte[] ownBuffer = new byte[Page.ROOM];

  private volatile Page[] pages = new Page[0];
  private Index index = new Index(0, this::hashes);
  private int size;
  private long fullPagesBytes;

  /** Java has no prefetch, so loads stand in for it, and storing their sum keeps them alive. */
  @SuppressWarnings("UnusedVariable")
  private int prefetched;

  /** A record is known by its first {@code keyBytes} bytes, or by all if it has fewer. */
  public Dictionary(int keyBytes) {
    this.keyBytes = keyBytes;
  }

  public int size() {
    return size;
  }

  /** About how much heap it holds. For the thread that adds. */
  public long heapBytes() {
    return index.heapBytes() + fullPagesBytes + (size == 0 ? 0 : pageOf(size - 1).heapBytes());
  }

  /** The number of the record with the same key, which is this record if there was none. */
  public int intern(byte[] source, int from, int to) {
    long hash = hash(source, from, to);
    int id = index.find(hash, known -> hasKey(known, source, from, to, ownBuffer));
    if (id >= 0) {
      return id;
    }
    if (size % Page.RECORDS == 0) {
      addPage(new Page());
    }
    id = size;
    pageOf(id).add(source, from, to);
    size = Math.incrementExact(size);
    index.add(hash, id);
    return id;
  }

  /**
   * Interns records in order. Record i is the range of {@code source} from {@code ranges[2 * i]} to
   * {@code ranges[2 * i + 1]}. Most are known already, and those are looked up first, on several
   * threads if there are many.
   */
  public int[] internAll(byte[] source, int[] ranges, int count) {
    int[] ids = new int[count];
    Parallel.forRange(
        count,
        RECORDS_A_TASK,
        (from, to) -> {
          int[] guesses = guessAll(source, ranges, from, to);
          Arrays.fill(ids, from, to, -1);
          forEach(
              guesses,
              0,
              (place, buffer, start, end) -> {
                int i = from + place;
                if (sameKey(buffer, start, end, source, ranges[2 * i], ranges[2 * i + 1])) {
                  ids[i] = guesses[place];
                }
              });
        });
    for (int i = 0; i < count; i++) {
      if (ids[i] < 0) {
        ids[i] = intern(source, ranges[2 * i], ranges[2 * i + 1]);
      }
    }
    return ids;
  }

  /** For each record, the first that the index offers, or else record 0 if there is one. */
  private int[] guessAll(byte[] source, int[] ranges, int from, int to) {
    int[] guesses = new int[size == 0 ? 0 : to - from];
    for (int first = 0; first < guesses.length; first += RECORDS_A_STAGE) {
      long[] hashes = new long[Math.min(RECORDS_A_STAGE, guesses.length - first)];
      for (int i = 0, at = 2 * (from + first); i < hashes.length; i++, at += 2) {
        hashes[i] = hash(source, ranges[at], ranges[at + 1]);
      }
      prefetched = index.touch(hashes);
      for (int i = 0; i < hashes.length; i++) {
        guesses[first + i] = Math.max(0, index.find(hashes[i], _ -> true));
      }
    }
    return guesses;
  }

  /** The number of the record with this key among the first {@code limit}, or -1. */
  public int find(byte[] key, int limit) {
    byte[] buffer = new byte[Page.ROOM];
    return index.find(
        hash(key, 0, key.length), id -> id < limit && hasKey(id, key, 0, key.length, buffer));
  }

  /** A copy of a record, less its first {@code skip} bytes. */
  public byte[] get(int id, int skip) {
    byte[] buffer = new byte[Page.ROOM];
    return Arrays.copyOfRange(buffer, skip, copy(id, buffer));
  }

  public int firstByte(int id) {
    return pageOf(id).firstByte(id);
  }

  /** Visits the given records in order, less their first {@code skip} bytes. */
  public void forEach(int[] ids, int skip, Visitor visitor) {
    int stage = Math.min(ids.length, RECORDS_A_STAGE);
    byte[] buffer = new byte[stage * BYTES_A_RECORD + Page.ROOM];
    int[] starts = new int[stage + 1];
    long[] cells = new long[stage];
    Page[] known = pages;
    for (int first = 0, count; first < ids.length; first += count) {
      int most = Math.min(stage, ids.length - first);
      for (int i = 0; i < most; i++) {
        cells[i] = known[ids[first + i] >>> Page.RECORD_BITS].cell(ids[first + i]);
      }
      for (count = 0; count < most && starts[count] + Page.ROOM <= buffer.length; count++) {
        Page page = known[ids[first + count] >>> Page.RECORD_BITS];
        starts[count + 1] = page.copy(cells[count], buffer, starts[count]);
      }
      for (int i = 0; i < count; i++) {
        visitor.visit(first + i, buffer, starts[i] + skip, starts[i + 1]);
      }
    }
  }

  /** One page's records among the first {@code limit}. */
  public PageImage image(int page, int limit) {
    return pages[page].image(Math.min(Page.RECORDS, limit - page * Page.RECORDS));
  }

  public void checkpoint(Scratch scratch, Path folder, ByteWriter manifest) throws IOException {
    manifest.writeVarInt(pages.length);
    for (Page page : pages) {
      manifest.writeString(Scratch.share(page.save(scratch), folder));
    }
  }

  /** Fills a new dictionary from a checkpoint. */
  public void restore(Scratch scratch, Path folder, ByteReader manifest) throws IOException {
    restore(scratch, folder, manifest, HeapWatch.NONE);
  }

  /** The same, telling the watch after each page what those so far will take with their index. */
  public void restore(Scratch scratch, Path folder, ByteReader manifest, HeapWatch watch)
      throws IOException {
    for (int all = manifest.readVarInt(); pages.length < all; ) {
      Page page = Page.read(scratch.adopt(folder, manifest.readString()));
      addPage(page);
      size = Math.addExact(size, page.size());
      long heldBytes = fullPagesBytes + page.heapBytes() + Index.heapBytes(size);
      watch.check(heldBytes, heldBytes / pages.length * all);
    }
    index = new Index(size, this::hashes);
    for (int first = 0; first < size; ) {
      int end = first + Math.min(RECORDS_A_STAGE, size - first);
      long[] hashes = hashes(IntStream.range(first, end).toArray());
      prefetched = index.touch(hashes);
      for (long hash : hashes) {
        index.add(hash, first++);
      }
    }
  }

  /** Removes the scratch files of a dictionary that is no longer wanted. */
  public void deleteFiles() throws IOException {
    for (Page page : pages) {
      page.deleteFile();
    }
  }

  private int copy(int id, byte[] buffer) {
    Page page = pageOf(id);
    return page.copy(page.cell(id), buffer, 0);
  }

  private boolean hasKey(int id, byte[] source, int from, int to, byte[] buffer) {
    return sameKey(buffer, 0, copy(id, buffer), source, from, to);
  }

  private boolean sameKey(byte[] one, int start, int end, byte[] other, int from, int to) {
    return Arrays.equals(one, start, keyEnd(start, end), other, from, keyEnd(from, to));
  }

  private long[] hashes(int[] ids) {
    long[] hashes = new long[ids.length];
    forEach(ids, 0, (i, buffer, from, to) -> hashes[i] = hash(buffer, from, to));
    return hashes;
  }

  private long hash(byte[] source, int from, int to) {
    return ByteHash.of(seed, source, from, keyEnd(from, to));
  }

  private void addPage(Page page) {
    fullPagesBytes += size == 0 ? 0 : pageOf(size - 1).heapBytes();
    Page[] more = Arrays.copyOf(pages, pages.length + 1);
    more[more.length - 1] = page;
    pages = more;
  }

  private Page pageOf(int id) {
    return pages[id >>> Page.RECORD_BITS];
  }

  private int keyEnd(int from, int to) {
    return from + Math.min(keyBytes, to - from);
  }
}
