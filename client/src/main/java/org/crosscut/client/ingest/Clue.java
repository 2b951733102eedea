package org.crosscut.client.ingest;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A further column that helps to tell whether two equal transfers are one. A row has a mark of four
 * bytes for each of its file's clues, which is 0 if its cell says nothing.
 *
 * @param name a hash of the column's
 * @param odd of a date, whether the month may come first; of a code, whether most have letters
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
    REST,
    /** In a file with no other date, that of a statement, which may be the export's own. */
    STATEMENT
  }

  /** Unlike a reference, such a code is never an order's, which each of its payments repeats. */
  private static final Set<Integer> IDS_OF_A_TRANSFER =
      Stream.of("id", "uetr", "transactionid", "transferid", "txnid", "txid")
          .map(String::hashCode)
          .collect(Collectors.toSet());

  /** A column that is only called "id" may be numbered anew by each export. */
  boolean isLastingId() {
    return namesOneTransfer() && name != "id".hashCode();
  }

  boolean namesOneTransfer() {
    return isCode() && IDS_OF_A_TRANSFER.contains(name);
  }

  boolean isCode() {
    return kind == Kind.REFERENCE || kind == Kind.CODE;
  }
}
