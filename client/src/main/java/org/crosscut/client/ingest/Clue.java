package org.crosscut.client.ingest;

/**
 * A further column that helps to tell whether two equal transfers are one. A row has a mark of four
 * bytes for each of its file's clues, which is 0 if its cell says nothing.
 *
 * @param name a hash of the column's
 * @param odd of a date, whether the month may come first; of a code, whether it has letters
 */
record Clue(Kind kind, int name, boolean odd) {
  /** Banks store the ordinals. */
  enum Kind {
    /** The day, and perhaps the time, of a booking. */
    DATE,
    /** Differs from row to row, and is called a reference. */
    REFERENCE,
    /** Differs from row to row, but may be of the export's own making. */
    CODE,
    /** All other columns, as one. */
    REST
  }

  boolean isCode() {
    return kind == Kind.REFERENCE || kind == Kind.CODE;
  }
}
