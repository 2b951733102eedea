package org.crosscut.ledger;

import java.math.BigDecimal;
import java.util.Arrays;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.ledger.rows.Digests;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.ledger.store.Decimal;

/** A cursor over those of a {@link Batch}'s rows that the bank owns. */
final class OwnedRows {
  private final byte[] rows;
  private final int self;
  private final ByteReader in;
  private final Decimal amount = new Decimal();
  private final Digests digests = new Digests();
  private int payerStart;
  private int payeeStart;
  private int payeeEnd;

  OwnedRows(byte[] rows, int self) {
    this.rows = rows;
    this.self = self;
    in = new ByteReader(rows);
  }

  boolean next() {
    while (in.remaining() > 0) {
      payerStart = in.position();
      in.skip(in.readByte());
      payeeStart = in.position();
      in.skip(in.readByte());
      payeeEnd = in.position();
      amount.read(in);
      if (rows[payerStart + 1] == self) {
        return true;
      }
    }
    return false;
  }

  /** The same for 20 and 20.00. Ledgers store it, so it must never change. */
  long digest() {
    return Hashing.mix(
        digests.of(rows, payerStart, payeeEnd), Double.doubleToRawLongBits(amount.doubleValue()));
  }

  BigDecimal amount() {
    return amount.toBigDecimal();
  }

  /** The payer's number among these accounts, or -1. */
  int payer(Accounts accounts) {
    return find(accounts, payerStart, payeeStart);
  }

  int payee(Accounts accounts) {
    return find(accounts, payeeStart, payeeEnd);
  }

  private int find(Accounts accounts, int start, int end) {
    byte[] name = Ids.CANONICAL.respelled(rows, start + 2, end);
    return accounts.find(
        rows[start + 1], name == null ? Arrays.copyOfRange(rows, start + 2, end) : name);
  }
}
