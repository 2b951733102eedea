package org.crosscut.ledger;

import org.crosscut.ledger.Transfer.Alias;
import org.crosscut.ledger.rows.Change;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.FeedOrder;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Meaning;
import org.crosscut.ledger.rows.Profile.Minus;
import org.crosscut.ledger.rows.Row;

/** Gives the rows of a change stream's batch the aliases that {@link Siblings} goes by. */
final class SiblingNames {
  private final RowNames names;
  private final Layout layout;
  private final Meaning meaning;
  private final FeedOrder order;
  private final boolean minusIsRefund;

  SiblingNames(RowNames names, Layout layout, Meaning meaning) {
    this.names = names;
    this.layout = layout;
    this.meaning = meaning;
    order = meaning.order();
    Minus minus = layout.profile().minus();
    minusIsRefund = minus == null || minus == Minus.REVERSAL;
  }

  /** For a row that {@link Meaning#read} has just left out. */
  void addToVoid(Transfer row, Row cells) {
    if (meaning.lastChange() == Change.DELETE) {
      if (order.by() == FeedOrder.By.NET) addRowId(row, cells);
    } else if (meaning.leftOut() == Meaning.LeftOut.NO_PAYMENT) {
      addStatus(row, cells, meaning.unpaid(cells), Alias.UNPAID);
      if (isMinus(cells)) addRefund(row, cells);
    }
  }

  /** For a row that has its name. */
  void add(Transfer row, Row cells, Facts facts) {
    boolean deletes = facts.change() == Change.DELETE;
    boolean hasVersion = facts.version() != Facts.NO_VERSION;
    if (!hasVersion)
      addStatus(row, cells, facts.unpaid(), deletes ? Alias.UNPAID_DELETED : Alias.UNPAID);
    boolean isUnpaidRefund = !facts.payment() && !deletes && isMinus(cells);
    if (meaning.hasStatus() && (isUnpaidRefund || row.amount.signum() == 0)) addRefund(row, cells);
    if (!deletes && !(facts.change() == Change.INSERT && facts.payment())) return;
    if (order.by() == FeedOrder.By.UNKNOWN && order.numbersCommits() && facts.position() != null) {
      String commit = facts.position() + " " + facts.version();
      names.addTrace(row, row.high + " " + row.low + " " + commit, Alias.IN_COMMIT);
    } else if (order.by() == FeedOrder.By.NET && !hasVersion) {
      addRowId(row, cells);
      // A net effect shows a deleted row as it last was, and never with a status set as it went.
      if (deletes && facts.unpaid() != 0) row.set(Alias.PENDING, 0, 0);
      if (deletes && row.role == Role.FROM_OUTSIDER) row.set(Alias.IMAGE, 0, 0);
    } else if (order.by() == FeedOrder.By.NET && order.numbersCommits() && deletes) {
      row.set(Alias.YIELDS, 0, 0);
    }
  }

  private boolean isMinus(Row cells) {
    return RowNames.isWrittenWithMinus(cells, layout);
  }

  private void addStatus(Transfer row, Row cells, int unpaid, Alias alias) {
    if (unpaid == Facts.PENDING && alias == Alias.UNPAID_DELETED) row.set(Alias.PENDING, 0, 0);
    if (unpaid != 0 && unpaid != Facts.PENDING)
      names.addTrace(row, cells, layout, isMinus(cells), "status " + unpaid, alias);
  }

  private void addRefund(Transfer row, Row cells) {
    if (minusIsRefund) names.addTrace(row, cells, layout, true, "refund", Alias.UNPAID_REFUND);
  }

  private void addRowId(Transfer row, Row cells) {
    String id = order.rowId(cells);
    names.addTrace(row, cells, layout, isMinus(cells), "row", Alias.NET_ROW);
    if (!id.isEmpty()) names.addTrace(row, id, Alias.ROW_ID);
  }
}
