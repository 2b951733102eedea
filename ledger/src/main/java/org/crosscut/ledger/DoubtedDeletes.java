package org.crosscut.ledger;

import java.util.BitSet;
import java.util.function.Predicate;
import org.crosscut.ledger.BatchParser.Parsed;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Misread;
import org.crosscut.ledger.rows.Row;

/**
 * A batch's rows with a D in an undeclared column {@code op}, which a statement has for debits.
 * They pass for deletes if the batch has another operation, or if one of them names a saved row. A
 * topic's record has no neighbours, so each must name one.
 */
final class DoubtedDeletes {
  private final Layout layout;
  private final int field;
  private final Predicate<Row> isUnpaid;
  private final BitSet rows = new BitSet();
  private boolean hasOtherOperation;

  /**
   * @param field the column in doubt, or {@link Layout#ABSENT}
   */
  DoubtedDeletes(Layout layout, int field) {
    this.layout = layout;
    this.field = field;
    isUnpaid = field == Layout.ABSENT ? _ -> false : layout.saysUnpaid();
  }

  /**
   * A delete with a version may come before its row, and a mirror never refuses a batch. A row that
   * is no payment would not count as a debit either.
   */
  void see(Row row, int index, Facts facts, Role role) {
    if (field == Layout.ABSENT) return;
    if (!row.bare(field).strip().equals("D") || facts.payment()) {
      hasOtherOperation = true;
    } else if (facts.version() == Facts.NO_VERSION && role != Role.MIRROR && !isUnpaid.test(row)) {
      rows.set(index);
    }
  }

  /**
   * @param catchUp has the ledger apply all that is acknowledged, which a follower may not have
   * @throws BadBatch if they may be debits
   */
  void check(Ledger ledger, Parsed parsed, Runnable catchUp) {
    if (firstInDoubt(ledger, parsed.batch()) < 0) return;
    catchUp.run();
    int row = firstInDoubt(ledger, parsed.batch());
    if (row < 0) return;
    throw new BadBatch(
        parsed.lines().getInt(row),
        ("the D in column %s deletes no known row, so it may be a debit. If so, add \"columns\":"
                + " {\"operation\": \"\", \"direction\": %1$s} to the source's profile. If it is a"
                + " delete, add \"columns\": {\"operation\": %1$s}")
            .formatted(Misread.show(layout.header().get(field))));
  }

  private int firstInDoubt(Ledger ledger, Batch batch) {
    Load.Part part = batch.part();
    boolean eachAlone = part != null && part.isOfTopic();
    if (rows.isEmpty() || (hasOtherOperation && !eachAlone)) return -1;
    Decision decision;
    try {
      decision = DryRun.decision(ledger, batch);
    } catch (Refused _) {
      // That is for the log to say.
      return -1;
    }
    if (!eachAlone && decision.repeated + decision.corrected > 0) return -1;
    return rows.stream()
        .filter(row -> !decision.repeatedRows.get(row) && !decision.correctedRows.get(row))
        .findFirst()
        .orElse(-1);
  }
}
