package org.crosscut.ledger.store;

import java.util.BitSet;

/**
 * What the last sweep left of a {@link Dictionary}. It does not change until the next. New records
 * take the free numbers in ascending order, and then those from the end on, so one <em>cursor</em>
 * says which are taken.
 */
final class Holes {
  static final Holes NONE = new Holes(0, new BitSet(), new BitSet());

  /** Filling a page rewrites it, so that waits until one number in so many is free there. */
  private static final int MOST_RECORDS_A_HOLE = 8;

  private final int end;
  private final BitSet free;
  private final BitSet withheld;
  private final BitSet pagesToFill = new BitSet();

  /**
   * @param end the dictionary's size at the sweep
   * @param withheld the first bytes of the records that are kept only as {@link Tombstone}s
   */
  Holes(int end, BitSet free, BitSet withheld) {
    this.end = end;
    this.free = free;
    this.withheld = withheld;
    for (int first = 0; first < end; first += Page.RECORDS) {
      int records = Math.min(Page.RECORDS, end - first);
      int holes = free.get(first, first + records).cardinality();
      pagesToFill.set(first >>> Page.RECORD_BITS, holes * MOST_RECORDS_A_HOLE >= records);
    }
  }

  int end() {
    return end;
  }

  /** Not to be changed. */
  BitSet withheld() {
    return withheld;
  }

  boolean withholds(byte first) {
    return withheld.get(first & 0xff);
  }

  /** Whether the number had no record just after the sweep. */
  boolean wasFree(int number) {
    return number >= end || free.get(number);
  }

  boolean isTaken(int number, int cursor) {
    return !wasFree(number)
        || (number < cursor && (number >= end || pagesToFill.get(number >>> Page.RECORD_BITS)));
  }

  /** By their places, a page's numbers below the end that are not {@linkplain #isTaken taken}. */
  BitSet untaken(int page, int cursor) {
    int first = page * Page.RECORDS;
    BitSet places = free.get(first, first + Math.clamp(end - first, 0, Page.RECORDS));
    if (pagesToFill.get(page)) places.clear(0, Math.max(0, cursor - first));
    return places;
  }

  /** The number that the next record gets. The cursor then stands just after it. */
  int next(int cursor) {
    int number = free.nextSetBit(cursor);
    while (number >= 0 && !pagesToFill.get(number >>> Page.RECORD_BITS)) {
      number = free.nextSetBit((number | (Page.RECORDS - 1)) + 1);
    }
    return number >= 0 ? number : Math.max(cursor, end);
  }
}
