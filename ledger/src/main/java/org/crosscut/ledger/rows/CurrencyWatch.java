package org.crosscut.ledger.rows;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Judges whether one column names the currency. A few values of another kind do not clear it. */
final class CurrencyWatch {
  private static final Predicate<String> LIKE_A_CODE =
      Pattern.compile("[A-Z]{3,4}").asMatchPredicate();

  /** What a sign becomes in a file that is read in the wrong encoding. */
  private static final String UNREADABLE = "\uFFFD";

  private static final int ROWS_BEFORE_GIVING_UP = 64;
  private static final int MOST_NAMES = 1000;

  /** So many rows of a word such as TRY, and of nothing else, are a currency. */
  private static final int ROWS_OF_ONE_WORD = 5;

  /** By how many a name's rows with equal amounts outnumber its others. */
  private static final class Unconverted {
    long lead;
    long firstLine;
  }

  private enum Kind {
    NOTHING,
    CURRENCY,
    UNKNOWN_CODE,
    TEXT
  }

  /** How surely the column's name says that it holds currencies. "Valuta" may be a date. */
  enum Hint {
    NONE,
    LIKELY,
    PLAIN
  }

  final int field;
  final Currencies named = new Currencies();
  private final Hint hint;
  private final boolean byName;
  private final int amount;
  private final int ownAmount;
  private final Map<String, Unconverted> unconverted = new LinkedHashMap<>();
  private String firstName = "";
  private boolean varies;
  private String last = "";
  private Kind lastKind = Kind.NOTHING;
  private long currencies;
  private long unknownCodes;
  private long texts;
  private boolean certain;
  private @Nullable Misread objection;

  /**
   * @param ownAmount the field of another amount that this column belongs to, if there is one. The
   *     column then counts only for names with which the two are mostly equal, and so nothing was
   *     converted.
   */
  CurrencyWatch(int field, Hint hint, int amount, int ownAmount) {
    this.field = field;
    this.hint = hint;
    this.amount = amount;
    this.ownAmount = ownAmount;
    byName = hint != Hint.NONE;
  }

  /** Takes in a row, and says whether the column is still worth watching. */
  boolean see(Row row, int sign) {
    String text = OtherColumns.textOf(row, field);
    if (ownAmount == Currencies.NO_COLUMN) {
      count(text, row.line());
    } else if (!text.isEmpty() && sign != 0 && unconverted.size() < MOST_NAMES) {
      Unconverted rows = unconverted.computeIfAbsent(text, _ -> new Unconverted());
      boolean converted = isConverted(row);
      rows.lead += converted ? -1 : 1;
      rows.firstLine = rows.firstLine == 0 && !converted ? row.line() : rows.firstLine;
    }
    return byName || texts <= ROWS_BEFORE_GIVING_UP + currencies;
  }

  /** After the last row. Two amounts may be equal by chance in a currency that is converted. */
  void finish() {
    unconverted.forEach((text, rows) -> {
      if (rows.lead > 0) count(text, rows.firstLine);
    });
  }

  private void count(String text, long line) {
    if (!text.equals(last)) {
      last = text;
      lastKind = judge(text, line);
    }
    currencies += lastKind == Kind.CURRENCY ? 1 : 0;
    unknownCodes += lastKind == Kind.UNKNOWN_CODE ? 1 : 0;
    texts += lastKind == Kind.TEXT ? 1 : 0;
  }

  private boolean isConverted(Row row) {
    WrittenAmount booked = WrittenAmount.of(OtherColumns.textOf(row, amount));
    WrittenAmount own = WrittenAmount.of(OtherColumns.textOf(row, ownAmount));
    return booked == null || own == null || !booked.isAsLargeAs(own);
  }

  private Kind judge(String text, long line) {
    String name = Currencies.canonical(text);
    if (name.isEmpty()) {
      return Kind.NOTHING;
    }
    firstName = firstName.isEmpty() ? name : firstName;
    varies |= !name.equals(firstName);
    try {
      if (objection == null) {
        named.see(text, line);
      }
    } catch (Misread misread) {
      objection = misread;
    }
    // A number is a currency only in a column that says so, and a short one may be the bank's own.
    boolean mayBeNumber = hint == Hint.LIKELY || (byName && text.length() == 3);
    if (text.equals(UNREADABLE)
        || (Currencies.isKnown(name) && (mayBeNumber || !Character.isDigit(text.charAt(0))))) {
      certain |= byName || !Currencies.ALSO_WORDS.contains(name);
      return Kind.CURRENCY;
    }
    return LIKE_A_CODE.test(text) ? Kind.UNKNOWN_CODE : Kind.TEXT;
  }

  /** After the last row. */
  boolean namesCurrencies() {
    boolean oneWord =
        !varies
            && currencies >= ROWS_OF_ONE_WORD
            && last.equals(firstName)
            && Currencies.SELDOM_WORDS.contains(last);
    // A bank's own numbers for currencies are in no list, but two of them are two currencies.
    return oneWord
        || (hint == Hint.PLAIN && varies)
        || (certain && (byName || (currencies >= unknownCodes && currencies >= 3 * texts)));
  }

  /** Why the column does not name one currency, if it does not. */
  @Nullable Misread objection() {
    return objection;
  }
}
