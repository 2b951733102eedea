package org.crosscut.ledger.rows;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads dates and times. Without a declared format, only those that have one reading. */
final class Times {
  /** By far the commonest form, in parts: a formatter takes several times as long. */
  private static final Pattern YEAR_FIRST =
      Pattern.compile(
          "(\\d{4})[-/.](\\d\\d?)[-/.](\\d\\d?)"
              + "(?:[Tt ](\\d\\d?):(\\d\\d)(?::(\\d\\d)(?:[.,](\\d{1,9}))?)?"
              + " ?([Zz]|UTC|GMT|[+-]\\d\\d(?::?\\d\\d)?)?)?");

  private static final List<DateTimeFormatter> OTHERS =
      List.of(
          formatter("uuuuMMdd"),
          formatter("d.M.uuuu[ H:mm[:ss]]"),
          formatter("d[-][ ]MMM[-][ ]uuuu[ H:mm[:ss]]"),
          formatter("MMM d, uuuu"),
          DateTimeFormatter.ISO_ZONED_DATE_TIME);

  private static final LocalDateTime YEAR_ONE = LocalDate.of(1, 1, 1).atStartOfDay();

  private final @Nullable DateTimeFormatter declared;

  Times(@Nullable String pattern) {
    declared = pattern == null ? null : formatter(pattern);
  }

  /**
   * @throws IllegalArgumentException if it is no pattern
   */
  static DateTimeFormatter formatter(String pattern) {
    try {
      return new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendPattern(pattern)
          .parseDefaulting(ChronoField.ERA, 1)
          .toFormatter(Locale.ENGLISH)
          .withResolverStyle(ResolverStyle.STRICT);
    } catch (IllegalArgumentException bad) {
      throw new IllegalArgumentException(
          "the date format %s is no pattern such as dd/MM/yyyy: %s"
              .formatted(Misread.show(pattern), bad.getMessage()),
          bad);
    }
  }

  /** In UTC if the text has a zone, and as it is written otherwise. Null if it cannot be read. */
  @Nullable LocalDateTime read(String text) {
    LocalDateTime time = declared == null ? null : parse(declared, text);
    if (time == null) {
      Matcher parts = YEAR_FIRST.matcher(text);
      // A source that writes the day before the month must not have some rows read the other way.
      time = parts.matches() && (declared == null || isPlainIso(text)) ? yearFirst(parts) : null;
    }
    for (int at = 0; time == null && declared == null && at < OTHERS.size(); at++) {
      time = parse(OTHERS.get(at), text);
    }
    return time == null || time.getYear() < 1 || time.getYear() > 9999 ? null : time;
  }

  /**
   * The second of the day in a text such as {@code 2027-03-31T12:00:00.5Z}, whose first ten
   * characters are then its date. -1 if it has another form or zone.
   */
  static int isoClock(String text) {
    int end = text.length() - (text.endsWith("Z") ? 1 : 0);
    if (end < 19 || end == 20 || end > 29 || !isPlainIso(text)) return -1;
    if ((text.charAt(10) != 'T' && text.charAt(10) != ' ') || (end > 19 && text.charAt(19) != '.'))
      return -1;
    for (int at = 20; at < end; at++) {
      if (text.charAt(at) < '0' || text.charAt(at) > '9') return -1;
    }
    int hour = twoDigits(text, 11);
    int minute = twoDigits(text, 14);
    int second = twoDigits(text, 17);
    boolean isClock = text.charAt(13) == ':' && text.charAt(16) == ':';
    return isClock && hour < 24 && minute < 60 && second < 60
        ? 3600 * hour + 60 * minute + second
        : -1;
  }

  /** Or 100, if they are not. */
  private static int twoDigits(String text, int at) {
    int tens = text.charAt(at) - '0';
    int ones = text.charAt(at + 1) - '0';
    return tens < 0 || tens > 9 || ones < 0 || ones > 9 ? 100 : 10 * tens + ones;
  }

  static long micros(LocalDateTime time) {
    return ChronoUnit.MICROS.between(YEAR_ONE, time);
  }

  private static boolean isPlainIso(String text) {
    return text.length() >= 10 && text.charAt(4) == '-' && text.charAt(7) == '-';
  }

  private static @Nullable LocalDateTime yearFirst(Matcher parts) {
    try {
      String fraction = parts.group(7);
      LocalDateTime time =
          LocalDateTime.of(
              number(parts, 1),
              number(parts, 2),
              number(parts, 3),
              number(parts, 4),
              number(parts, 5),
              number(parts, 6),
              fraction == null ? 0 : Integer.parseInt((fraction + "00000000").substring(0, 9)));
      String zone = parts.group(8);
      return zone == null || Character.isLetter(zone.charAt(0))
          ? time
          : time.minusSeconds(ZoneOffset.of(zone).getTotalSeconds());
    } catch (DateTimeException _) {
      return null;
    }
  }

  private static int number(Matcher parts, int group) {
    String digits = parts.group(group);
    return digits == null ? 0 : Integer.parseInt(digits);
  }

  private static @Nullable LocalDateTime parse(DateTimeFormatter format, String text) {
    try {
      TemporalAccessor parsed = format.parse(text);
      LocalDate date = LocalDate.from(parsed);
      LocalTime time = parsed.query(TemporalQueries.localTime());
      ZoneId zone = parsed.query(TemporalQueries.zone());
      if (time == null) {
        // Such as hh with no AM or PM.
        boolean hasPartOfTime =
            Stream.of(ChronoField.values())
                .anyMatch(field -> field.isTimeBased() && parsed.isSupported(field));
        return hasPartOfTime ? null : date.atStartOfDay();
      }
      return zone == null
          ? date.atTime(time)
          : LocalDateTime.ofInstant(date.atTime(time).atZone(zone).toInstant(), ZoneOffset.UTC);
    } catch (DateTimeException _) {
      return null;
    }
  }
}
