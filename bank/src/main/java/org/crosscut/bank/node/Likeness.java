package org.crosscut.bank.node;

import java.util.List;
import org.crosscut.bank.groups.GroupTable;

/**
 * What a bank remembers of a group, to know it again on a later night, when it has another id.
 *
 * @param accounts at all banks, perhaps roughly
 * @param own how many were at this bank
 * @param marks the hashes of those or, if they were many, of a sample
 */
@SuppressWarnings("ArrayRecordComponent")
record Likeness(int accounts, int own, long[] marks) {
  private static final int MOST_MARKS = 16;

  /** Own members alone cannot tell, where a bank has only one or two. */
  private static final double MOST_GROWTH = 1.5;

  static Likeness of(int accounts, List<String> own) {
    return new Likeness(
        accounts,
        own.size(),
        own.stream().mapToLong(GroupTable::markOf).sorted().limit(MOST_MARKS).toArray());
  }

  /** Whether a group with so many of the marks has come out of this one. */
  boolean leadsTo(int hits) {
    return 2 * hits > marks.length;
  }

  /** Whether it is still this one: over half of all own members, then and now, are in both. */
  boolean fits(int hits, int accountsNow, int ownNow) {
    double shared = (double) own * hits / marks.length;
    return 2 * shared > own + ownNow - shared
        && Math.max(accounts, accountsNow) <= MOST_GROWTH * Math.min(accounts, accountsNow);
  }
}
