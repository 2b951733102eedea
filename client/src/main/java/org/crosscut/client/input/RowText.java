package org.crosscut.client.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.apache.commons.codec.digest.MurmurHash3;

/** One line of CSV, built in an array that is used again. */
public final class RowText {
  public byte[] bytes = new byte[256];
  public int length;

  RowText clear() {
    length = 0;
    return this;
  }

  /** Adds a field, and a comma after it. Quotes also keep spaces at its ends. */
  public RowText add(String field) {
    byte[] text = field.getBytes(UTF_8);
    if (length + 2 * text.length + 3 > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (length + 2 * text.length + 3));
    }
    boolean quoted = text.length > 0 && (text[0] <= ' ' || text[text.length - 1] <= ' ');
    for (byte next : text) {
      quoted |= next == ',' || next == '"' || next == '\n' || next == '\r';
    }
    if (quoted) {
      bytes[length++] = '"';
      for (byte next : text) {
        bytes[length++] = next;
        if (next == '"') {
          bytes[length++] = next;
        }
      }
      bytes[length++] = '"';
    } else {
      System.arraycopy(text, 0, bytes, length, text.length);
      length += text.length;
    }
    bytes[length++] = ',';
    return this;
  }

  /** Of the fields so far, without the last comma. */
  long[] digest(int seed) {
    return digest(bytes, 0, length - 1, seed);
  }

  /** These only bring one file's rows together. The names that a bank keeps are cryptographic. */
  static long[] digest(byte[] text, int from, int to, int seed) {
    return MurmurHash3.hash128x64(text, from, to - from, seed);
  }
}
