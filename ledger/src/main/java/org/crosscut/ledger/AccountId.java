package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.ledger.rows.ZeroIds;
import org.jspecify.annotations.Nullable;

/** A reusable register for an account's id, in its one spelling, as a range of an array. */
final class AccountId {
  byte[] bytes = new byte[0];
  int from;
  int to;

  static AccountId of(byte[] spelled) {
    AccountId id = new AccountId();
    id.set(spelled, 0, spelled.length);
    return id;
  }

  static @Nullable String problem(int lengthBytes) {
    if (lengthBytes > Intake.MAX_ACCOUNT_BYTES) {
      return "is longer than " + Intake.MAX_ACCOUNT_BYTES + " bytes";
    }
    return lengthBytes == 0 ? "is empty" : null;
  }

  /** Takes a field of the row, as the reader of files would. */
  void read(CsvScanner row, int field, boolean literal) {
    set(row.bytes(), row.start(field), row.end(field));
    if (!isBare()) {
      String id = literal ? row.text(field) : Ids.unguarded(row.bare(field));
      byte[] text = id.getBytes(UTF_8);
      set(text, 0, id.isBlank() ? 0 : text.length);
    }
  }

  boolean isEmpty() {
    return from == to;
  }

  boolean isPlaceholder(Profile profile) {
    return Ids.doubt(bytes, from, to) == Doubt.PLACEHOLDER
        || ZeroIds.isSkipped(profile, bytes, from, to);
  }

  /** Refuses it, or gives it its one spelling. */
  void check(CsvScanner row, Column column, int field, boolean literal) {
    String problem = problem(to - from);
    if (problem != null) {
      throw row.bad(column + " " + problem);
    }
    Doubt doubt = literal ? null : Ids.doubt(bytes, from, to);
    if (doubt != null) {
      throw Ids.misread(doubt, row.text(field), row.line());
    }
    byte[] respelled = Ids.CANONICAL.respelled(bytes, from, to);
    if (respelled != null) {
      set(respelled, 0, respelled.length);
    }
  }

  private void set(byte[] text, int start, int end) {
    bytes = text;
    from = start;
    to = end;
  }

  /** False if either end is anything that may be padding, or begins a guard. */
  private boolean isBare() {
    return from < to && bytes[from] > ' ' && bytes[from] != '=' && bytes[to - 1] > ' ';
  }
}
