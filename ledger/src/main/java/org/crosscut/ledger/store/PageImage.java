package org.crosscut.ledger.store;

import java.util.Arrays;
import java.util.BitSet;
import org.crosscut.base.codec.Packed;

/** The first records of a {@link Page}, laid out as they are stored. */
public record PageImage(long[] cells, byte[] stems) {
  public static final int RECORDS = Page.RECORDS;

  /** The room that {@link #read} needs. */
  public static final int BUFFER_BYTES = Page.MOST_RECORD_BYTES + Long.BYTES;

  /** Copies one record, and returns its length, which is 0 for a hole. */
  public int read(int place, byte[] into) {
    return read(place, into, 0);
  }

  /** The same, from any place in the array. It returns where the record ends. */
  public int read(int place, byte[] into, int at) {
    long cell = cells[place];
    return cell == Page.HOLE ? at : copy(stems, (int) (cell >>> Page.STEM_SHIFT), cell, into, at);
  }

  /** The first so many records, of which some become holes. It takes over the cells. */
  PageImage without(int records, BitSet holes) {
    long[] kept = records == cells.length ? cells : Arrays.copyOf(cells, records);
    holes.stream().forEach(place -> kept[place] = Page.HOLE);
    return new PageImage(kept, stems);
  }

  /** Visits the records in order, and passes over holes. */
  public void forEach(Visitor visitor) {
    byte[] record = new byte[BUFFER_BYTES];
    for (int place = 0; place < cells.length; place++) {
      int length = read(place, record);
      if (length > 0) visitor.visit(place, record, 0, length);
    }
  }

  /** The record of a cell whose stem begins at {@code start}. */
  static byte[] record(byte[] stems, int start, long cell) {
    byte[] record = new byte[(stems[start + 1] & 0xff) + Long.BYTES];
    return Arrays.copyOf(record, copy(stems, start, cell, record, 0));
  }

  /** Writes the record, and up to eight bytes beyond it, and returns its end. */
  private static int copy(byte[] stems, int start, long cell, byte[] into, int at) {
    int stemLength = stems[start] & 0xff;
    int length = stems[start + 1] & 0xff;
    int done = 0;
    do {
      Packed.LONGS.set(
          into, at + done, (long) Packed.LONGS.get(stems, start + Page.STEM_HEAD + done));
      done += Long.BYTES;
    } while (done < stemLength);
    int stemEnd = at + stemLength;
    int end = at + length;
    long digits = cell;
    if (end - stemEnd >= Long.BYTES) {
      end -= Long.BYTES;
      Packed.LONGS.set(into, end, eightDigits((int) digits));
      digits >>>= Integer.SIZE;
    }
    for (; end > stemEnd; digits >>>= Page.DIGIT_BITS) {
      into[--end] = (byte) ('0' + (digits & 0xf));
    }
    return at + length;
  }

  /** Spreads each half byte to a byte of text. */
  static long eightDigits(int digits) {
    long spread = Integer.toUnsignedLong(digits);
    spread = (spread | spread << 16) & 0x0000ffff0000ffffL;
    spread = (spread | spread << 8) & 0x00ff00ff00ff00ffL;
    spread = (spread | spread << 4) & 0x0f0f0f0f0f0f0f0fL;
    return Long.reverseBytes(spread | 0x3030303030303030L);
  }
}
