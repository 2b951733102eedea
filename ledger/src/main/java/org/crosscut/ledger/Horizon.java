package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The booking days of which some names are forgotten. In a checkpoint:
 *
 * <pre>
 * Horizon = days:ints undatedUpTo:zigzag
 * </pre>
 */
final class Horizon {
  private static final int NEVER = Integer.MIN_VALUE;

  private final IntSortedSet days = new IntRBTreeSet();
  private int undatedUpTo = NEVER;

  void close(int day) {
    days.add(day);
  }

  /** Undated rows are forgotten, which may have been booked on any day up to that one. */
  void closeUpTo(int day) {
    undatedUpTo = Math.max(undatedUpTo, day);
  }

  /** Whether a row of that day, or of none, may have had a name that is forgotten. */
  boolean hides(int day) {
    return day == Bins.UNDATED
        ? undatedUpTo != NEVER || !days.isEmpty()
        : day <= undatedUpTo || days.contains(day);
  }

  @Nullable String lastDay() {
    int upTo = Math.max(undatedUpTo, days.isEmpty() ? NEVER : days.lastInt());
    return upTo == NEVER ? null : DayCount.text(upTo);
  }

  void write(ByteWriter out) {
    out.writeInts(days.toIntArray()).writeSignedVarLong(undatedUpTo);
  }

  /** Fills a new one from a checkpoint. */
  void read(ByteReader in) {
    days.addAll(new IntRBTreeSet(in.readInts()));
    undatedUpTo = (int) in.readSignedVarLong();
  }
}
