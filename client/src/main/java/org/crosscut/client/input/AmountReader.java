package org.crosscut.client.input;

import static org.crosscut.ledger.rows.Misread.show;

import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosscut.client.input.InputOptions.DecimalMark;
import org.jspecify.annotations.Nullable;

/**
 * Turns one file's amounts, as people write them, into plain decimals.
 *
 * <p>Unless the user names the decimal mark, each amount must speak for itself and the file must
 * agree with itself. 1,234 never does. 1.234 is the plain form and is read so, but is refused if
 * the file uses decimal commas elsewhere, or is separated by semicolons and never shows its mark.
 */
final class AmountReader {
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
  private static final String SETTLE = " Say which with --decimal point or --decimal comma.";

  private final @Nullable DecimalMark stated;
  private final boolean suspectComma;
  private final Supplier<String> place;
  private @Nullable String pointSeen;
  private @Nullable String commaSeen;
  private @Nullable String pointAssumed;
  private String unit = "";

  AmountReader(@Nullable DecimalMark stated, boolean suspectComma, Supplier<String> place) {
    this.stated = stated;
    this.suspectComma = suspectComma;
    this.place = place;
  }

  private static Pattern form(String group, String mark) {
    String grouped = "[1-9]\\d{0,2}(?:" + group + "\\d{2,3})*" + group + "\\d{3}";
    return Pattern.compile("(" + grouped + "|\\d*)(?:" + mark + "(\\d*))?");
  }

  /** The plain form of {@code text}. */
  String read(String text) {
    unit = "";
    if (text.length() > MAX_CHARS) {
      throw notANumber(text);
    }
    boolean pointIsSettled = stated == DecimalMark.POINT || pointSeen != null;
    return isPlain(text, pointIsSettled) ? text : undress(text);
  }

  /** The currency sign or code written with the last amount, or "". */
  String unit() {
    return unit;
  }

  /** Refuses what only the end of the file could have settled. */
  void finish() {
    if (suspectComma && pointAssumed != null && pointSeen == null) {
      throw new BadInput(
          "in the amount %s the point may mark decimals or thousands.%s"
              .formatted(pointAssumed, SETTLE));
    }
  }

  /** The common case, without a regular expression: it is most of the time that reading takes. */
  private static boolean isPlain(String text, boolean allowPoint) {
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
    return text.length() > first;
  }

  private String undress(String text) {
    Matcher parts = DRESSED.matcher(text.strip());
    if (!parts.matches() || (parts.group("open") == null) != (parts.group("close") == null)) {
      throw notANumber(text);
    }
    String signs = joined(parts, "open", "sign", "innerSign", "trailingSign");
    if (signs.length() > 1) {
      throw notANumber(text);
    }
    unit = joined(parts, "before", "after");
    String exponent = joined(parts, "exponent");
    Matcher number = chooseForm(text, parts.group("digits"), !exponent.isEmpty());
    String whole = NOT_DIGIT.matcher(number.group(1)).replaceAll("");
    String fraction = number.group(2);
    return (signs.isEmpty() || signs.equals("+") ? "" : "-")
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

  private Matcher chooseForm(String text, String digits, boolean hasExponent) {
    Matcher point = POINT_FORM.matcher(digits);
    Matcher comma = COMMA_FORM.matcher(digits);
    // Nobody groups the digits before an exponent.
    boolean asPoint = point.matches() && !(hasExponent && digits.contains(","));
    boolean asComma = comma.matches() && !(hasExponent && digits.contains("."));
    if (!asPoint && !asComma) {
      throw notANumber(text);
    }
    if (stated != null) {
      if (!(stated == DecimalMark.POINT ? asPoint : asComma)) {
        throw new BadInput("the amount " + show(text) + " contradicts the --decimal given.");
      }
      return stated == DecimalMark.POINT ? point : comma;
    }
    if (asPoint && asComma && digits.contains(",")) {
      throw new BadInput(
          "in the amount " + show(text) + " the comma may mark decimals or thousands." + SETTLE);
    }
    remember(text, asPoint, asComma, digits.contains("."));
    return asPoint ? point : comma;
  }

  private void remember(String text, boolean asPoint, boolean asComma, boolean hasPoint) {
    if (!asComma && pointSeen == null) {
      pointSeen = located(text);
    } else if (!asPoint && commaSeen == null) {
      commaSeen = located(text);
    } else if (asPoint && asComma && hasPoint && pointAssumed == null) {
      pointAssumed = located(text);
    }
    if (commaSeen != null && pointSeen != null) {
      throw new BadInput(
          "the amount %s has a decimal point, but %s a decimal comma. Save them all one way."
              .formatted(pointSeen, commaSeen));
    }
    if (commaSeen != null && pointAssumed != null) {
      throw new BadInput(
          "in the amount %s the point may mark decimals or, as %s suggests, thousands.%s"
              .formatted(pointAssumed, commaSeen, SETTLE));
    }
  }

  private String located(String text) {
    return show(text) + " (" + place.get() + ")";
  }

  private static BadInput notANumber(String text) {
    return new BadInput("the amount " + show(text) + " is not a number.");
  }
}
