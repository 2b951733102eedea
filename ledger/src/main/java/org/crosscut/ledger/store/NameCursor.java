package org.crosscut.ledger.store;

/**
 * Walks the records of a {@link NameTable} in the order of their names. A name is 88 bits: an
 * unsigned {@link #lead} of 64, then a {@link #tail} of 24. The fields hold the current record.
 */
abstract class NameCursor {
  static final int TAIL_BITS = 24;
  static final int TAIL_MASK = (1 << TAIL_BITS) - 1;

  long lead;
  int tail;
  int bin;

  /** An older record of this name may lie elsewhere, so this one must stay to hide it. */
  boolean hides;

  byte[] value = {};
  int from;
  int to;

  /** Moves to the next record, and says whether there is one. */
  abstract boolean next();

  final int compareName(NameCursor other) {
    return lead != other.lead ? Long.compareUnsigned(lead, other.lead) : tail - other.tail;
  }
}
