package org.crosscut.client.ingest;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.stream.IntStream;
import org.crosscut.ledger.marks.Dates;
import org.crosscut.ledger.marks.Marker;

/** The days of a file's first column of dates. */
final class Span {
  /** A booking moves by a long weekend at most, and a weekly order comes later than that. */
  private static final int NEAR_DAYS = 4;

  private static final int WEEK_DAYS = 7;
  private static final double MONTH_DAYS = 365.25 / 12;

  private final Int2IntOpenHashMap days = new Int2IntOpenHashMap();
  private final IntSet close = new IntOpenHashSet();
  private long first = Long.MAX_VALUE;
  private long last;
  private int firstSwapped = Integer.MAX_VALUE;
  private final IntSet sampledMarks = new IntOpenHashSet();
  private int lastSwapped;
  private long rows;
  private int sampled;
  private boolean hasBlanks;
  private boolean showsOrder;

  static boolean areNear(int day, int other) {
    return Math.abs(day - other) <= NEAR_DAYS;
  }

  /** Whether two marks are whole weeks apart, or about whole months. */
  static boolean areOnSchedule(int mark, int other, boolean maySwap) {
    int day = Dates.day(mark);
    int otherDay = Dates.day(other);
    return isPeriod(Math.abs(day - otherDay))
        || (maySwap && isPeriod(Math.abs(Dates.swapped(day) - Dates.swapped(otherDay))));
  }

  private static boolean isPeriod(int days) {
    return days > NEAR_DAYS
        && (days % WEEK_DAYS == 0 || Math.abs(Math.IEEEremainder(days, MONTH_DAYS)) <= NEAR_DAYS);
  }

  /** Whether some day is after the 12th, and so shows which of day and month comes first. */
  boolean showsOrder() {
    return showsOrder;
  }

  boolean isOneDay() {
    return days.size() == 1;
  }

  void add(int mark) {
    if (mark == 0) {
      hasBlanks = true;
      return;
    }
    first = Math.min(first, Integer.toUnsignedLong(mark));
    last = Math.max(last, Integer.toUnsignedLong(mark));
    if (sampled < Marker.SAMPLE_ROWS) {
      sampled++;
      sampledMarks.add(mark);
    }
    int day = Dates.day(mark);
    rows++;
    if (days.addTo(day, 1) == 0) {
      lastSwapped = Math.max(lastSwapped, Dates.swapped(day));
      firstSwapped = Math.min(firstSwapped, Dates.swapped(day));
      showsOrder |= Dates.isAfterTheTwelfth(day);
      close.add(Dates.swapped(day));
      for (int shift = -NEAR_DAYS; shift <= NEAR_DAYS; shift++) {
        close.add(day + shift);
        close.add(Dates.swapped(Dates.swapped(day) + shift));
      }
    }
  }

  /** Whether the file would have a row of that date. Days that may be swapped have no order. */
  boolean covers(int mark, boolean maySwap) {
    long time = Integer.toUnsignedLong(mark);
    return first <= time && time <= last && (!maySwap || days.containsKey(Dates.day(mark)));
  }

  /**
   * Whether the file has the whole of that day, for all that can be seen. An export may begin or
   * end within a day, and has late rows of days that have rolled out.
   */
  boolean hasWhole(int mark, boolean monthFirst) {
    int day = Dates.day(mark);
    boolean inside =
        monthFirst
            ? firstSwapped < Dates.swapped(day) && Dates.swapped(day) < lastSwapped
            : Dates.day((int) first) < day && day < Dates.day((int) last);
    return inside && isFull(day);
  }

  /** Whether the file has only a few rows up to that day, which may all have come late. */
  boolean mayBeginAfter(int day, boolean maySwap) {
    return !isFull(day)
        && (fullDays().allMatch(full -> day < full)
            || (maySwap && fullDays().allMatch(full -> Dates.swapped(day) < Dates.swapped(full))));
  }

  private IntStream fullDays() {
    return days.keySet().intStream().filter(this::isFull);
  }

  private boolean isFull(int day) {
    return 2L * days.get(day) * days.size() >= rows;
  }

  /** Whether the date is before all of the file's, so that its row may have rolled out. */
  boolean beginsAfter(int mark, boolean monthFirst) {
    return monthFirst
        ? Dates.swapped(Dates.day(mark)) < firstSwapped
        : Integer.toUnsignedLong(mark) < first;
  }

  /** False if many rows share a time, as they do that of their batch, or a midnight elsewhere. */
  boolean timesTell() {
    return 2 * sampledMarks.size() > sampled;
  }

  /** False only if a row of that date is {@link Likeness#APART} from all of the file's. */
  boolean mayConcern(int mark) {
    return mark == 0 || hasBlanks || close.contains(Dates.day(mark)) || covers(mark, false);
  }
}
