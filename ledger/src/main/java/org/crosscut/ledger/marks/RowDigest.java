package org.crosscut.ledger.marks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import org.crosscut.ledger.rows.Digests;

/**
 * Digests of transfers, in which 20000.00 is 20000. Banks store them, so they must never change. It
 * belongs to one thread.
 */
public final class RowDigest {
  private final Digests digests = new Digests();

  public static long ofText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return new Digests().of(bytes, 0, bytes.length);
  }

  long ofEnds(Ends ends) {
    byte[] bytes = ends.text().getBytes(UTF_8);
    return digests.of(bytes, 0, bytes.length);
  }

  public long of(Ends ends, String amount) {
    int first = amount.charAt(0) == '-' ? 1 : 0;
    boolean usual =
        amount.charAt(first) != '0' && amount.indexOf('e') < 0 && amount.indexOf('E') < 0;
    byte[] line =
        (ends.text() + "," + (usual ? amount : new BigDecimal(amount).toPlainString()))
            .getBytes(UTF_8);
    return ofLine(line, 0, line.length);
  }

  /** Of a line with the five fields in their plain form. */
  public long ofLine(byte[] text, int from, int to) {
    int point = to - 1;
    while (text[point] >= '0') {
      point--;
    }
    int end = to;
    while (text[point] == '.' && end > point && (text[end - 1] == '0' || end - 1 == point)) {
      end--;
    }
    return digests.of(text, from, end);
  }
}
