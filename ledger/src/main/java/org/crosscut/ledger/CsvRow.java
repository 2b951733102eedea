package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.RecordType;
import java.util.Arrays;

/** The CSV reader's current row, in one reused array, so that no field becomes a string. */
final class CsvRow extends CsvCallbackHandler<CsvRow> {
  private char[] chars = new char[256];
  private int[] starts = new int[16];
  private int fields;
  private long line = 1;

  @Override
  protected void beginRecord(long startingLine) {
    line = startingLine;
    fields = 0;
  }

  @Override
  protected void addField(char[] source, int offset, int length, boolean quoted) {
    int end = starts[fields] + length;
    if (end > chars.length) {
      chars = Arrays.copyOf(chars, 2 * end);
    }
    if (fields + 2 > starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
    }
    System.arraycopy(source, offset, chars, starts[fields], length);
    starts[++fields] = end;
  }

  @Override
  protected void setEmpty() {
    fields = 0;
  }

  @Override
  protected void setComment(char[] source, int offset, int length) {
    throw new IllegalStateException("batches have no comments");
  }

  @Override
  protected RecordType getRecordType() {
    return RecordType.DATA;
  }

  @Override
  protected int getFieldCount() {
    return fields;
  }

  @Override
  protected CsvRow buildRecord() {
    return this;
  }

  long line() {
    return line;
  }

  /** The characters in the row, with its commas and without its quotes. */
  int length() {
    return starts[fields] + Math.max(0, fields - 1);
  }

  /** Whether this field and all after it are white space. */
  boolean blankFrom(int field) {
    for (int at = starts[field]; at < starts[fields]; at++) {
      if (!Character.isWhitespace(chars[at])) {
        return false;
      }
    }
    return true;
  }

  char[] chars() {
    return chars;
  }

  int start(int field) {
    return starts[field];
  }

  int end(int field) {
    return starts[field + 1];
  }

  String text(int field) {
    return new String(chars, start(field), end(field) - start(field));
  }

  boolean is(int field, char[] expected) {
    return Arrays.equals(chars, start(field), end(field), expected, 0, expected.length);
  }

  /** Copies the field as UTF-8 if it fits, and returns its length in bytes either way. */
  int copyUtf8(int field, byte[] into) {
    int length = end(field) - start(field);
    int allBits = 0;
    for (int i = 0; i < Math.min(length, into.length); i++) {
      allBits |= chars[start(field) + i];
      into[i] = (byte) chars[start(field) + i];
    }
    if (allBits < 0x80) {
      return length;
    }
    byte[] encoded = text(field).getBytes(UTF_8);
    System.arraycopy(encoded, 0, into, 0, Math.min(encoded.length, into.length));
    return encoded.length;
  }

  /** The start of the field, for a message. */
  String quote(int field) {
    String text = text(field);
    return "\"" + (text.length() > 40 ? text.substring(0, 40) + "..." : text) + "\"";
  }

  BadBatch bad(String cause) {
    return new BadBatch(line, cause);
  }
}
