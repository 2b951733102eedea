package org.crosscut.client.input;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Misread;
import org.jspecify.annotations.Nullable;

/**
 * Watches a text's last column. Many editors leave out the last line end, so a text without one is
 * doubted only if its last value may be the start of one like those above it.
 */
final class LastField {
  /** So many values have the same number of decimals, or of digits, only by a fixed form. */
  private static final int ROWS_THAT_SHOW_DECIMALS = 5;

  private static final int ROWS_THAT_SHOW_DIGITS = 30;
  private static final int MOST_WORDS = 10_000;
  private static final List<Column> OPEN_ENDED =
      List.of(
          Column.FROM_ACCOUNT,
          Column.TO_ACCOUNT,
          Column.TRANSACTION_ID,
          Column.BOOKING_DATE,
          Column.VERSION);

  private enum Holds {
    NOTHING_USED,
    AMOUNTS,
    IDS,
    /** Banks, currencies, statuses and the like. */
    WORDS
  }

  private final int field;
  private final Holds holds;
  private final Set<String> words = new HashSet<>();
  private @Nullable String last;
  private long above;
  private int longest;
  private int shortest = Integer.MAX_VALUE;
  private int fewestDecimals = Integer.MAX_VALUE;
  private boolean padsWholeNumbers;

  LastField(Layout layout, int field) {
    this.field = field;
    if (layout.field(Column.AMOUNT) == field) {
      holds = Holds.AMOUNTS;
    } else if (OPEN_ENDED.stream().anyMatch(column -> layout.field(column) == field)) {
      holds = Holds.IDS;
    } else {
      holds = layout.uses(field) ? Holds.WORDS : Holds.NOTHING_USED;
    }
  }

  void see(TableRow row) {
    if (last != null) {
      above++;
      longest = Math.max(longest, last.length());
      shortest = Math.min(shortest, last.length());
      if (holds == Holds.WORDS && words.size() < MOST_WORDS) words.add(last);
      if (holds == Holds.AMOUNTS) {
        fewestDecimals = Math.min(fewestDecimals, decimals(last));
        padsWholeNumbers |= last.endsWith("00") && decimals(last) == ".00".length();
      }
    }
    last = row.text(field);
  }

  /** With their mark. */
  private static int decimals(String amount) {
    int mark = Math.max(amount.lastIndexOf('.'), amount.lastIndexOf(','));
    return mark < 0 ? 0 : amount.length() - mark;
  }

  /** For a text that has no last line end. */
  void requireWhole() {
    String value = last;
    if (value == null || above == 0) return;
    boolean mayBeCut =
        switch (holds) {
          // The row is as good as whole, but those after it would be missing.
          case NOTHING_USED ->
              shortest == longest && value.length() < shortest && above >= ROWS_THAT_SHOW_DIGITS;
          case IDS -> value.length() < longest && !(value.isEmpty() && shortest == 0);
          case WORDS ->
              !words.contains(value) && words.stream().anyMatch(word -> word.startsWith(value));
          case AMOUNTS ->
              decimals(value) < fewestDecimals
                  ? padsWholeNumbers || above >= ROWS_THAT_SHOW_DECIMALS
                  : decimals(value) == 0
                      && value.length() < shortest
                      && above >= ROWS_THAT_SHOW_DIGITS;
        };
    if (mayBeCut) {
      throw new BadInput(
          ("the last value, %s, is shorter than those above it and has no line end, so the file may"
                  + " be cut short. If it is whole, end the line.")
              .formatted(Misread.show(value)));
    }
  }
}
