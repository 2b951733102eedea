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
  private boolean isSaved;

  /** A copy with no trace of the image's holes, nor of what is withheld. */
  static OpenPage of(PageImage image, Holes holes) {
    OpenPage page = new OpenPage();
    page.size = image.cells().length;
    Arrays.fill(page.cells, 0, page.size, HOLE);
    image.forEach((place, record, from, to) -> page.put(place, record, from, to, holes));
    return page;
  }

  /** Fills a hole, or the place after the last. */
  void put(int place, byte[] source, int from, int to, Holes holes) {
    if (from < to && holes.withholds(source[from])) {
      byte[] stone = Tombstone.of(source, from, to);
      put(place, stone, 0, stone.length);
    } else {
      put(place, source, from, to);
    }
  }

  private void put(int place, byte[] source, int from, int to) {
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
    cells[place] = (long) stem(source, from, stemEnd, to - from) << STEM_SHIFT | digits;
    size = Math.max(size, place + 1);
    isSaved = false;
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
    if (cells[place] == HOLE) return new byte[0];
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
    if (before != null && isSaved) {
      return before;
    }
    PageImage all =
        new PageImage(Arrays.copyOf(cells, size), Arrays.copyOf(stems, stemsEnd + Long.BYTES));
    Path written = PageFile.write(all, scratch);
    file = written;
    isSaved = true;
    if (before != null) {
      Files.deleteIfExists(before);
    }
    return written;
  }

  @Override
  public void close() {}

  @Override
  public void delete() throws IOException {
    if (file != null) Files.deleteIfExists(file);
  }
}
