package org.crosscut.ledger.rows;

import java.util.Locale;

/** The meanings that a column can have. */
public enum Column {
  FROM_BANK,
  FROM_ACCOUNT,
  TO_BANK,
  TO_ACCOUNT,
  AMOUNT,
  CURRENCY,
  /** Debit or credit. */
  DIRECTION,
  TRANSACTION_ID,
  BOOKING_DATE,
  VERSION,
  /** A status or a flag that says whether the row is a payment. */
  STATUS,
  /** A change stream's insert, update or delete. */
  OPERATION;

  /** Crosscut's own name for the column. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
