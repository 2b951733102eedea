package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.crosscut.ledger.store.Decimal;
import org.jspecify.annotations.Nullable;

/** Reads an amount exactly, or says why not. Nothing is ever rounded. */
final class Amounts {
  private static final int MAX_CHARS = 80;
  private static final int MAX_WHOLE_DIGITS = 1 - Decimal.MIN_SCALE;
  private static final int DIGITS_IN_A_LONG = 18;
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?([0-9]+[.]?[0-9]*|[.][0-9]+)([eE][+-]?[0-9]{1,4})?");

  private Amounts() {}

  /** The usual case, such as -1234.50, without allocating. False for any other. */
  static boolean readPlain(byte[] text, int from, int to, Decimal into) {
    boolean negative = from < to && text[from] == '-';
    long units = 0;
    int digits = 0;
    int point = -1;
    for (int at = negative ? from + 1 : from; at < to; at++) {
      if (text[at] >= '0' && text[at] <= '9') {
        units = 10 * units + (text[at] - '0');
        digits++;
      } else if (text[at] == '.' && point < 0) {
        point = at;
      } else {
        return false;
      }
    }
    into.set(negative ? -units : units, point < 0 ? 0 : to - point - 1);
    return digits > 0 && digits <= DIGITS_IN_A_LONG;
  }

  /** Any form. Returns null, or what is wrong with the text. */
  static @Nullable String read(String padded, Decimal into) {
    String text = padded.strip();
    if (text.length() > MAX_CHARS) {
      return "is longer than " + MAX_CHARS + " characters";
    }
    byte[] bytes = text.getBytes(UTF_8);
    if (readPlain(bytes, 0, bytes.length, into)) {
      return null;
    }
    if (!NUMBER.matcher(text).matches()) {
      return "is not a number such as 1234.56, with no separators or currency";
    }
    BigDecimal amount = new BigDecimal(text);
    if (amount.signum() == 0 || amount.scale() > Decimal.MAX_SCALE) {
      amount = amount.stripTrailingZeros();
    }
    if (amount.scale() > Decimal.MAX_SCALE) {
      return "has more than " + Decimal.MAX_SCALE + " decimal places";
    }
    if (amount.precision() - amount.scale() > MAX_WHOLE_DIGITS) {
      return "has more than " + MAX_WHOLE_DIGITS + " digits before the point";
    }
    into.set(amount);
    return null;
  }
}
