package org.crosscut.client.input;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.crosscut.client.Failure;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Profile.Minus;
import org.crosscut.ledger.rows.Row;
import org.jspecify.annotations.Nullable;

/**
 * A file's corrections to an amount of 0. One may be meant for a refund, and would take back the
 * payment with that id instead. No bank can tell, since it gets only each name's last row, and no
 * pending one. Only a file that has such a correction is read again.
 */
final class Zeros {
  private static final String UNCLEAR =
      "a reversal has this id too, and an amount of 0 does not say which row it corrects."
          + " Take that row back with its own amount, as cancelled.";

  private final InputFile file;
  private final boolean mayHavePendingRefunds;
  private final RowText text = new RowText();
  private final Long2IntMap firstLines = new Long2IntOpenHashMap();
  private final LongSet paid = new LongOpenHashSet();
  private boolean hasRefunds;

  /** Of those that have no version, so that a pending refund is left out. */
  private final BitSet lines = new BitSet();

  Zeros(InputFile file, Layout layout) {
    this.file = file;
    Minus minus = layout.profile().minus();
    mayHavePendingRefunds =
        (minus == null || minus == Minus.REVERSAL)
            && layout.fieldsOf(Column.STATUS).findAny().isPresent();
  }

  /** Of any row that has a name and is no mirror. */
  void add(Posting row) {
    hasRefunds |= row.isNegative();
    boolean hasVersion = row.facts().version() != Facts.NO_VERSION;
    if (!row.written().equals("0") || !(hasVersion || file.corrects())) return;
    firstLines.putIfAbsent(idOf(row), row.line());
    if (mayHavePendingRefunds && !hasVersion) lines.set(row.line());
  }

  /** Refuses those beside a refund that the reader has kept. */
  void settle() {
    if (firstLines.isEmpty() || (!hasRefunds && lines.isEmpty())) return;
    file.readPostings(row -> {
      long id = idOf(row);
      if (!firstLines.containsKey(id) || row.written().equals("0")) return;
      if (row.isNegative()) throw refusalAt(firstLines.get(id));
      if (row.facts().payment()) paid.add(id);
    });
  }

  /** Refuses those beside a refund that it has left out, if the file or a bank has the payment. */
  void check(Lookup banks) {
    if (lines.isEmpty()) return;
    BitSet doubted = file.withTable(this::besideUnpaidRefunds);
    if (doubted.isEmpty()) return;
    List<Posting> waiting = new ArrayList<>();
    file.readPostings(row -> {
      if (!doubted.get(row.line())) return;
      if (paid.contains(idOf(row))) throw refusalAt(row.line());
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

  private long idOf(Posting row) {
    return text.clear().add(row.facts().id()).digest(row.transfer().fromBank())[0];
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
    BitSet saved = banks.paid(as(waiting, false));
    // A payment of 0 has nothing to lose, and this very file may have saved it.
    if (!saved.isEmpty()) saved.andNot(banks.same(as(waiting, true)));
    if (!saved.isEmpty()) throw refusalAt(waiting.get(saved.nextSetBit(0)).line());
    waiting.clear();
  }

  private static List<@Nullable Posting> as(List<Posting> rows, boolean payment) {
    List<@Nullable Posting> asked = new ArrayList<>();
    rows.forEach(row -> asked.add(row.as(row.facts().id(), row.facts().day(), payment)));
    return asked;
  }

  private Failure refusalAt(int line) {
    return new Failure(file.at(line) + ": " + UNCLEAR);
  }
}
