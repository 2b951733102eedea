package org.crosscut.ledger.rows;

import org.jspecify.annotations.Nullable;

/**
 * What a row says besides its banks, accounts and amount.
 *
 * @param id its transaction id; empty if the text has no such column, in a receipt from a bank that
 *     has left, or if a change has none
 * @param day its booking day, counted from 1970, or {@link #UNDATED}
 * @param second of that day, or {@link #NO_TIME}
 * @param version not negative, or {@link #NO_VERSION}
 * @param payment whether money moved. If not, the row has a name, and may take back a saved one.
 * @param swapped whether the money went from {@code to_account} to {@code from_account}
 * @param negated whether the amount's sign must be turned
 * @param credit whether it is a statement's credit
 * @param change null for a plain row
 */
public record Facts(
    String id,
    int day,
    int second,
    long version,
    boolean payment,
    boolean swapped,
    boolean negated,
    boolean credit,
    @Nullable Change change) {
  public static final int UNDATED = Integer.MIN_VALUE;

  /** Midnight counts as none, since that is how many systems write a date. */
  public static final int NO_TIME = 0;

  public static final long NO_VERSION = -1;

  /** Those of a row that has only the five columns. */
  public static final Facts PLAIN =
      new Facts("", UNDATED, NO_TIME, NO_VERSION, true, false, false, false, null);

  /** Those of another plain row on the same side of a statement. */
  public Facts as(String otherId, int otherDay, long otherVersion, boolean isPayment) {
    int time = otherDay == day ? second : NO_TIME;
    return new Facts(
        otherId, otherDay, time, otherVersion, isPayment, swapped, negated, credit, null);
  }
}
