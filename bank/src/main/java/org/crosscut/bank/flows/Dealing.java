package org.crosscut.bank.flows;

import java.util.Comparator;

/**
 * A link, as one of this bank's accounts has it.
 *
 * @param peer the place of the other end's bank, which may be this one
 * @param other that end's number in the ledger, unless this is a mirror
 * @param date its spell's first day, since 1970, by which both banks name it
 * @param payments as {@link PairDays#writePayments}
 */
@SuppressWarnings("ArrayRecordComponent")
record Dealing(
    int account,
    boolean isIncoming,
    int peer,
    int other,
    int otherTag,
    int date,
    Bulk bulk,
    int size,
    byte[] payments) {
  /** It follows from the cut alone. */
  static final Comparator<Dealing> LARGEST_FIRST =
      Comparator.comparingInt((Dealing one) -> -one.size)
          .thenComparingInt(one -> -one.date)
          .thenComparingInt(Dealing::peer)
          .thenComparingInt(Dealing::otherTag)
          .thenComparingInt(Dealing::other)
          .thenComparing(Dealing::isIncoming);

  /** The first and last date on which a good part of the money moved, unlike a test payment. */
  record Bulk(int first, int last) {
    int daysFrom(Bulk other) {
      return Math.max(0, Math.max(first - other.last, other.first - last));
    }
  }

  /** What the links of one pair have in common. */
  record Pair(int account, boolean isIncoming, int peer, int other) {}

  Pair pair() {
    return new Pair(account, isIncoming, peer, other);
  }

  /** As the other end has it, if that is this bank's too. */
  Dealing turned(Directory directory) {
    return new Dealing(
        other, !isIncoming, peer, account, directory.tag(account), date, bulk, size, payments);
  }

  /** A hash that both its banks compute alike. */
  int check(Directory directory) {
    int own = directory.tag(account);
    int way = isIncoming == (peer < directory.bank()) ? 1 : 0;
    return (int)
            LinkNames.identity(date, way, isIncoming ? otherTag : own, isIncoming ? own : otherTag)
        & Submission.CHECK_MASK;
  }
}
