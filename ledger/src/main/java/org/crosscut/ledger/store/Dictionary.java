package org.crosscut.ledger.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.codec.ByteReader;
import org.crosscut.graph.codec.ByteWriter;

/**
 * Numbers byte strings 0, 1, 2... in order of arrival, with no object for each.
 *
 * <p>One thread adds. Another that has been handed a size may read the records below it meanwhile,
 * with no lock. The index is split into stripes that grow one at a time, so that no single addition
 * rehashes a hundred million records. A checkpoint holds the {@link Page}s and not the index:
 *
 * <pre>
 * Dictionary = count:varint pageFileName:string{count}
 * </pre>
 */
public final class Dictionary {
  private static final int STRIPE_BITS = 8;
  private static final int FIRST_STRIPE_SLOTS = 8;

  /** Few enough that what one step fetches is still in the nearest cache for the next. */
  private static final int RECORDS_A_STAGE = 256;

  /** So many that a live batch never waits for a helper, which a round may be starving. */
  private static final int RECORDS_A_TASK = 8192;

  private final int keyBytes;

  /** Numbers do not depend on the hash, so each process may keep its own from clients. */
  private final long seed = ThreadLocalRandom.current().nextLong();

  /** Open addressing. A slot is 0, or the hash's low half above the record's number plus one. */
  private final AtomicReferenceArray<long[]> stripes = new AtomicReferenceArray<>(1 << STRIPE_BITS);

  private final int[] stripeSizes = new int[1 << STRIPE_BITS];
  private volatile Page[] pages = new Page[0];
  private int size;

  /** Java has no prefetch, so loads stand in for it, and storing their sum keeps them alive. */
  @SuppressWarnings("UnusedVariable")
  private int prefetched;

  /** A record is known by its first {@code keyBytes} bytes, or by all if it has fewer. */
  public Dictionary(int keyBytes) {
    this.keyBytes = keyBytes;
    for (int stripe = 0; stripe < stripes.length(); stripe++) {
      stripes.set(stripe, new long[FIRST_STRIPE_SLOTS]);
    }
  }

  public int size() {
    return size;
  }

  /** The number of the record with the same key, which is this record if there was none. */
  public int intern(byte[] source, int from, int to) {
    int keyEnd = keyEnd(from, to);
    long hash = ByteHash.of(seed, source, from, keyEnd);
    int id = find(hash, source, from, keyEnd, size);
    if (id >= 0) {
      return id;
    }
    if (size % Page.RECORDS == 0) {
      addPage(new Page());
    }
    pageOf(size).add(source, from, to);
    return index(hash);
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
          for (int first = from; first < to; first += RECORDS_A_STAGE) {
            findAll(source, ranges, first, Math.min(RECORDS_A_STAGE, to - first), ids);
          }
        });
    for (int i = 0; i < count; i++) {
      if (ids[i] < 0) {
        ids[i] = intern(source, ranges[2 * i], ranges[2 * i + 1]);
      }
    }
    return ids;
  }

  /**
   * Gives each of some records its number, or -1 if it is new or shares its hash with another.
   *
   * <p>A look-up is three cache misses, each waiting for the one before: slot, offset, bytes.
   * Taking each step for all records before the next lets the processor overlap their misses.
   */
  private void findAll(byte[] source, int[] ranges, int first, int count, int[] ids) {
    if (size == 0) {
      Arrays.fill(ids, first, first + count, -1);
      return;
    }
    Page[] known = pages;
    long[] hashes = new long[count];
    int[] starts = new int[count];
    for (int i = 0, at = 2 * first; i < count; i++, at += 2) {
      hashes[i] = ByteHash.of(seed, source, ranges[at], keyEnd(ranges[at], ranges[at + 1]));
    }
    int touched = 0;
    for (long hash : hashes) {
      long[] slots = stripes.getPlain(stripeOf(hash));
      touched += (int) slots[(int) hash & (slots.length - 1)];
    }
    for (int i = 0; i < count; i++) {
      ids[first + i] = likelyId(hashes[i]);
    }
    for (int i = 0; i < count; i++) {
      starts[i] = known[ids[first + i] >>> Page.RECORD_BITS].start(ids[first + i]);
    }
    for (int i = 0; i < count; i++) {
      touched += known[ids[first + i] >>> Page.RECORD_BITS].bytes()[starts[i]];
    }
    prefetched = touched;
    for (int i = first; i < first + count; i++) {
      if (!hasKey(ids[i], source, ranges[2 * i], keyEnd(ranges[2 * i], ranges[2 * i + 1]))) {
        ids[i] = -1;
      }
    }
  }

  private boolean hasKey(int id, byte[] key, int from, int to) {
    Page page = pageOf(id);
    int start = page.start(id);
    return Arrays.equals(page.bytes(), start, keyEnd(start, page.end(id)), key, from, to);
  }

  /** The first record with this hash, or else record 0. */
  private int likelyId(long hash) {
    long[] slots = stripes.get(stripeOf(hash));
    int mask = slots.length - 1;
    for (int at = (int) hash & mask; slots[at] != 0; at = (at + 1) & mask) {
      if ((int) (slots[at] >>> Integer.SIZE) == (int) hash) {
        return (int) slots[at] - 1;
      }
    }
    return 0;
  }

  /** The number of the record with this key among the first {@code limit}, or -1. */
  public int find(byte[] key, int limit) {
    return find(ByteHash.of(seed, key, 0, key.length), key, 0, key.length, limit);
  }

  /** A copy of a record, less its first {@code skip} bytes. */
  public byte[] get(int id, int skip) {
    Page page = pageOf(id);
    return Arrays.copyOfRange(page.bytes(), page.start(id) + skip, page.end(id));
  }

  public int firstByte(int id) {
    Page page = pageOf(id);
    return page.bytes()[page.start(id)] & 0xff;
  }

  /** The hash of what {@link #get} would return. */
  public long hash(int id, int skip, Hasher hasher) {
    Page page = pageOf(id);
    return hasher.hash(page.bytes(), page.start(id) + skip, page.end(id));
  }

  public void checkpoint(Scratch scratch, Path folder, ByteWriter manifest) throws IOException {
    manifest.writeVarInt(pages.length);
    for (Page page : pages) {
      manifest.writeString(Scratch.share(page.save(scratch), folder));
    }
  }

  /** Fills a new dictionary from a checkpoint. */
  public void restore(Scratch scratch, Path folder, ByteReader manifest) throws IOException {
    for (int left = manifest.readVarInt(); left > 0; left--) {
      Page page = Page.read(scratch.adopt(folder, manifest.readString()));
      addPage(page);
      for (int id = 0; id < page.size(); id++) {
        int from = page.start(id);
        index(ByteHash.of(seed, page.bytes(), from, keyEnd(from, page.end(id))));
      }
    }
  }

  /** Removes the scratch files of a dictionary that is no longer wanted. */
  public void deleteFiles() throws IOException {
    for (Page page : pages) {
      page.deleteFile();
    }
  }

  private int find(long hash, byte[] key, int from, int to, int limit) {
    long[] slots = stripes.get(stripeOf(hash));
    int mask = slots.length - 1;
    for (int at = (int) hash & mask; slots[at] != 0; at = (at + 1) & mask) {
      long slot = slots[at];
      int id = (int) slot - 1;
      if ((int) (slot >>> Integer.SIZE) == (int) hash && id < limit && hasKey(id, key, from, to)) {
        return id;
      }
    }
    return -1;
  }

  /** Gives the next number to the record with this hash. */
  private int index(long hash) {
    int stripe = stripeOf(hash);
    long[] slots = stripes.get(stripe);
    if (++stripeSizes[stripe] > slots.length / 4 * 3) {
      long[] grown = new long[2 * slots.length];
      for (long slot : slots) {
        if (slot != 0) {
          place(grown, slot);
        }
      }
      stripes.set(stripe, grown);
      slots = grown;
    }
    size = Math.incrementExact(size);
    place(slots, hash << Integer.SIZE | size);
    return size - 1;
  }

  private static void place(long[] slots, long slot) {
    int mask = slots.length - 1;
    int at = (int) (slot >>> Integer.SIZE) & mask;
    while (slots[at] != 0) {
      at = (at + 1) & mask;
    }
    slots[at] = slot;
  }

  private void addPage(Page page) {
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

  private static int stripeOf(long hash) {
    return (int) (hash >>> (Long.SIZE - STRIPE_BITS));
  }
}
