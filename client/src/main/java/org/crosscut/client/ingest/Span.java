package org.crosscut.client.ingest;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/** The days of a file's first column of dates. */
final class Span {
  /** A booking moves by a long weekend at most, and a weekly order comes later than that. */
  private static final int NEAR_DAYS = 4;

  private final IntSet days = new IntOpenHashSet();
  private final IntSet close = new IntOpenHashSet();
  private long first = Long.MAX_VALUE;
  private long last;
  private int firstSwapped = Integer.MAX_VALUE;
  private final IntSet sampledMarks = new IntOpenHashSet();
  private int sampled;
  private boolean hasBlanks;
  private boolean showsOrder;

  static boolean areNear(int day, int other) {
    return Math.abs(day - other) <= NEAR_DAYS;
  }

  /** Whether some day is after the 12th, and so shows which of day and month comes first. */
  boolean showsOrder() {
    return showsOrder;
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
    if (days.add(day)) {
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
    return first <= time && time <= last && (!maySwap || days.contains(Dates.day(mark)));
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
