package org.crosscut.client.input;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.crosscut.client.Failure;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Profile.Minus;
import org.crosscut.ledger.rows.Row;
import org.jspecify.annotations.Nullable;

/**
 * A file's corrections to an amount of 0. One may be meant for a pending refund, which the reader
 * has left out, and would take back the payment with that id instead.
 */
final class Zeros {
  static final String UNCLEAR =
      "a reversal has this id too, and an amount of 0 does not say which row it corrects."
          + " Take that row back with its own amount, as a delete or as cancelled.";

  private final InputFile file;
  private final boolean mayHavePendingRefunds;
  private final BitSet lines = new BitSet();
  private final BitSet besidePayments = new BitSet();

  Zeros(InputFile file, Layout layout) {
    this.file = file;
    Minus minus = layout.profile().minus();
    mayHavePendingRefunds =
        (minus == null || minus == Minus.REVERSAL)
            && layout.fieldsOf(Column.STATUS).findAny().isPresent();
  }

  /**
   * @param besidePayment whether the file itself has a payment with its name
   */
  synchronized void add(int line, boolean besidePayment) {
    if (!mayHavePendingRefunds) return;
    lines.set(line);
    besidePayments.set(line, besidePayment);
  }

  /** Reads the file again, if it has any. */
  void check(Lookup banks) {
    if (lines.isEmpty()) return;
    BitSet doubted = file.withTable(this::besideUnpaidRefunds);
    if (doubted.isEmpty()) return;
    List<Posting> waiting = new ArrayList<>();
    file.readPostings(row -> {
      if (!doubted.get(row.line())) return;
      if (besidePayments.get(row.line())) throw refusalOf(row);
      waiting.add(row);
      if (waiting.size() == Lookup.MOST_ROWS) ask(banks, waiting);
    });
    ask(banks, waiting);
  }

  private BitSet besideUnpaidRefunds(Table table) throws IOException {
    Layout layout = table.layout();
    Predicate<Row> isUnpaid = layout.saysUnpaid();
    LongSet refunds = new LongOpenHashSet();
    Int2LongMap zeros = new Int2LongOpenHashMap();
    for (TableRow row = table.next(); row != null; row = table.next()) {
      if (lines.get((int) row.line())) {
        zeros.put((int) row.line(), asWritten(row, layout));
      } else if (cell(row, layout, Column.AMOUNT).startsWith("-") && isUnpaid.test(row)) {
        refunds.add(asWritten(row, layout));
      }
    }
    BitSet doubted = new BitSet();
    lines.stream().filter(line -> refunds.contains(zeros.get(line))).forEach(doubted::set);
    return doubted;
  }

  /** A row that is left out has no name, so this stands for it. */
  private static long asWritten(Row row, Layout layout) {
    RowText text = new RowText();
    text.add(cell(row, layout, Column.TRANSACTION_ID)).add(cell(row, layout, Column.FROM_BANK));
    if (!layout.profile().idScope().isEmpty()) text.add(cell(row, layout, Column.FROM_ACCOUNT));
    return text.digest(0)[0];
  }

  private static String cell(Row row, Layout layout, Column column) {
    return row.bare(layout.field(column)).strip();
  }

  private void ask(Lookup banks, List<Posting> waiting) {
    BitSet paid = banks.paid(as(waiting, false));
    // A payment of 0 has nothing to lose, and this very file may have saved it.
    if (!paid.isEmpty()) paid.andNot(banks.same(as(waiting, true)));
    if (!paid.isEmpty()) throw refusalOf(waiting.get(paid.nextSetBit(0)));
    waiting.clear();
  }

  private static List<@Nullable Posting> as(List<Posting> rows, boolean payment) {
    List<@Nullable Posting> asked = new ArrayList<>();
    rows.forEach(row -> asked.add(row.as(row.facts().id(), row.facts().day(), payment)));
    return asked;
  }

  private Failure refusalOf(Posting row) {
    return new Failure(file.at(row.line()) + ": " + UNCLEAR);
  }
}
