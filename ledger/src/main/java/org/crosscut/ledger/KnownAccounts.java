package org.crosscut.ledger;

import org.crosscut.base.Aborted;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.rows.Digests;
import org.crosscut.ledger.store.Prefix;

/**
 * Puts numbers in place of the ids that this node's ledger already knows, before a batch is logged.
 * So one request thread looks each up, and not the apply thread of every voter, and the entry is a
 * third as long. The batch names the {@link Prefix} that gave the numbers, so that no ledger takes
 * them after a sweep or in another history.
 */
final class KnownAccounts {
  /** So few that they are still in the nearest cache, where the parser has left them. */
  static final int MOST_ROWS = 128;

  private final Books books;
  private final Prefix known;
  private final Transfer row = new Transfer();
  private final Digests digests = new Digests();
  private final int[] ranges = new int[4 * MOST_ROWS];
  private final boolean[] isCrossingPayee = new boolean[2 * MOST_ROWS];

  KnownAccounts(Books books) {
    this.books = books;
    known = books.prefix();
  }

  Prefix prefix() {
    return known;
  }

  /** Copies some of a batch's rows. If the ids cannot be read now, they stay spelled out. */
  void copy(byte[] rows, int length, ByteWriter out) {
    int count = list(rows, length);
    int[] numbers;
    try {
      numbers = books.findMost(rows, ranges, count, known);
    } catch (Aborted | Unavailable _) {
      numbers = new int[0];
    }
    int copied = 0;
    for (int account = 0; account < numbers.length; account++) {
      int at = ranges[2 * account];
      int end = ranges[2 * account + 1];
      boolean digested = isCrossingPayee[account];
      // A batch must not grow, since it is held against the log's limit as it is spelled.
      if (numbers[account] < 0 || end - at < Transfer.numberedBytes(digested)) continue;
      if (copied < at - 1) out.writeRaw(rows, copied, at - 1);
      Transfer.writeNumbered(out, rows[at], numbers[account], digested);
      if (digested) out.writeLong(digests.of(rows, at + 1, end));
      copied = end;
    }
    out.writeRaw(rows, copied, length);
  }

  private int list(byte[] rows, int length) {
    int count = 0;
    for (ByteReader in = new ByteReader(rows, 0, length); in.remaining() > 0; ) {
      if (row.read(rows, in, 0).isVoid || row.role.isOutside()) continue;
      if (row.role.knowsPayer()) {
        isCrossingPayee[count] = false;
        row.mark(row.payerAt, ranges, count++);
      }
      isCrossingPayee[count] = row.bank(row.payerAt) != row.bank(row.payeeAt);
      row.mark(row.payeeAt, ranges, count++);
    }
    return count;
  }
}
