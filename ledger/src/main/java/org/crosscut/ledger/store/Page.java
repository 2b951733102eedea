package org.crosscut.ledger.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.Packed;
import org.jspecify.annotations.Nullable;

/**
 * Up to 65,536 of a dictionary's records. A full page never changes, so a checkpoint writes only
 * what is new. Version 1:
 *
 * <pre>
 * Page = Envelope(record:bytes*)
 * </pre>
 *
 * <p>In memory a record is a <em>stem</em> and up to ten digits that end it. Account numbers share
 * a few stems, and so take eight bytes each. Any other record takes ten more than its length.
 */
final class Page {
  static final int RECORD_BITS = 16;
  static final int RECORDS = 1 << RECORD_BITS;

  private static final String FORMAT = "crosscut.page";
  private static final int VERSION = 1;
  private static final int MOST_DIGITS = 10;
  private static final int DIGIT_BITS = 4;
  private static final int STEM_SHIFT = MOST_DIGITS * DIGIT_BITS;

  /** A stem begins with its own length and its records'. */
  private static final int STEM_HEAD = 2;

  /** So that the stems of a full page lie within the 24 bits that a cell has for them. */
  private static final int MOST_RECORD_BYTES =
      (1 << Long.SIZE - STEM_SHIFT - RECORD_BITS) - STEM_HEAD;

  /** The most bytes that {@link #copy} writes. */
  static final int ROOM = MOST_RECORD_BYTES + Long.BYTES;

  private static final int REMEMBERED_STEMS = 1 << 15;

  /** As set in a node's options. */
  private static final long HEAP_REGION_BYTES = 8 << 20;

  /** Where a record's stem begins, above its digits, the last of which is lowest. */
  private final long[] cells = new long[RECORDS];

  /** They are read eight bytes at a time, so that many more follow the last. */
  private volatile byte[] stems = new byte[0];

  private int stemsEnd;

  /** Until the page is full, where a stem with each hash began last. A miss costs only room. */
  private int[] recentStems = new int[REMEMBERED_STEMS];

  private int size;
  private @Nullable Path file;
  private int savedSize;

  static Page read(Path file) throws IOException {
    byte[] sealed = Files.readAllBytes(file);
    ByteReader in = Envelope.read(file, FORMAT, VERSION, sealed);
    Page page = new Page();
    while (in.remaining() > 0) {
      int length = in.readVarInt();
      in.skip(length);
      page.add(sealed, in.position() - length, in.position());
    }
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
    if (size == RECORDS) {
      stems = Arrays.copyOf(stems, stemsEnd + Long.BYTES);
      recentStems = new int[0];
    }
  }

  private int stem(byte[] source, int from, int to, int recordLength) {
    int slot = (int) ByteHash.of(recordLength, source, from, to) & (REMEMBERED_STEMS - 1);
    int start = recentStems[slot];
    if (start < stemsEnd
        && (stems[start + 1] & 0xff) == recordLength
        && Arrays.equals(
            stems,
            start + STEM_HEAD,
            start + STEM_HEAD + (stems[start] & 0xff),
            source,
            from,
            to)) {
      return start;
    }
    start = stemsEnd;
    stemsEnd += STEM_HEAD + to - from;
    if (stemsEnd + Long.BYTES > stems.length) {
      stems = Arrays.copyOf(stems, 2 * stemsEnd + Long.BYTES);
    }
    stems[start] = (byte) (to - from);
    stems[start + 1] = (byte) recordLength;
    System.arraycopy(source, from, stems, start + STEM_HEAD, to - from);
    recentStems[slot] = start;
    return start;
  }

  int size() {
    return size;
  }

  long heapBytes() {
    // The collector gives an array of half a region or more whole regions to itself.
    long stemBytes =
        2L * stems.length < HEAP_REGION_BYTES
            ? stems.length
            : Math.ceilDiv(stems.length, HEAP_REGION_BYTES) * HEAP_REGION_BYTES;
    return stemBytes + (long) Long.BYTES * cells.length + (long) Integer.BYTES * recentStems.length;
  }

  /** A record's first byte, which is always in its stem. */
  int firstByte(int id) {
    return stems[(int) (cell(id) >>> STEM_SHIFT) + STEM_HEAD] & 0xff;
  }

  /** What {@link #copy} needs to know of a record. */
  long cell(int id) {
    return cells[id & (RECORDS - 1)];
  }

  /** Writes a record where there is {@link #ROOM} for one, and returns where it ends. */
  int copy(long cell, byte[] into, int at) {
    return copy(stems, cell, into, at);
  }

  /** The first records, which another thread may take while more are added. */
  PageImage image(int records) {
    return new PageImage(Arrays.copyOf(cells, records), stems);
  }

  /** The same, of a page with these stems. */
  static int copy(byte[] known, long cell, byte[] into, int at) {
    int start = (int) (cell >>> STEM_SHIFT);
    int stemLength = known[start] & 0xff;
    int recordEnd = at + (known[start + 1] & 0xff);
    int done = 0;
    do {
      Packed.LONGS.set(into, at + done, (long) Packed.LONGS.get(known, start + STEM_HEAD + done));
      done += Long.BYTES;
    } while (done < stemLength);
    int stemEnd = at + stemLength;
    int end = recordEnd;
    if (end - stemEnd >= Long.BYTES) {
      end -= Long.BYTES;
      Packed.LONGS.set(into, end, eightDigits((int) cell));
      cell >>>= Integer.SIZE;
    }
    for (; end > stemEnd; cell >>>= DIGIT_BITS) {
      into[--end] = (byte) ('0' + (cell & 0xf));
    }
    return recordEnd;
  }

  /** Spreads each half byte to a byte of text. */
  private static long eightDigits(int digits) {
    long spread = Integer.toUnsignedLong(digits);
    spread = (spread | spread << 16) & 0x0000ffff0000ffffL;
    spread = (spread | spread << 8) & 0x00ff00ff00ff00ffL;
    spread = (spread | spread << 4) & 0x0f0f0f0f0f0f0f0fL;
    return Long.reverseBytes(spread | 0x3030303030303030L);
  }

  /** A file that holds all the records so far. */
  Path save(Scratch scratch) throws IOException {
    if (file == null || savedSize != size) {
      ByteWriter out = new ByteWriter(16 * size);
      byte[] record = new byte[ROOM];
      for (int id = 0; id < size; id++) {
        int length = copy(cell(id), record, 0);
        out.writeVarInt(length).writeRaw(record, 0, length);
      }
      deleteFile();
      savedSize = -1;
      file = scratch.newFile("page");
      Files.write(file, Envelope.seal(FORMAT, VERSION, out.toArray()));
      savedSize = size;
    }
    return file;
  }

  void deleteFile() throws IOException {
    if (file != null) {
      Files.deleteIfExists(file);
    }
  }
}
