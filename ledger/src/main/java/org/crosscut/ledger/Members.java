package org.crosscut.ledger;

import java.util.List;
import java.util.Objects;

/** The consortium's banks in their configured order, and the number of this one. */
record Members(List<String> names, int self) {
  private static final int MAX_BANKS = 64;

  Members {
    if (names.size() > MAX_BANKS) {
      throw new IllegalArgumentException("at most " + MAX_BANKS + " banks, got " + names.size());
    }
    Objects.checkIndex(self, names.size());
    names = List.copyOf(names);
  }

  /** Stored in checkpoints: rows name banks by number, so the order must never change. */
  @Override
  public String toString() {
    return names.get(self) + " of " + names;
  }
}
