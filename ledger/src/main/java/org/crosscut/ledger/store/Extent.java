package org.crosscut.ledger.store;

/** The numbers that a {@link Dictionary} had given out at one moment. Good until the next sweep. */
public final class Extent {
  final Holes holes;
  private final int cursor;

  Extent(Holes holes, int cursor) {
    this.holes = holes;
    this.cursor = cursor;
  }

  /** All numbers are below this. */
  public int size() {
    return Math.max(holes.end(), cursor);
  }

  public boolean has(int number) {
    return number >= 0 && holes.isTaken(number, cursor);
  }

  /** It rises with each new record, from 0 at a sweep. */
  public int cursor() {
    return cursor;
  }

  /** That of another moment since the same sweep. */
  public Extent at(int otherCursor) {
    return new Extent(holes, otherCursor);
  }

  /**
   * Orders the records that came since the sweep as they arrived, and after all others. Of those,
   * it is the number.
   */
  public long arrival(int number) {
    return holes.wasFree(number) ? (long) holes.end() + number : number;
  }

  /** The number with that {@link #arrival}. */
  public long number(long arrival) {
    return arrival < holes.end() ? arrival : arrival - holes.end();
  }
}
