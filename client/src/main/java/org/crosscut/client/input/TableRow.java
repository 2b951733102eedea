package org.crosscut.client.input;

import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Row;

/** A row of a {@link Table}, with its fields in the header's order. */
record TableRow(String[] values, long line, boolean spansLines) implements Row {
  @Override
  public int fields() {
    return values.length;
  }

  /** Empty if the row or the table has no such field. */
  @Override
  public String text(int field) {
    return field == Layout.ABSENT || field >= values.length ? "" : values[field];
  }

  boolean isBlank() {
    for (String value : values) {
      if (!value.isBlank()) {
        return false;
      }
    }
    return true;
  }
}
