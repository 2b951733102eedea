package org.crosscut.client.input;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.crosscut.client.Failure;
import org.crosscut.ledger.rows.Change;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Row;
import org.jspecify.annotations.Nullable;

/**
 * A file's updates and deletes whose earlier row it lacks, so that only the banks can say whether
 * they are what they seem. An update that turns a row's sign or its payer's bank has a new name,
 * and would leave the old row standing. And a D may be a debit, unless it deletes something and
 * this file or an earlier one has shown a change stream. A pending row's delete may show the row as
 * the stream's last export had it, although another sender has since booked it.
 */
final class Orphans {
  private final InputFile file;
  private final BitSet updates = new BitSet();
  private final BitSet withSiblings = new BitSet();
  private final BitSet deletes = new BitSet();
  private final BitSet purges = new BitSet();
  private final List<Posting> waiting = new ArrayList<>();

  /** The column of operations, as long as its D and C may be debits and credits. */
  private @Nullable String doubted;

  private boolean hasInserts;

  Orphans(InputFile file, Layout layout) {
    this.file = file;
    doubted = layout.operationsInDoubt();
  }

  void see(Change change) {
    if (change == Change.UPDATE) doubted = null;
    hasInserts |= change == Change.INSERT || change == Change.STATE;
  }

  /**
   * @param hasSibling whether the file has a like row with its id and another name
   */
  synchronized void addUpdate(int line, boolean hasSibling) {
    updates.set(line);
    withSiblings.set(line, hasSibling);
  }

  synchronized void addDelete(int line, boolean meetsRow) {
    if (meetsRow) doubted = null;
    if (doubted != null) deletes.set(line);
  }

  /** A pending row's delete that is left out, and is all that the file says of its name. */
  synchronized void addPurge(int line) {
    purges.set(line);
  }

  /** Reads the file again, if it has any. */
  void check(Lookup banks) {
    checkChanges(banks);
    if (purges.isEmpty() || banks.saved.doubtsAreSaved() || banks.saved.doubtsAreNew()) return;
    waiting.clear();
    file.readPostings(row -> {
      if (purges.get(row.line()) && mayBeBookedSince(row, banks.saved)) waiting.add(row);
      if (waiting.size() == Lookup.MOST_ROWS) checkPurges(banks);
    });
    checkPurges(banks);
  }

  /** A mirror never refuses a file. */
  private boolean mayBeBookedSince(Posting row, SavedRows saved) {
    Transfer paid = row.transfer();
    if (row.written().equals("0")) return false;
    return file.owns(paid.fromBank())
        ? !saved.lastHadChanges(paid.fromBank())
        : paid.isOutside() && !saved.lastHadChanges(paid.toBank());
  }

  private void checkPurges(Lookup banks) {
    int first = banks.paid(each(Orphans::unpaid)).nextSetBit(0);
    if (first >= 0) {
      throw new Failure(
          file.at(waiting.get(first).line())
              + ": this deletes a row that is no payment, but a payment with its id is saved, and another"
              + " load may have booked that very row. If so, give this row the payment's status."
              + " If such payments are to stay, add --resume.");
    }
    waiting.clear();
  }

  private void checkChanges(Lookup banks) {
    if (updates.isEmpty() && (doubted == null || deletes.isEmpty())) return;
    waiting.clear();
    file.readPostings(row -> {
      if (!row.written().equals("0")
          && (updates.get(row.line()) || (doubted != null && deletes.get(row.line())))) {
        waiting.add(row);
      }
      if (waiting.size() == Lookup.MOST_ROWS) checkWaiting(banks);
    });
    checkWaiting(banks);
    if (doubted != null && !deletes.isEmpty() && file.withTable(this::hasCapitalD)) {
      throw new Failure(
          ("%s: no D in column %s deletes a known row of a change stream, so they may be debits."
                  + " If so, add --columns 'operation=,direction=%2$s'. If they are deletes, add"
                  + " --columns 'operation=%2$s'.")
              .formatted(file.at(deletes.nextSetBit(0)), doubted));
    }
  }

  /** Debezium's letters are small, and a statement's are not. No reading saves an unpaid row. */
  private boolean hasCapitalD(Table table) throws IOException {
    int field = table.layout().header().indexOf(doubted);
    Predicate<Row> isUnpaid = table.layout().saysUnpaid();
    for (TableRow row = table.next(); row != null; row = table.next()) {
      if (row.bare(field).strip().equals("D") && !isUnpaid.test(row)) return true;
    }
    return false;
  }

  private void checkWaiting(Lookup banks) {
    BitSet known = banks.paid(each(Orphans::unpaid));
    if (known.cardinality() < waiting.size()) known.or(banks.same(each(Orphans::unpaid)));
    if (!known.isEmpty() && (hasInserts || banks.saved.hasHadChanges())) doubted = null;
    for (int at = waiting.size() - 1; at >= 0; at--) {
      Posting row = waiting.get(at);
      if (known.get(at)
          || !updates.get(row.line())
          || !row.facts().payment()
          || banks.saved.doubtsAreNew()) {
        waiting.remove(at);
      }
    }
    BitSet renamed = banks.paid(each(row -> unpaid(row.negated())));
    renamed.or(banks.same(each(row -> ifSent(row.between(row.transfer().turned())))));
    for (int bank = 0; bank < file.banks().size() && !waiting.isEmpty(); bank++) {
      int payer = bank;
      renamed.or(banks.same(each(row -> ifSent(row.between(row.transfer().from(payer))))));
    }
    for (int at = 0; at < waiting.size(); at++) {
      int line = waiting.get(at).line();
      if (renamed.get(at) || withSiblings.get(line)) {
        throw new Failure(
            file.at(line)
                + ": this updates no known row, but one with its id has the other sign or another"
                + " payer. If it replaces that one, add that as a delete. If it stands beside it, make"
                + " it an insert, or ingest with --as-new.");
      }
    }
    waiting.clear();
  }

  private static Posting unpaid(Posting row) {
    return row.as(row.facts().id(), row.facts().day(), false);
  }

  private @Nullable Posting ifSent(Posting row) {
    boolean concerns =
        file.owns(row.transfer().fromBank())
            || row.transfer().toBank() == file.holder().orElse(row.transfer().toBank());
    return concerns ? row : null;
  }

  private List<@Nullable Posting> each(Function<Posting, @Nullable Posting> change) {
    List<@Nullable Posting> rows = new ArrayList<>();
    waiting.forEach(row -> rows.add(change.apply(row)));
    return rows;
  }
}
