package org.crosscut.ledger.rows;

import java.math.BigDecimal;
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
  private static final String SIGN_OR_CODE = "\\p{Sc}|[A-Z]{1,3}\\p{Sc}|[A-Z]{3}";
  private static final Pattern SURELY_A_UNIT = Pattern.compile(SIGN_OR_CODE);
  private static final String UNIT = SIGN_OR_CODE + "|(?i:kr|rs)\\.|\\p{L}{1,5}";
  private static final Pattern DRESSED =
      Pattern.compile(
          "(?<open>\\()?(?<sign>[-+−])?\\h*(?:(?<before>"
              + UNIT
              + ")\\h*(?<innerSign>[-+−])?(?<innerOpen>\\()?)?"
              + "(?<digits>[.,]?\\d(?:[\\d.,'’\\h]*[\\d.])?)(?<exponent>[eE][-+]?\\d{1,4})?"
              + "(?<trailingSign>-)?(?<innerClose>\\))?\\h*(?<after>"
              + UNIT
              + ")?(?<close>\\))?");

  /** Zero in a spreadsheet's format for accounts. A dash by itself is a missing value. */
  private static final Pattern DASH =
      Pattern.compile("(\\p{Sc}|[A-Z]{1,3}\\p{Sc})\\h*-|-\\h*(\\p{Sc}|[A-Z]{1,3}\\p{Sc})");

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
    if (text.length() > MAX_CHARS) {
      return null;
    }
    Matcher parts = DRESSED.matcher(text.strip());
    if (!parts.matches()) {
      Matcher dash = DASH.matcher(text.strip());
      return dash.matches()
          ? new WrittenAmount("0", "0", dash.group(dash.group(1) == null ? 2 : 1))
          : null;
    }
    if (joined(parts, "open", "innerOpen").length() != joined(parts, "innerClose", "close").length()
        || !isUnit(parts.group("before"))
        || !isUnit(parts.group("after"))) {
      return null;
    }
    String signs = joined(parts, "open", "sign", "innerSign", "innerOpen", "trailingSign");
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

  /** The plain form of a bare number whose decimal mark is a comma, or "" if it is none. */
  public static String withDecimalComma(String text) {
    WrittenAmount written = of(text);
    return written == null || written.withComma == null || !written.unit.isEmpty()
        ? ""
        : written.withComma;
  }

  private static boolean isUnit(@Nullable String word) {
    return word == null || SURELY_A_UNIT.matcher(word).matches() || Currencies.isUnit(word);
  }

  /** Whether the two may be one number, but for their signs. */
  boolean isAsLargeAs(WrittenAmount other) {
    return isAsLarge(withPoint, other.withPoint) || isAsLarge(withComma, other.withComma);
  }

  private static boolean isAsLarge(@Nullable String one, @Nullable String other) {
    return one != null
        && other != null
        && new BigDecimal(one).abs().compareTo(new BigDecimal(other).abs()) == 0;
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
