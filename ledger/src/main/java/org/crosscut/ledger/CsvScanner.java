package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.ledger.rows.Misread;
import org.crosscut.ledger.rows.Row;
import org.crosscut.ledger.rows.RowShape;

/**
 * Walks the rows of UTF-8 CSV (RFC 4180, with any line ends). A field is a range of the text's own
 * bytes, so nothing is decoded or copied.
 */
final class CsvScanner implements Row {
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long HIGH_BITS = EACH_BYTE << 7;
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  private byte[] bytes;
  private boolean copied;
  private int at;
  private long nextLine = 1;
  private long line = 1;

  /** The start and end of each of the row's fields. */
  private int[] ranges = new int[16];

  private int fields;

  /**
   * @throws BadBatch if the text is not UTF-8
   */
  CsvScanner(byte[] csv) {
    requireUtf8(csv);
    refuseHoles(csv);
    bytes = csv;
    int mark = BYTE_ORDER_MARK.length;
    at = csv.length >= mark && Arrays.equals(csv, 0, mark, BYTE_ORDER_MARK, 0, mark) ? mark : 0;
  }

  private static void requireUtf8(byte[] csv) {
    long allBits = 0;
    int words = csv.length / Long.BYTES;
    for (int word = 0; word < words; word++)
      allBits |= (long) Packed.LONGS.get(csv, word * Long.BYTES);
    for (int at = words * Long.BYTES; at < csv.length; at++) allBits |= csv[at];
    if ((allBits & HIGH_BITS) == 0) {
      return;
    }
    ByteBuffer text = ByteBuffer.wrap(csv);
    try {
      UTF_8.newDecoder().decode(text);
    } catch (CharacterCodingException e) {
      throw new BadBatch(lineAt(csv, text.position()), "the text is not UTF-8");
    }
  }

  private static void refuseHoles(byte[] csv) {
    for (int probe = 0; probe < csv.length; probe += RowShape.SECTOR_BYTES) {
      int from = probe;
      int to = probe;
      while (to < csv.length && csv[to] == 0) {
        to++;
      }
      while (to > probe && from > 0 && csv[from - 1] == 0) {
        from--;
      }
      if (to - from >= RowShape.SECTOR_BYTES) {
        long line = lineAt(csv, from);
        throw new BadBatch(line, String.valueOf(RowShape.hole(line).getMessage()));
      }
    }
  }

  private static long lineAt(byte[] csv, int position) {
    return 1 + IntStream.range(0, position).filter(i -> csv[i] == '\n').count();
  }

  /**
   * Moves to the next row, if there is one. An empty line is a row of one empty field.
   *
   * @throws BadBatch if its quotes are malformed
   */
  boolean next() {
    if (at >= bytes.length) {
      return false;
    }
    line = nextLine++;
    fields = 0;
    do {
      if (byteAt(at) == '"') {
        readQuoted();
      } else {
        addField(at, endOfUnquoted(at));
        at = end(fields - 1);
      }
    } while (byteAt(at++) == ',');
    if (at < bytes.length && bytes[at - 1] == '\r' && bytes[at] == '\n') {
      at++;
    }
    return true;
  }

  /** All that ends a field is at most a comma, so eight bytes above that can be passed at once. */
  private int endOfUnquoted(int from) {
    for (int end = from; ; end++) {
      for (; end <= bytes.length - Long.BYTES; end += Long.BYTES) {
        long word = (long) Packed.LONGS.get(bytes, end);
        long low = (word - (',' + 1) * EACH_BYTE) & ~word & HIGH_BITS;
        if (low != 0) {
          end += Long.numberOfTrailingZeros(low) / Byte.SIZE;
          break;
        }
      }
      if (endsField(byteAt(end))) {
        return end;
      }
    }
  }

  /** Doubled quotes are undone in place, in a copy of the text that is made for the first. */
  private void readQuoted() {
    int start = ++at;
    int end = start;
    for (; at < bytes.length && (bytes[at] != '"' || byteAt(at + 1) == '"'); at++, end++) {
      if (bytes[at] == '"') {
        bytes = copied ? bytes : bytes.clone();
        copied = true;
        at++;
      } else if (bytes[at] == '\n' || (bytes[at] == '\r' && byteAt(at + 1) != '\n')) {
        nextLine++;
      }
      if (end != at) {
        bytes[end] = bytes[at];
      }
    }
    if (at == bytes.length || !endsField(byteAt(++at))) {
      throw bad("a quoted field is not closed, or text follows its closing quote");
    }
    addField(start, end);
  }

  /** The text ends as if with a line feed. */
  private int byteAt(int position) {
    return position < bytes.length ? bytes[position] : '\n';
  }

  private static boolean endsField(int next) {
    return next == ',' || next == '\n' || next == '\r';
  }

  private void addField(int start, int end) {
    if (2 * fields == ranges.length) {
      ranges = Arrays.copyOf(ranges, 2 * ranges.length);
    }
    ranges[2 * fields] = start;
    ranges[2 * fields++ + 1] = end;
  }

  @Override
  public long line() {
    return line;
  }

  @Override
  public boolean spansLines() {
    return nextLine > line + 1;
  }

  /** False if the text just stops in this row. */
  boolean hasLineEnd() {
    return at <= bytes.length;
  }

  @Override
  public int fields() {
    return fields;
  }

  /** Counts the row's commas, and not its quotes. */
  boolean longerThan(int chars) {
    return end(fields - 1) - start(0) > chars
        && IntStream.range(0, fields).map(field -> text(field).length() + 1).sum() - 1 > chars;
  }

  /** Whether this field and all after it are white space. */
  boolean blankFrom(int first) {
    for (int field = first; field < fields; field++) {
      if ((length(field) > 0 && bytes[start(field)] > ' ') || !text(field).isBlank()) {
        return false;
      }
    }
    return true;
  }

  boolean isQuoted(int field) {
    return start(field) > 0 && bytes[start(field) - 1] == '"';
  }

  /** The array in which the row's fields lie. */
  byte[] bytes() {
    return bytes;
  }

  int start(int field) {
    return ranges[2 * field];
  }

  int end(int field) {
    return ranges[2 * field + 1];
  }

  int length(int field) {
    return end(field) - start(field);
  }

  @Override
  public String text(int field) {
    return length(field) == 0 ? "" : new String(bytes, start(field), length(field), UTF_8);
  }

  @Override
  public String bare(int field) {
    if (field < 0 || field >= fields || length(field) == 0) {
      return "";
    }
    boolean isUnpadded = bytes[start(field)] > '"' && bytes[end(field) - 1] > '"';
    return isUnpadded || isQuoted(field) ? text(field) : Ids.unpadded(text(field));
  }

  /** The start of the field, for a message. */
  String quote(int field) {
    return Misread.show(text(field));
  }

  BadBatch bad(String cause) {
    return new BadBatch(line, cause);
  }
}
