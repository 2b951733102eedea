package org.crosscut.client.ingest;

import static org.crosscut.client.ingest.Verdict.IN_DOUBT;
import static org.crosscut.client.ingest.Verdict.NEW;
import static org.crosscut.client.ingest.Verdict.SAVED;

/**
 * What the further columns say of a file's row and a saved row with the same transfer. Rows are
 * paired in this order. Each kind has a verdict for each {@link Overlap.Extent}: where the pair
 * comes alone, where the file repeats much of that load, and where it has all of it.
 */
enum Likeness {
  /** The same day and reference, or the same second, or the same job run again. */
  SURE(SAVED, SAVED, SAVED),
  /** The same day, and no reference. */
  SAME_DAY(IN_DOUBT, SAVED, SAVED),
  /** The same reference, and no date. */
  SAME_REFERENCE(IN_DOUBT, SAVED, SAVED),
  /** The same reference, but another code or a date close by, and the file lacks the saved row. */
  CORRECTED(IN_DOUBT, SAVED, SAVED),
  /** No clue at all. */
  BARE(IN_DOUBT, SAVED, SAVED),
  /** The clues disagree, or are not the same columns in both files. */
  UNCLEAR(IN_DOUBT, IN_DOUBT, IN_DOUBT),
  /** The same day and reference, but another code or time; the file may not reach the saved row. */
  RECODED(IN_DOUBT, IN_DOUBT, SAVED),
  /**
   * The same reference and a day close by, or id and a period away; the saved row may be outside.
   */
  MOVED(IN_DOUBT, IN_DOUBT, SAVED),
  /** The same day, or one close by, if day and month are exchanged. */
  SWAPPED(NEW, IN_DOUBT, IN_DOUBT),
  /** The same day, told apart only by what an export may have written anew. */
  RESTAMPED(NEW, IN_DOUBT, IN_DOUBT),
  /** The same, but the file may not reach the saved row. */
  OUT_OF_REACH(NEW, NEW, IN_DOUBT),
  /** Of another day, but the file should have the saved row too, and lacks it. */
  REPLACED(NEW, IN_DOUBT, SAVED),
  /** The same, but the file may have only a part of the saved row's day. */
  SHIFTED(NEW, IN_DOUBT, SAVED),
  /** The same reference, after a time that is no standing order's. */
  OFF_SCHEDULE(IN_DOUBT, IN_DOUBT, IN_DOUBT),
  /** Told apart only by the date of a statement, in files that have several. */
  RESTATED(IN_DOUBT, IN_DOUBT, IN_DOUBT),
  /** Told apart by a reference alone. */
  RENAMED(NEW, NEW, IN_DOUBT),
  /** Of a distant day, but with the same second date, which may be an order's. */
  REDATED(NEW, NEW, NEW),
  /** Two transfers. */
  APART(NEW, NEW, NEW);

  private final Verdict alone;
  private final Verdict withMuch;
  private final Verdict withAll;

  Likeness(Verdict alone, Verdict withMuch, Verdict withAll) {
    this.alone = alone;
    this.withMuch = withMuch;
    this.withAll = withAll;
  }

  Verdict verdict(Overlap.Extent extent) {
    return switch (extent) {
      case ALONE -> alone;
      case MUCH -> withMuch;
      case ALL -> withAll;
    };
  }

  /** Whether the next payment of a standing order is of this kind, in an export that overlaps. */
  boolean mayBeNextPayment() {
    return this == RECODED || this == MOVED || this == SHIFTED || this == OFF_SCHEDULE;
  }
}
