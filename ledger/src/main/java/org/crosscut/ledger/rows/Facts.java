package org.crosscut.ledger.rows;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * What a row says besides its banks, accounts and amount.
 *
 * @param id its transaction id; empty if the text has no such column, or in a receipt from a bank
 *     that has left
 * @param day its booking day, counted from 1970, or {@link #UNDATED}
 * @param version not negative, or {@link #NO_VERSION}
 * @param payment whether money moved. If not, the row has an id, and may take back a saved one.
 * @param corrects whether it is an update or a delete
 * @param swapped whether the money went from {@code to_account} to {@code from_account}
 * @param negated whether the amount's sign must be turned
 * @param credit whether it is a statement's credit
 * @param unpaid see {@link Meaning#unpaid}
 * @param position see {@link FeedOrder#position}
 */
public record Facts(
    String id,
    int day,
    long version,
    boolean payment,
    boolean corrects,
    boolean swapped,
    boolean negated,
    boolean credit,
    Change change,
    int unpaid,
    @Nullable BigInteger position) {
  public static final int UNDATED = Integer.MIN_VALUE;
  public static final long NO_VERSION = -1;
  public static final int PENDING = 2;

  /** Those of a row that has only the five columns. */
  public static final Facts PLAIN =
      new Facts("", UNDATED, NO_VERSION, true, false, false, false, false, Change.NONE, 0, null);

  /** Those of another row on the same side of a statement, which corrects nothing. */
  public Facts as(String otherId, int otherDay, long otherVersion, boolean isPayment) {
    return new Facts(
        otherId,
        otherDay,
        otherVersion,
        isPayment,
        false,
        swapped,
        negated,
        credit,
        Change.NONE,
        0,
        null);
  }

  Facts correcting() {
    return new Facts(
        id, day, version, payment, true, swapped, negated, credit, change, unpaid, position);
  }
}
