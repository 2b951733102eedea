package org.crosscut.ledger;

import java.util.BitSet;
import java.util.function.Predicate;
import org.crosscut.ledger.BatchParser.Parsed;
import org.crosscut.ledger.rows.Change;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Misread;
import org.crosscut.ledger.rows.Row;

/**
 * A batch's rows with a D in an undeclared column {@code op}, which a statement has for debits.
 * They pass for deletes if the batch has an update. Otherwise their source must have sent an insert
 * or an update, and one of them must name a payment, since a statement may have an I and repeat
 * another source's ids. A topic's record has no neighbours, so each must name a payment.
 */
final class DoubtedDeletes {
  private final Layout layout;
  private final int field;
  private final Predicate<Row> isUnpaid;
  private final BitSet payments = new BitSet();
  private final BitSet deletes = new BitSet();
  private final BitSet doubted = new BitSet();
  private boolean hasUpdate;

  /**
   * @param field the column in doubt, or {@link Layout#ABSENT}
   */
  DoubtedDeletes(Layout layout, int field) {
    this.layout = layout;
    this.field = field;
    isUnpaid = field == Layout.ABSENT ? _ -> false : layout.saysUnpaid();
  }

  /** Whether the next row is to show that its source is a stream, or to ask that. */
  boolean needsSource(Row row, Facts facts) {
    return field != Layout.ABSENT && (facts.payment() ? payments.isEmpty() : isD(row));
  }

  private boolean isD(Row row) {
    return row.bare(field).strip().equals("D");
  }

  /** A mirror never refuses a batch. A row that is no payment would not count as a debit either. */
  void see(Row row, int index, Facts facts, Transfer transfer) {
    if (field == Layout.ABSENT) return;
    hasUpdate |= facts.change() == Change.UPDATE;
    if (facts.payment()) {
      payments.set(index);
    } else if (isD(row)) {
      deletes.set(index);
      doubted.set(
          index, transfer.role != Role.MIRROR && !transfer.beforeChangeover && !isUnpaid.test(row));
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
        ("the D in column %s deletes no known row of a change stream, so it may be a debit. If so, add \"columns\":"
                + " {\"operation\": \"\", \"direction\": %1$s} to the source's profile. If it is a"
                + " delete, add \"columns\": {\"operation\": %1$s}")
            .formatted(Misread.show(layout.header().get(field))));
  }

  private int firstInDoubt(Ledger ledger, Batch batch) {
    Load.Part part = batch.part();
    boolean eachAlone = part != null && part.isOfTopic();
    if (doubted.isEmpty() || (hasUpdate && !eachAlone)) return -1;
    ById decision;
    try {
      decision = (ById) DryRun.decision(ledger, batch);
    } catch (Refused _) {
      // That is for the log to say.
      return -1;
    }
    BitSet inDoubt = new BitSet();
    if (eachAlone || payments.isEmpty()) inDoubt.or(decision.ofNoStream);
    if (eachAlone || !oneNamesAPayment(decision)) inDoubt.or(decision.meetsNoPayment);
    inDoubt.and(doubted);
    return inDoubt.nextSetBit(0);
  }

  /** A name's second D may have met only its first. */
  private boolean oneNamesAPayment(ById decision) {
    BitSet names = new BitSet();
    for (int row : doubted.stream().toArray()) {
      if (!names.get(decision.slotOf[row]) && !decision.meetsNoPayment.get(row)) return true;
      names.set(decision.slotOf[row]);
    }
    return deletes.intersects(decision.correctedRows)
        || payments.stream().anyMatch(row -> names.get(decision.slotOf[row]));
  }
}
