package org.crosscut.ledger;

import java.math.BigDecimal;
import java.util.Objects;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.rows.Change;
import org.crosscut.ledger.rows.ChangeColumns;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Operation;
import org.jspecify.annotations.Nullable;

/** Gives the rows that a {@link BatchParser} encodes what makes them changes: a key and a rank. */
final class ChangeWriter {
  private final ChangeColumns columns;
  private final Load.@Nullable Part part;
  private final long stream;
  private final boolean keyIsId;
  private final RowNames names;
  private final FileColumns fileColumns;
  private final AccountId nobody = new AccountId();

  ChangeWriter(Layout layout, Terms terms, Way way, RowNames names, FileColumns fileColumns) {
    this.names = names;
    this.fileColumns = fileColumns;
    columns = Objects.requireNonNull(layout.changes());
    part = terms.part();
    stream =
        part == null ? Rank.NO_STREAM : (long) Packed.LONGS.get(RowNames.ofKey(part.id()), 0) | 1;
    keyIsId = way.isKeyedById();
  }

  /** Comes before the rest of the row is read. */
  void begin(Transfer transfer, CsvScanner row, Change change, int index) {
    names.nameByRowKey(transfer, change.key());
    transfer.rank = rankOf(row, change, index);
    boolean isOfKnownRow = change.operation() != Operation.INSERT && fileColumns.wasInserted(row);
    transfer.operation = isOfKnownRow ? Operation.STATE : change.operation();
    transfer.corrects = transfer.operation != Operation.INSERT;
    transfer.isBare = false;
  }

  /** A topic's rows are not each at their own offset, but they are in that order. */
  private Rank rankOf(CsvScanner row, Change change, int index) {
    if (part != null
        && (part.isOfTopic() || (change.sequence() == null && columns.sequenceName().isEmpty()))) {
      return new Rank(change.sequence(), stream, part.rows().first() + index);
    }
    if (change.sequence() == null) throw columns.lacksSequence(row);
    return new Rank(change.sequence(), Rank.NO_STREAM, 0);
  }

  /** Writes a tombstone that says nothing of its row. */
  void writeBare(Transfer transfer, Facts facts, ByteWriter out) {
    transfer.isBare = true;
    // No account of this role is looked up before the batch is logged.
    transfer.role = Role.TO_OUTSIDER;
    transfer.leftBank = Transfer.NO_BANK;
    transfer.day = facts.day();
    transfer.version = facts.version();
    transfer.payment = false;
    transfer.written = 0;
    transfer.beforeChangeover = false;
    transfer.amount.set(BigDecimal.ZERO);
    transfer.clearAliases();
    if (keyIsId) {
      String id = Objects.requireNonNull(facts.change()).key();
      names.addPlainNames(transfer, id, nobody, nobody, false);
    }
    transfer.writeHead(out, true);
    Transfer.writeAccount(out, 0, nobody.bytes, 0, 0, true);
    Transfer.writeAccount(out, 0, nobody.bytes, 0, 0, false);
    transfer.amount.write(out, false);
  }
}
