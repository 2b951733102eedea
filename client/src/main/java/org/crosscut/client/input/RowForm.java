package org.crosscut.client.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.crosscut.ledger.rows.Change;
import org.crosscut.ledger.rows.ChangeColumns;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.NameParts;
import org.crosscut.ledger.rows.Operation;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.ledger.rows.Profile.Credits;
import org.crosscut.ledger.rows.Profile.Scope;

/** Writes one file's rows in the form that banks take, and names them as banks do. */
final class RowForm {
  /** What was written last. */
  final RowText text = new RowText();

  final boolean hasChanges;
  private final InputFile file;
  private final Profile profile;
  private final Layout layout;
  private final boolean hasTraces;

  private int lastDay = Facts.UNDATED;
  private String lastDate = "";

  /**
   * @param hasTraces whether {@link Reports} adds rows of its own, which have a version
   */
  RowForm(InputFile file, Layout layout, boolean hasTraces) {
    this.file = file;
    this.layout = layout;
    this.hasTraces = hasTraces;
    profile = file.profile();
    hasChanges = layout.changes() != null;
  }

  boolean hasIds() {
    return layout.has(Column.TRANSACTION_ID);
  }

  /** Whether its rows have ids or row keys. */
  boolean isNamed() {
    return hasIds() || hasChanges;
  }

  boolean hasVersions() {
    return isNamed() && (layout.has(Column.VERSION) || hasTraces);
  }

  boolean hasDates() {
    return layout.has(Column.BOOKING_DATE);
  }

  private boolean numbersEntries() {
    return hasIds() && profile.idScope().contains(Scope.ACCOUNT);
  }

  /** The columns of the {@link Settlement.Line}s. */
  String header() {
    List<String> names = new ArrayList<>(List.of(PlainLines.HEADER));
    names.add(file.hasRates() ? "written_amount" : "");
    names.add(hasIds() ? "transaction_id" : "");
    names.add(isNamed() ? "status" : "");
    names.add(numbersEntries() ? "payees_entry" : "");

    names.add(hasDates() ? "booking_date" : "");
    names.add(hasVersions() ? "version" : "");
    names.add(hasChanges ? ChangeColumns.OF_FILES + ",op" : "");
    names.removeIf(String::isEmpty);
    return String.join(",", names);
  }

  /** As a {@link Settlement.Line} would have it. */
  String textOf(Posting row) {
    addEnds(row.transfer(), row.outsider());
    addFurtherFields(row, writtenOf(row));
    return new String(text.bytes, 0, text.length - 1, UTF_8);
  }

  static String writtenOf(Posting row) {
    return row.foreign().isEmpty() ? "" : row.written() + " " + row.foreign();
  }

  /** Begins {@link #text}. A bank's names for rows leave out that of a non-member, so ours do. */
  int addEnds(Transfer transfer, String outsider) {
    return text.clear()
        .add(bankName(transfer.fromBank(), outsider))
        .add(transfer.fromAccount())
        .add(bankName(transfer.toBank(), outsider))
        .add(transfer.toAccount())
        .length;
  }

  long[] keyOf(Change change) {
    return text.clear().add(change.key()).digest(0);
  }

  /** The change as a bank gets it that is at neither end of its row, but may have had it before. */
  byte[] asTombstone(Posting row) {
    Facts facts = row.facts();
    Facts bare =
        new Facts(
            "",
            Facts.UNDATED,
            Facts.NO_TIME,
            facts.version(),
            false,
            false,
            false,
            false,
            facts.change());
    return textOf(new Posting(Transfer.NONE, "", "0", "", bare, row.line(), null)).getBytes(UTF_8);
  }

  /** Each bank keeps its own names for what non-members pay it. A file has only one source. */
  long[] nameOf(Posting row) {
    Transfer transfer = row.transfer();
    boolean fromNonMember = transfer.fromBank() == Transfer.OUTSIDER;
    NameParts parts = NameParts.of(profile.idScope(), fromNonMember, isPayeesEntry(row));
    return text.clear()
        .add(bankName(transfer.fromBank(), ""))
        .add(fromNonMember ? bankName(transfer.toBank(), "") : "")
        .add(row.isNegative() ? "-" : "")
        .add(parts.payer() ? transfer.fromAccount() : "")
        .add(parts.payee() ? transfer.toAccount() : "")
        .add(row.facts().id())
        .digest(parts.day() ? row.facts().day() : 0);
  }

  private boolean isPayeesEntry(Posting row) {
    return row.facts().swapped()
        || (row.facts().credit() && profile.credits() == Credits.PAYMENTS)
        || !file.owns(row.transfer().fromBank());
  }

  private String bankName(int bank, String outsider) {
    return bank == Transfer.OUTSIDER ? outsider : file.banks().get(bank);
  }

  void addFurtherFields(Posting row, String written) {
    Facts facts = row.facts();
    text.add(row.transfer().amount());
    if (file.hasRates()) {
      text.add(written);
    }
    if (hasIds()) {
      text.add(facts.id());
    }
    if (isNamed()) {
      text.add(facts.payment() ? "booked" : "void");
    }
    if (numbersEntries()) {
      text.add(isPayeesEntry(row) ? "true" : "");
    }

    if (hasDates()) {
      if (facts.day() != lastDay) {
        lastDay = facts.day();
        lastDate = lastDay == Facts.UNDATED ? "" : LocalDate.ofEpochDay(lastDay).toString();
      }
      text.add(facts.second() == Facts.NO_TIME ? lastDate : lastDate + clock(facts.second()));
    }
    if (hasVersions()) {
      text.add(facts.version() == Facts.NO_VERSION ? "" : Long.toString(facts.version()));
    }
    Change change = facts.change();
    if (change != null) {
      text.add(change.key())
          .add(String.valueOf(change.sequence()))
          .add(wordFor(change.operation()));
    }
  }

  private static String clock(int second) {
    char[] clock = "T00:00:00".toCharArray();
    for (int at = clock.length - 1, left = second; at > 0; at -= 3, left /= 60) {
      clock[at] = (char) ('0' + left % 10);
      clock[at - 1] = (char) ('0' + left % 60 / 10);
    }
    return new String(clock);
  }

  private static String wordFor(Operation operation) {
    return operation == Operation.STATE ? "upsert" : operation.name().toLowerCase(Locale.ROOT);
  }
}
