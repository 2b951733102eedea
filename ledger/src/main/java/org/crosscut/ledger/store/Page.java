package org.crosscut.ledger.store;

import java.io.IOException;
import java.nio.file.Path;
import org.crosscut.base.codec.Packed;

/**
 * Up to 65,536 of a dictionary's records. A record is a <em>stem</em> and up to ten digits that end
 * it. Account numbers share a few stems, and so take eight bytes each. Any other record takes ten
 * more than its length.
 *
 * <pre>
 * Cell = stemStart:24 digits:40                 bits; four to a digit, the last one lowest
 * Stem = length:u8 recordLength:u8 byte{length}
 * </pre>
 *
 * <p>Eight more bytes follow the last stem. A record's first byte is always in its stem.
 */
sealed interface Page permits OpenPage, PageFile {
  int RECORD_BITS = 16;
  int RECORDS = 1 << RECORD_BITS;
  int MOST_DIGITS = 10;
  int DIGIT_BITS = 4;
  int STEM_SHIFT = MOST_DIGITS * DIGIT_BITS;
  int STEM_HEAD = 2;

  /** The cell of a number with no record. No digit has these bits. */
  long HOLE = (1L << STEM_SHIFT) - 1;

  /** So that the stems of a full page lie within the 24 bits that a cell has for them. */
  int MOST_RECORD_BYTES = (1 << Long.SIZE - STEM_SHIFT - RECORD_BITS) - STEM_HEAD;

  int size();

  /** Not checked for damage. It serves only {@link #stemWord} and {@link #is}. */
  long cell(int place);

  /** Eight bytes of the cell's stem, from its head on, the first lowest. Not checked either. */
  long stemWord(long cell, int offset);

  /** A copy of a record, checked for damage. A hole has no bytes. */
  byte[] get(int place);

  /** The first records, checked for damage. Another thread may be adding more. */
  PageImage image(int records);

  /** A file that holds all the records so far. */
  Path save(Scratch scratch) throws IOException;

  /** Keeps the file. It must not be read afterwards. */
  void close();

  /** Closes it too. */
  void delete() throws IOException;

  /**
   * Whether the cell's record is this one. Damage can make it say no, but hardly yes.
   *
   * @param head the stem's first word
   */
  default boolean is(long cell, long head, byte[] source, int from, int to) {
    int stemEnd = from + ((int) head & 0xff);
    if (((int) head >>> Byte.SIZE & 0xff) != to - from || stemEnd > to || cell == HOLE) {
      return false;
    }
    long difference = 0;
    if (stemEnd - from < Long.BYTES) {
      long word =
          stemEnd - from > Long.BYTES - STEM_HEAD
              ? stemWord(cell, STEM_HEAD)
              : head >>> STEM_HEAD * Byte.SIZE;
      for (int at = from; at < stemEnd; at++, word >>>= Byte.SIZE) {
        difference |= source[at] ^ (byte) word;
      }
    } else {
      for (int at = from; at < stemEnd; at += Long.BYTES) {
        int start = Math.min(at, stemEnd - Long.BYTES);
        difference |=
            stemWord(cell, STEM_HEAD + start - from) ^ (long) Packed.LONGS.get(source, start);
      }
    }
    long digits = cell;
    int end = to;
    if (end - stemEnd >= Long.BYTES) {
      end -= Long.BYTES;
      difference |= PageImage.eightDigits((int) digits) ^ (long) Packed.LONGS.get(source, end);
      digits >>>= Integer.SIZE;
    }
    for (; end > stemEnd; digits >>>= DIGIT_BITS) {
      difference |= source[--end] ^ ('0' + ((int) digits & 0xf));
    }
    return difference == 0;
  }
}
