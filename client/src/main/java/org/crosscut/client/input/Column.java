package org.crosscut.client.input;

import java.util.Locale;

/** The meanings that a column of an input file can have. */
public enum Column {
  FROM_BANK,
  FROM_ACCOUNT,
  TO_BANK,
  TO_ACCOUNT,
  AMOUNT,
  CURRENCY,
  /** Debit or credit. */
  DIRECTION;

  /** The column's name in a plain file's header. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
