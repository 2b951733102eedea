package org.crosscut.client.ingest;

/**
 * What the further columns say of a file's row and a saved row with the same transfer. Rows are
 * paired in this order, and {@link Overlap} says what each kind of pair then means.
 */
enum Likeness {
  /** The same day and reference, or the same second, or the same job run again. */
  SURE,
  /** The same day, and no reference. */
  SAME_DAY,
  /** The same reference, and no date. */
  SAME_REFERENCE,
  /** The same reference, but another code or a day close by. */
  CORRECTED,
  /** No clue at all. */
  BARE,
  /** The clues disagree, or are not the same columns in both files. */
  UNCLEAR,
  /** The same day, or one close by, if day and month are exchanged. */
  SWAPPED,
  /** The same day, told apart only by what an export may have written anew. */
  RESTAMPED,
  /** Of another day, but the file should have the saved row too, and lacks it. */
  REPLACED,
  /** Told apart by a reference alone. */
  RENAMED,
  /** Two transfers. */
  APART
}
