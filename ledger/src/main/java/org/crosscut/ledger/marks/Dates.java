package org.crosscut.ledger.marks;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads one column's dates as marks, whatever their spelling. Banks store the marks, so they must
 * never change.
 *
 * <pre>
 * mark = day:u15 second:u17    days since 1980; the second is 0 if no time is given; 0 for no date
 * </pre>
 *
 * <p>01/02/2027 is always read day first, so that equal texts have equal marks in any file.
 */
public final class Dates {
  private static final int OFFSET_STEP_SECONDS = 30 * 60;
  private static final int MOST_OFFSET_SECONDS = 14 * 60 * 60;
  private static final int SECOND_BITS = 17;
  private static final int DAY_MASK = (1 << 15) - 1;
  private static final long FIRST_DAY = LocalDate.of(1980, 1, 1).toEpochDay();
  private static final List<String> MONTHS =
      List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");

  private static final String TIME =
      "(?:[ T,]*(?<h>\\d{1,2})[:.]?(?<min>\\d\\d)(?:[:.]?(?<s>\\d\\d)(?:[.,]\\d+)?)? ?(?<half>[AP]M)?)?"
          + " ?(?:Z|[A-Z]{3,4}|[-+]\\d\\d:\\d\\d|(?<=:.{2,13})[-+]\\d\\d(?::?\\d\\d)?)?";

  /** Three numbers of two digits with hyphens or spaces between are as likely a sort code. */
  private static final Pattern NUMERIC =
      form(
          "(?<d>\\d{1,2})(?<by>\\. |[-/. ])(?<m>\\d{1,2})\\k<by>(?<y>\\d{4}|(?<=[/.])\\d\\d)(?!\\d)");

  private static final List<Pattern> FORMS =
      List.of(
          form("(?<y>\\d{4})([-/.])(?<m>\\d{1,2})\\2(?<d>\\d{1,2})(?!\\d)"),
          NUMERIC,
          form("(?<y>(?:19|20)\\d\\d)(?<m>\\d\\d)(?<d>\\d\\d)(?=$|\\D|\\d{6}$)"),
          form("(?<d>\\d{1,2})[-/. ]*(?<m>[A-Z]{3,9})[-/. ]*(?<y>\\d{4}|\\d\\d)(?!\\d)"),
          form("(?<m>[A-Z]{3,9})\\.? (?<d>\\d{1,2}),? (?<y>\\d{4})(?!\\d)"));

  private static final Pattern TIME_ALONE =
      Pattern.compile("(?=\\d\\d?:\\d\\d)" + TIME, Pattern.CASE_INSENSITIVE);

  private final List<Matcher> matchers = FORMS.stream().map(form -> form.matcher("")).toList();
  private String lastText = "";
  private int lastMark;
  private boolean eitherOrder;
  private boolean dayFirst;

  private static Pattern form(String date) {
    return Pattern.compile(date + TIME, Pattern.CASE_INSENSITIVE);
  }

  public int mark(String text) {
    if (!text.equals(lastText)) {
      lastText = text;
      lastMark = 0;
      for (Matcher matcher : matchers) {
        if (matcher.reset(text.strip()).matches()) {
          lastMark = read(matcher);
          break;
        }
      }
    }
    return lastMark;
  }

  /** Whether, for all that was read, the month may come first. */
  public boolean maySwap() {
    return eitherOrder && !dayFirst;
  }

  static boolean isTime(String text) {
    return TIME_ALONE.matcher(text).matches();
  }

  /** A date's mark with the time of day from another column, if it has none of its own. */
  static int at(int mark, String time) {
    Matcher parts = TIME_ALONE.matcher(time.strip());
    return mark == 0 || hasTime(mark) || !parts.matches()
        ? mark
        : mark | Math.max(0, secondOf(parts));
  }

  public static int day(int mark) {
    return mark >>> SECOND_BITS;
  }

  public static boolean hasSeconds(int mark) {
    return second(mark) % 60 != 0;
  }

  public static boolean hasTime(int mark) {
    return second(mark) > 0;
  }

  /** Of two marks of one day. A spreadsheet drops the seconds. */
  public static boolean timesDiffer(int one, int other) {
    int unit = second(one) % 60 == 0 || second(other) % 60 == 0 ? 60 : 1;
    return hasTime(one) && hasTime(other) && second(one) / unit != second(other) / unit;
  }

  /** Whether two times may be one instant, as clocks show it in two zones. */
  public static boolean areZonesApart(int one, int other) {
    int unit = hasSeconds(one) && hasSeconds(other) ? 1 : 60;
    long apart = Math.abs(seconds(one) / unit - seconds(other) / unit) * unit;
    return hasTime(one)
        && hasTime(other)
        && apart > 0
        && apart <= MOST_OFFSET_SECONDS
        && apart % OFFSET_STEP_SECONDS == 0;
  }

  private static long seconds(int mark) {
    return TimeUnit.DAYS.toSeconds(day(mark)) + second(mark);
  }

  /** The day with its day and month exchanged, if there is one. */
  public static int swapped(int day) {
    LocalDate date = LocalDate.ofEpochDay(FIRST_DAY + day);
    return isAfterTheTwelfth(day)
        ? day
        : dayOf(date.getYear(), date.getDayOfMonth(), date.getMonthValue());
  }

  public static boolean isAfterTheTwelfth(int day) {
    return LocalDate.ofEpochDay(FIRST_DAY + day).getDayOfMonth() > MONTHS.size();
  }

  private static int second(int mark) {
    return mark & (1 << SECOND_BITS) - 1;
  }

  private static int dayOf(int year, int month, int day) {
    return (int) (LocalDate.of(year, month, day).toEpochDay() - FIRST_DAY) & DAY_MASK;
  }

  private int read(Matcher date) {
    int year = number(date, "y") + (date.group("y").length() == 2 ? 2000 : 0);
    String name = date.group("m").toLowerCase(Locale.ROOT);
    int month = name.length() > 2 ? MONTHS.indexOf(name.substring(0, 3)) + 1 : number(date, "m");
    int day = number(date, "d");
    int second = secondOf(date);
    if (second < 0) {
      return 0;
    }
    boolean numeric = date.pattern() == NUMERIC;
    eitherOrder |= numeric && !date.group("by").startsWith(".");
    dayFirst |= numeric && day > MONTHS.size();
    try {
      int days =
          numeric && month > MONTHS.size() ? dayOf(year, day, month) : dayOf(year, month, day);
      return days << SECOND_BITS | second;
    } catch (DateTimeException _) {
      return 0;
    }
  }

  /** Negative if there is no such time. */
  private static int secondOf(Matcher time) {
    int hour = number(time, "h");
    if (time.group("half") != null) {
      hour = hour % 12 + (time.group("half").equalsIgnoreCase("PM") ? 12 : 0);
    }
    return hour > 24 || number(time, "min") > 59 || number(time, "s") > 60
        ? -1
        : 3600 * hour + 60 * number(time, "min") + number(time, "s");
  }

  private static int number(Matcher date, String group) {
    String digits = date.group(group);
    return digits == null ? 0 : Integer.parseInt(digits);
  }
}
