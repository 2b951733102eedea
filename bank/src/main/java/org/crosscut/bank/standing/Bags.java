package org.crosscut.bank.standing;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.crosscut.base.Counts;
import org.crosscut.base.Hoist;
import org.crosscut.base.files.MemorySpill;

/**
 * Numbered bags of records, which many threads fill and one then takes out sorted. A record is a
 * key that is not negative, and one or two more words. Full pages go to a temporary file.
 */
final class Bags implements AutoCloseable {
  private static final int PAGE_RECORDS = 1 << 13;
  private static final int BATCH_RECORDS = 1 << 7;
  private static final int DIGIT_BITS = 11;

  private final int width;
  private final MemorySpill file = new MemorySpill();
  private final Map<Integer, Bag> bags = new ConcurrentHashMap<>();

  /** {@code width} counts the key. */
  Bags(int width) {
    this.width = width;
  }

  private Bag bag(int number) {
    return bags.computeIfAbsent(number, _ -> new Bag());
  }

  private final class Bag {
    final LongArrayList pages = new LongArrayList();
    long[] last = {};
    int words;

    synchronized void add(long[] batch, int from, int to) {
      while (from < to) {
        int count = Math.min(to - from, width * PAGE_RECORDS - words);
        if (words + count > last.length) {
          last = Arrays.copyOf(last, Math.min(width * PAGE_RECORDS, 4 * words + count));
        }
        System.arraycopy(batch, from, last, words, count);
        from += count;
        words += count;
        if (words == width * PAGE_RECORDS) {
          pages.add(file.reserve((long) Long.BYTES * words));
          file.write(pages.getLong(pages.size() - 1), MemorySegment.ofArray(last));
          words = 0;
        }
      }
    }
  }

  /** One thread's way into the bags below some number. */
  final class Filler {
    private final long[] batches;
    private final int[] sizes;

    Filler(int count) {
      batches = new long[count * width * BATCH_RECORDS];
      sizes = new int[count];
    }

    /** The third word is dropped if records have two. */
    void add(int bag, long key, long second, long third) {
      int at = bag * width * BATCH_RECORDS + sizes[bag];
      batches[at] = key;
      batches[at + 1] = second;
      if (width > 2) batches[at + 2] = third;
      sizes[bag] += width;
      if (sizes[bag] == width * BATCH_RECORDS) flush(bag);
    }

    private void flush(int bag) {
      int first = bag * width * BATCH_RECORDS;
      if (sizes[bag] > 0) bag(bag).add(batches, first, first + sizes[bag]);
      sizes[bag] = 0;
    }

    void flush() {
      for (int bag = 0; bag < sizes.length; bag++) flush(bag);
    }
  }

  /** One thread's room for a bag's records. */
  final class Sorted {
    int size;

    /** Ascending, and then the largest long. */
    long[] keys = {};

    // The words after each key.
    long[] seconds = {};
    long[] thirds = {};

    private long[] records = {};
    private int[] order = {};
    private int[] spareOrder = {};

    /** Empties a bag, once all fillers are flushed. */
    void take(int number) {
      Bag bag = bag(number);
      bags.remove(number);
      int page = width * PAGE_RECORDS;
      size = Math.addExact(Math.multiplyExact(bag.pages.size(), page), bag.words) / width;
      if (keys.length <= size) makeRoom(size + size / 8 + 1);
      for (int i = 0; i < bag.pages.size(); i++) {
        long bytes = (long) Long.BYTES * page;
        file.read(bag.pages.getLong(i), MemorySegment.ofArray(records).asSlice(i * bytes, bytes));
      }
      System.arraycopy(bag.last, 0, records, bag.pages.size() * page, bag.words);
      sort();
      gather(size, records, width, 1, order, seconds);
      if (width > 2) gather(size, records, width, 2, order, thirds);
      keys[size] = Long.MAX_VALUE;
    }

    private void makeRoom(int count) {
      // The old arrays may go first.
      records = keys = seconds = new long[0];
      records = new long[Math.multiplyExact(count, width)];
      keys = new long[count];
      seconds = new long[count];
      thirds = new long[width > 2 ? count : 0];
      order = new int[count];
      spareOrder = new int[count];
    }

    /** By digits from the lowest, each of which begins at a bit that varies. */
    private void sort() {
      long varying = 0;
      for (int i = 0; i < size; i++) {
        keys[i] = records[i * width];
        order[i] = i;
        varying |= keys[i] ^ records[0];
      }
      while (varying != 0) {
        int shift = Long.numberOfTrailingZeros(varying);
        varying &= ~((1L << DIGIT_BITS) - 1 << shift);
        deal(size, keys, order, shift, seconds, spareOrder);
        long[] dealtKeys = seconds;
        int[] dealtOrder = spareOrder;
        seconds = keys;
        spareOrder = order;
        keys = dealtKeys;
        order = dealtOrder;
      }
    }
  }

  /** In a loop of its own, the cache's misses overlap. */
  private static void gather(
      int size, long[] records, int width, int word, int[] order, long[] into) {
    Hoist.arrays(records, order, into);
    for (int i = 0; i < size; i++) into[i] = records[order[i] * width + word];
  }

  private static void deal(int size, long[] keys, int[] order, int shift, long[] toKeys, int[] to) {
    int mask = (1 << DIGIT_BITS) - 1;
    int[] next = new int[mask + 1];
    Hoist.arrays(keys, order, toKeys, to);
    for (int i = 0; i < size; i++) next[(int) (keys[i] >>> shift) & mask]++;
    Counts.toStartsInPlace(next);
    for (int i = 0; i < size; i++) {
      int place = next[(int) (keys[i] >>> shift) & mask]++;
      toKeys[place] = keys[i];
      to[place] = order[i];
    }
  }

  @Override
  public void close() {
    file.close();
  }
}
