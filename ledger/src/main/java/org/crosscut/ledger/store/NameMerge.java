package org.crosscut.ledger.store;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;

/** The newest record of each name in a few neighbouring files, less those that nobody needs. */
final class NameMerge extends NameCursor {
  /** Those that have not ended, newest first. */
  private NameCursor[] inputs;

  private final BitSet forgotten;
  private final boolean hasOldest;
  private final BooleanSupplier cancelled;

  /** The input that gave the current record. It waits, since it owns that record's bytes. */
  private int giver = -1;

  /**
   * @param files oldest first
   * @param hasOldest whether the table has no older file, so that nothing is left to hide
   */
  NameMerge(List<NameFile> files, BitSet forgotten, boolean hasOldest, BooleanSupplier cancelled) {
    this.forgotten = forgotten;
    this.hasOldest = hasOldest;
    this.cancelled = cancelled;
    inputs =
        files.reversed().stream()
            .map(NameFile::cursor)
            .filter(NameCursor::next)
            .toArray(NameCursor[]::new);
  }

  @Override
  boolean next() {
    do {
      if (cancelled.getAsBoolean()) throw new CancellationException();
      if (giver >= 0) advance(giver);
      if (inputs.length == 0) return false;
      takeLeast();
    } while (!hides && forgotten.get(bin));
    return true;
  }

  private void takeLeast() {
    giver = 0;
    boolean tied = false;
    for (int i = 1; i < inputs.length; i++) {
      int order = inputs[i].compareName(inputs[giver]);
      tied |= order == 0;
      giver = order < 0 ? i : giver;
    }
    NameCursor newest = inputs[giver];
    lead = newest.lead;
    tail = newest.tail;
    bin = newest.bin;
    hides = newest.hides;
    value = newest.value;
    from = newest.from;
    to = newest.to;
    for (int i = inputs.length - 1; tied && i > giver; i--) {
      if (inputs[i].compareName(this) == 0) {
        hides |= inputs[i].hides;
        advance(i);
      }
    }
    hides &= !hasOldest;
  }

  private void advance(int input) {
    NameCursor cursor = inputs[input];
    if (!cursor.next()) {
      inputs = Arrays.stream(inputs).filter(each -> each != cursor).toArray(NameCursor[]::new);
    }
  }
}
