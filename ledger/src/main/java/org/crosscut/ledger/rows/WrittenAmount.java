package org.crosscut.ledger.rows;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An amount as people write it. This one grammar both reads amounts and tells {@link RowShape} what
 * could be one, so no amount that can be read is hidden from the guards.
 *
 * @param withPoint its plain form if a point marks decimals; null if it cannot be read so
 * @param withComma the same, if a comma does
 * @param unit the currency sign or code beside it, or ""
 */
public record WrittenAmount(@Nullable String withPoint, @Nullable String withComma, String unit) {
  private static final String UNIT = "\\p{Sc}|[A-Z]{1,3}\\p{Sc}|[A-Z]{3}";
  private static final Pattern DRESSED =
      Pattern.compile(
          "(?<open>\\()?(?<sign>[-+−])?\\h*(?:(?<before>"
              + UNIT
              + ")\\h*(?<innerSign>[-+−])?)?"
              + "(?<digits>[.,]?\\d(?:[\\d.,'’\\h]*[\\d.])?)(?<exponent>[eE][-+]?\\d{1,4})?"
              + "(?<trailingSign>-)?\\h*(?<after>"
              + UNIT
              + ")?(?<close>\\))?");
  private static final Pattern POINT_FORM = form("[,'’\\h]", "\\.");
  private static final Pattern COMMA_FORM = form("[.'’\\h]", ",");
  private static final Pattern NOT_DIGIT = Pattern.compile("\\D");
  private static final int MAX_CHARS = 200;

  private static Pattern form(String group, String mark) {
    String grouped = "[1-9]\\d{0,2}(?:" + group + "\\d{2,3})*" + group + "\\d{3}";
    return Pattern.compile("(" + grouped + "|\\d*)(?:" + mark + "(\\d*))?");
  }

  /** Null if the text is no amount, whichever mark it uses. */
  public static @Nullable WrittenAmount of(String text) {
    Matcher parts = DRESSED.matcher(text.strip());
    if (text.length() > MAX_CHARS
        || !parts.matches()
        || (parts.group("open") == null) != (parts.group("close") == null)) {
      return null;
    }
    String signs = joined(parts, "open", "sign", "innerSign", "trailingSign");
    String sign = signs.isEmpty() || signs.equals("+") ? "" : "-";
    String digits = parts.group("digits");
    String exponent = joined(parts, "exponent");
    // Nobody groups the digits before an exponent.
    boolean scaled = !exponent.isEmpty();
    String point =
        scaled && digits.contains(",") ? null : plain(sign, POINT_FORM.matcher(digits), exponent);
    String comma =
        scaled && digits.contains(".") ? null : plain(sign, COMMA_FORM.matcher(digits), exponent);
    // In $5 USD, the code says which dollar.
    String unit = joined(parts, "before", "after");
    if (parts.group("before") != null && parts.group("after") != null) {
      unit = Currencies.both(parts.group("before"), parts.group("after"));
    }
    return signs.length() > 1 || unit == null || (point == null && comma == null)
        ? null
        : new WrittenAmount(point, comma, unit);
  }

  /** Whether {@link #of} would read it. */
  public static boolean isAmount(String text) {
    return isPlain(text, true) || of(text) != null;
  }

  /** The common case, without a regular expression: it is most of the time that reading takes. */
  public static boolean isPlain(String text, boolean allowPoint) {
    int first = text.startsWith("-") ? 1 : 0;
    boolean pointAllowed = allowPoint;
    for (int i = first; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c == '.' && pointAllowed && i > first && i + 1 < text.length()) {
        pointAllowed = false;
      } else if (c < '0' || c > '9') {
        return false;
      }
    }
    return text.length() > first && text.length() <= MAX_CHARS;
  }

  private static @Nullable String plain(String sign, Matcher number, String exponent) {
    if (!number.matches()) {
      return null;
    }
    String whole = NOT_DIGIT.matcher(number.group(1)).replaceAll("");
    String fraction = number.group(2);
    return sign
        + (whole.isEmpty() ? "0" : whole)
        + (fraction == null || fraction.isEmpty() ? "" : "." + fraction)
        + exponent;
  }

  private static String joined(Matcher parts, String... groups) {
    var text = new StringBuilder();
    for (String group : groups) {
      text.append(parts.group(group) == null ? "" : parts.group(group));
    }
    return text.toString();
  }
}
