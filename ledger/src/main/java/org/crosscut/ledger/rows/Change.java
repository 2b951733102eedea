package org.crosscut.ledger.rows;

import org.jspecify.annotations.Nullable;

/**
 * What makes a row a change of its source's table.
 *
 * @param key that of the table's row, with its parts joined
 * @param sequence null if only the offsets of its stream can order it
 * @param isTombstone whether it says that its row is gone, or is no payment
 */
public record Change(
    String key, @Nullable Sequence sequence, Operation operation, boolean isTombstone) {
  static final Change IGNORED = new Change("", null, Operation.IGNORE, false);

  public boolean isIgnored() {
    return operation == Operation.IGNORE;
  }
}
