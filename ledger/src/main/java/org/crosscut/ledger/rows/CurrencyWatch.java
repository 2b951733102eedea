package org.crosscut.ledger.rows;

import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Judges whether one column names the currency. A few values of another kind do not clear it. */
final class CurrencyWatch implements OtherColumns.Watch {
  private static final Predicate<String> NAMES_ONE =
      Pattern.compile("curr?|devise|w(ä|ae?)hrung|valuta|waluta|moneda|moeda|divisa|munt")
          .asMatchPredicate();
  private static final Predicate<String> LIKE_A_CODE =
      Pattern.compile("[A-Z]{3,4}").asMatchPredicate();

  /** What a sign becomes in a file that is read in the wrong encoding. */
  private static final String UNREADABLE = "\uFFFD";

  private static final int ROWS_BEFORE_GIVING_UP = 64;

  private enum Kind {
    NOTHING,
    CURRENCY,
    UNKNOWN_CODE,
    TEXT
  }

  final int field;
  final Currencies named = new Currencies();
  private final boolean byName;
  private String last = "";
  private Kind lastKind = Kind.NOTHING;
  private long currencies;
  private long unknownCodes;
  private long texts;
  private boolean certain;
  private @Nullable Misread objection;

  CurrencyWatch(String name, int field) {
    this.field = field;
    byName = NAMES_ONE.test(Row.simplify(name));
  }

  @Override
  public boolean see(Row row, int sign) {
    String text = OtherColumns.textOf(row, field);
    if (!text.equals(last)) {
      last = text;
      lastKind = judge(text, row.line());
    }
    currencies += lastKind == Kind.CURRENCY ? 1 : 0;
    unknownCodes += lastKind == Kind.UNKNOWN_CODE ? 1 : 0;
    texts += lastKind == Kind.TEXT ? 1 : 0;
    return byName || texts <= ROWS_BEFORE_GIVING_UP + currencies;
  }

  private Kind judge(String text, long line) {
    String name = Currencies.canonical(text);
    if (name.isEmpty()) {
      return Kind.NOTHING;
    }
    try {
      if (objection == null) {
        named.see(text, line);
      }
    } catch (Misread misread) {
      objection = misread;
    }
    // Three digits are a currency only in a column that says so.
    if (text.equals(UNREADABLE)
        || (Currencies.isKnown(name) && (byName || !Character.isDigit(text.charAt(0))))) {
      certain |= byName || !Currencies.ALSO_WORDS.contains(name);
      return Kind.CURRENCY;
    }
    return LIKE_A_CODE.test(text) ? Kind.UNKNOWN_CODE : Kind.TEXT;
  }

  /** After the last row. */
  boolean namesCurrencies() {
    return certain && (byName || (currencies >= unknownCodes && currencies >= 3 * texts));
  }

  /** Why the column does not name one currency, if it does not. */
  @Nullable Misread objection() {
    return objection;
  }
}
