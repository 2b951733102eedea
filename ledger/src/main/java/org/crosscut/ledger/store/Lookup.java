package org.crosscut.ledger.store;

import java.util.Arrays;

/**
 * One thread's search for records within an extent of a dictionary.
 *
 * <p>A look-up is two or three cache misses, each waiting for the one before. So it goes in
 * <em>stages</em>: taking each step for all of a stage's records before the next lets the processor
 * overlap their misses. A record that is found is its own proof, so that path checks no checksum.
 * One is said to be absent only on the word of checked bytes.
 */
final class Lookup {
  /** Few enough that what one step fetches is still in the nearest cache for the next. */
  private static final int STAGE = 256;

  private final HashRun[] runs;
  private final Page[] pages;
  private final Extent extent;
  private final byte[] source;
  private final int[] ranges;

  /** Java has no prefetch, so loads stand in for it, and storing their sum keeps them alive. */
  @SuppressWarnings("UnusedVariable")
  private static long prefetched;

  Lookup(HashRun[] runs, Page[] pages, Extent extent, byte[] source, int[] ranges) {
    this.runs = runs;
    this.pages = pages;
    this.extent = extent;
    this.source = source;
    this.ranges = ranges;
  }

  /** Sets each record's number, or -1, for a range of the records. */
  void find(long[] hashes, int from, int to, int[] numbers) {
    for (int first = from; first < to; first += STAGE) {
      int end = Math.min(to, first + STAGE);
      findMost(hashes, first, end, numbers);
      for (int i = first; i < end; i++) {
        if (numbers[i] < 0) numbers[i] = search(hashes[i], ranges[2 * i], ranges[2 * i + 1]);
      }
    }
  }

  /** The same, but -1 proves nothing. */
  void findMost(long[] hashes, int from, int to, int[] numbers) {
    int[] open = new int[Math.min(STAGE, to - from)];
    long[] cells = new long[open.length];
    long[] heads = new long[open.length];
    long touched = 0;
    for (int first = from; first < to; first += STAGE) {
      int end = Math.min(to, first + STAGE);
      touched += guess(hashes, first, end, numbers, open);
      for (int i = first; i < end; i++) {
        if (!mayBe(numbers[i], ranges[2 * i])) numbers[i] = -1;
      }
      for (int i = first; i < end; i++) {
        cells[i - first] = numbers[i] < 0 ? 0 : pageOf(numbers[i]).cell(place(numbers[i]));
      }
      for (int i = first; i < end; i++) {
        heads[i - first] = numbers[i] < 0 ? 0 : pageOf(numbers[i]).stemWord(cells[i - first], 0);
      }
      confirm(first, end, numbers, cells, heads);
    }
    prefetched = touched;
  }

  /** The oldest run comes first, as it is the largest and has the busiest accounts. */
  private long guess(long[] hashes, int first, int end, int[] numbers, int[] open) {
    int left = end - first;
    for (int i = 0; i < left; i++) {
      open[i] = first + i;
    }
    long touched = 0;
    for (HashRun run : runs) {
      touched += run.touch(hashes, open, left);
      run.guess(hashes, open, left, numbers);
      int asked = left;
      left = 0;
      for (int i = 0; i < asked; i++) {
        open[left] = open[i];
        left += numbers[open[i]] >>> 31;
      }
    }
    return touched;
  }

  private void confirm(int first, int end, int[] numbers, long[] cells, long[] heads) {
    for (int i = first; i < end; i++) {
      int from = ranges[2 * i];
      int to = ranges[2 * i + 1];
      if (numbers[i] >= 0
          && !pageOf(numbers[i]).is(cells[i - first], heads[i - first], source, from, to)) {
        numbers[i] = -1;
      }
    }
  }

  private int search(long hash, int from, int to) {
    int found = -1;
    for (int run = 0; run < runs.length && found < 0; run++) {
      found = runs[run].find(hash, number -> mayBe(number, from) && is(number, from, to));
    }
    return found;
  }

  /** Hashes and pages may still have what a sweep has taken. */
  private boolean mayBe(int number, int from) {
    return extent.has(number) && !extent.holes.withholds(source[from]);
  }

  private boolean is(int number, int from, int to) {
    byte[] record = pageOf(number).get(place(number));
    return Arrays.equals(record, 0, record.length, source, from, to);
  }

  private Page pageOf(int number) {
    return pages[number >>> Page.RECORD_BITS];
  }

  static int place(int number) {
    return number & (Page.RECORDS - 1);
  }
}
