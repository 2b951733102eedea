package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.List;
import org.crosscut.client.input.Transfer;
import org.crosscut.ledger.rows.Digests;

/**
 * Digests of transfers, in which 20000.00 is 20000. Banks store them, so they must never change. It
 * belongs to one thread.
 */
final class RowDigest {
  private final List<String> banks;
  private final Digests digests = new Digests();

  RowDigest(List<String> banks) {
    this.banks = banks;
  }

  static long ofText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return new Digests().of(bytes, 0, bytes.length);
  }

  /** Of the transfer's banks and ids, with this amount. */
  long of(Transfer transfer, String amount) {
    int first = amount.charAt(0) == '-' ? 1 : 0;
    boolean usual =
        amount.charAt(first) != '0' && amount.indexOf('e') < 0 && amount.indexOf('E') < 0;
    byte[] line =
        String.join(
                ",",
                banks.get(transfer.fromBank()),
                transfer.fromAccount(),
                banks.get(transfer.toBank()),
                transfer.toAccount(),
                usual ? amount : new BigDecimal(amount).toPlainString())
            .getBytes(UTF_8);
    return ofLine(line, 0, line.length);
  }

  /** Of one of {@link org.crosscut.client.input.PlainLines}. */
  long ofLine(byte[] text, int from, int to) {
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
