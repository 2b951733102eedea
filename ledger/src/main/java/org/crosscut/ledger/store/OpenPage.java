package org.crosscut.ledger.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.crosscut.base.codec.Packed;
import org.jspecify.annotations.Nullable;

/** A page in the heap: the one that is being filled, or a full one on its way to the disk. */
final class OpenPage implements Page {
  private static final int REMEMBERED_STEMS = 1 << 15;

  private final long[] cells = new long[RECORDS];
  private volatile byte[] stems = new byte[Long.BYTES];
  private int stemsEnd;

  /** Where a stem with each hash began last. A miss costs only room. */
  private final int[] recentStems = new int[REMEMBERED_STEMS];

  private int size;
  private @Nullable Path file;
  private int savedSize;

  /** Takes up a page that was saved before it was full. */
  static OpenPage of(PageImage saved, Path file) {
    OpenPage page = new OpenPage();
    saved.forEach((_, record, from, to) -> page.add(record, from, to));
    page.file = file;
    page.savedSize = page.size;
    return page;
  }

  void add(byte[] source, int from, int to) {
    if (to <= from || to - from > MOST_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "a record has 1 to " + MOST_RECORD_BYTES + " bytes, got " + (to - from));
    }
    long digits = 0;
    int stemEnd = to;
    for (int least = Math.max(from + 1, to - MOST_DIGITS);
        stemEnd > least && source[stemEnd - 1] >= '0' && source[stemEnd - 1] <= '9';
        stemEnd--) {
      digits |= (long) (source[stemEnd - 1] - '0') << DIGIT_BITS * (to - stemEnd);
    }
    cells[size++] = (long) stem(source, from, stemEnd, to - from) << STEM_SHIFT | digits;
  }

  private int stem(byte[] source, int from, int to, int recordLength) {
    int slot = (int) ByteHash.of(recordLength, source, from, to) & (REMEMBERED_STEMS - 1);
    int start = recentStems[slot];
    if (start < stemsEnd && hasStem(start, source, from, to, recordLength)) {
      return start;
    }
    start = stemsEnd;
    stemsEnd += STEM_HEAD + to - from;
    if (stemsEnd + Long.BYTES > stems.length) {
      stems = Arrays.copyOf(stems, 2 * stemsEnd + Long.BYTES);
    }
    byte[] into = stems;
    into[start] = (byte) (to - from);
    into[start + 1] = (byte) recordLength;
    System.arraycopy(source, from, into, start + STEM_HEAD, to - from);
    recentStems[slot] = start;
    return start;
  }

  private boolean hasStem(int start, byte[] source, int from, int to, int recordLength) {
    byte[] known = stems;
    int text = start + STEM_HEAD;
    return (known[start + 1] & 0xff) == recordLength
        && Arrays.equals(known, text, text + (known[start] & 0xff), source, from, to);
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public long cell(int place) {
    return cells[place];
  }

  @Override
  public long stemWord(long cell, int offset) {
    return (long) Packed.LONGS.get(stems, (int) (cell >>> STEM_SHIFT) + offset);
  }

  @Override
  public byte[] get(int place) {
    return PageImage.record(stems, (int) (cells[place] >>> STEM_SHIFT), cells[place]);
  }

  @Override
  public PageImage image(int records) {
    return new PageImage(Arrays.copyOf(cells, records), stems);
  }

  /** The caller sees to it that no record is added meanwhile. */
  @Override
  public Path save(Scratch scratch) throws IOException {
    Path before = file;
    if (before != null && savedSize == size) {
      return before;
    }
    PageImage all =
        new PageImage(Arrays.copyOf(cells, size), Arrays.copyOf(stems, stemsEnd + Long.BYTES));
    Path written = PageFile.write(all, scratch);
    file = written;
    savedSize = size;
    if (before != null) {
      Files.deleteIfExists(before);
    }
    return written;
  }
}
