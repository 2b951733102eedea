package org.crosscut.ledger.rows;

import java.time.Year;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosscut.ledger.rows.Profile.Says;
import org.jspecify.annotations.Nullable;

/** Reads a column such as deleted_at, where many tables write a far date for a live row. */
final class DeletionTimes {
  private static final Pattern NOT_SET = Pattern.compile("nat|-1|0[^1-9]*");
  private static final Pattern SINCE_1970 = Pattern.compile("1\\d{9}(\\d{3}){0,3}(\\.\\d+)?");

  /** First, or after the day and the month. */
  private static final Pattern YEAR =
      Pattern.compile("(?:\\d{1,2}\\W\\w{1,3}\\W|(?=\\d{8}|\\d{4}\\W))(\\d{4})");

  private static final int LAST_ORIGIN = 1970;
  private static final int FIRST_REAL = 2001;
  private static final int FIRST_NEVER = 2099;

  private DeletionTimes() {}

  /** Null if it may be either a time or none. */
  static @Nullable Says said(String word) {
    if (Ids.isPlaceholder(word) || NOT_SET.matcher(word).matches()) return Says.PAYMENT;
    if (SINCE_1970.matcher(word).matches()) return Says.DELETE;
    Matcher date = YEAR.matcher(word);
    if (!date.lookingAt()) return null;
    int year = Integer.parseInt(date.group(1));
    if (year <= LAST_ORIGIN || year >= FIRST_NEVER) return Says.PAYMENT;
    return year >= FIRST_REAL && year <= Year.now(ZoneOffset.MAX).getValue() ? Says.DELETE : null;
  }
}
