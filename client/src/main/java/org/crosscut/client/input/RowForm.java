package org.crosscut.client.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.crosscut.ledger.rows.Change;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.FeedOrder;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.NameParts;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.ledger.rows.Profile.Credits;
import org.crosscut.ledger.rows.Profile.Scope;

/** Writes one file's rows in the form that banks take, and names them as banks do. */
final class RowForm {
  /** What was written last. */
  final RowText text = new RowText();

  final boolean hasOperations;
  private final InputFile file;
  private final Profile profile;
  private final Layout layout;
  private final boolean hasTraces;
  private final boolean hasImages;
  private final boolean isNet;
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
    hasOperations = layout.fieldsOf(Column.OPERATION).findAny().isPresent();
    hasImages = hasIds() && hasOperations && profile.outsiders();
    isNet = new FeedOrder(layout).by() == FeedOrder.By.NET;
  }

  boolean hasIds() {
    return layout.has(Column.TRANSACTION_ID);
  }

  boolean hasVersions() {
    return hasIds() && (layout.has(Column.VERSION) || hasTraces);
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
    names.add(hasIds() ? "transaction_id,status" : "");
    names.add(numbersEntries() ? "payees_entry" : "");
    names.add(hasImages ? "image" : "");
    names.add(hasDates() ? "booking_date" : "");
    names.add(hasVersions() ? "version" : "");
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

  /**
   * A bank would follow it to the receipt that its update or its overwrite has put in its place.
   */
  private boolean isImage(Posting row) {
    Change change = row.facts().change();
    boolean isOverwritten =
        isNet && change == Change.DELETE && row.facts().version() == Facts.NO_VERSION;
    return row.transfer().fromBank() == Transfer.OUTSIDER
        && (change == Change.OLD_IMAGE || isOverwritten);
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
      text.add(facts.id()).add(facts.payment() ? "booked" : "void");
    }
    if (numbersEntries()) {
      text.add(isPayeesEntry(row) ? "true" : "");
    }
    if (hasImages) {
      text.add(isImage(row) ? "true" : "");
    }
    if (hasDates()) {
      if (facts.day() != lastDay) {
        lastDay = facts.day();
        lastDate = lastDay == Facts.UNDATED ? "" : LocalDate.ofEpochDay(lastDay).toString();
      }
      text.add(lastDate);
    }
    if (hasVersions()) {
      text.add(facts.version() == Facts.NO_VERSION ? "" : Long.toString(facts.version()));
    }
  }
}
