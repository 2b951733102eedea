package org.crosscut.ledger;

import java.util.BitSet;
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
  private KnownAccounts() {}

  static Batch numbered(Batch batch, Books books) {
    byte[] rows = batch.rows();
    int[] ranges = new int[4 * batch.count()];
    BitSet crossingPayees = new BitSet(2 * batch.count());
    int count = 0;
    ByteReader in = new ByteReader(rows);
    Transfer row = new Transfer();
    for (int index = 0; index < batch.count(); index++) {
      if (row.read(rows, in, index).isVoid || row.role.isOutside()) continue;
      if (row.role.knowsPayer()) row.mark(row.payerAt, ranges, count++);
      if (row.bank(row.payerAt) != row.bank(row.payeeAt)) crossingPayees.set(count);
      row.mark(row.payeeAt, ranges, count++);
    }
    Prefix known = books.prefix();
    int[] numbers = books.findMost(rows, ranges, count, known);

    ByteWriter out = new ByteWriter(rows.length);
    Digests digests = new Digests();
    int copied = 0;
    for (int account = 0; account < count; account++) {
      int at = ranges[2 * account];
      int end = ranges[2 * account + 1];
      boolean digested = crossingPayees.get(account);
      // A batch must not grow, since it was held against the log's limit.
      if (numbers[account] < 0 || end - at < Transfer.numberedBytes(digested)) continue;
      out.writeRaw(rows, copied, at - 1);
      Transfer.writeNumbered(out, rows[at], numbers[account], digested);
      if (digested) out.writeLong(digests.of(rows, at + 1, end));
      copied = end;
    }
    return batch.withRows(out.writeRaw(rows, copied, rows.length).toArray(), known);
  }
}
