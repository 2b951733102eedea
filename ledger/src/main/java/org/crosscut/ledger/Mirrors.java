package org.crosscut.ledger;

import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.Sums;
import org.crosscut.ledger.store.Tombstone;

/**
 * The keys of one shard's mirrors, and a cursor over them by paying bank and payee.
 *
 * <pre>
 * Key = bank:8 line:23 payerTag:32        bits; the line is the payee's place in its shard
 * </pre>
 *
 * <p>A reversal offsets only its own pair. The payer is a hash of its id, so that no foreign id
 * need be kept: two who pay one account from one bank are netted as one, once in 4 billion times. A
 * reversal that exceeds its pair's payments offsets those of {@link Books#UNKNOWN_PAYER}, where its
 * original may lie.
 */
final class Mirrors {
  static final int LAST_BANK = 255;

  private static final int LINE_BITS = 23;

  private final Sums pairs;
  private boolean more;
  private long first;
  private long rows;

  Mirrors(Sums pairs) {
    this.pairs = pairs;
    more = pairs.next();
  }

  static int tag(byte[] id, int from, int to) {
    int hash = Tombstone.hash(id, from, to);
    return hash == Books.UNKNOWN_PAYER ? ~hash : hash;
  }

  static long key(int bank, int line, int payerTag) {
    return ((long) bank << LINE_BITS | line) << Integer.SIZE | Integer.toUnsignedLong(payerTag);
  }

  static int bank(long key) {
    return (int) (key >>> (LINE_BITS + Integer.SIZE));
  }

  static int line(long key) {
    return (int) (key >>> Integer.SIZE) & ((1 << LINE_BITS) - 1);
  }

  static int payerTag(long key) {
    return (int) key;
  }

  /** Moves to the next bank and payee. Call {@link #addAll} or {@link #received} once for each. */
  boolean next() {
    first = pairs.key();
    return more;
  }

  /** Instead of reading the present payee, passes over all before this one. */
  void skipTo(int bank, int line) {
    pairs.skipTo(key(bank, line, 0));
    more = pairs.next();
  }

  int bank() {
    return bank(first);
  }

  int line() {
    return line(first);
  }

  /** Adds all of the payee's mirrors from the bank to {@code sum}, whoever paid. */
  void addAll(Decimal sum) {
    for (; isAtSamePayee(); more = pairs.next()) sum.add(pairs.amount());
  }

  /** The payments less the reversals that {@link #received} has just read. */
  long rows() {
    return rows;
  }

  /** What the payee received from the bank, netted by pair as the weights are. */
  Ring.Sum received() {
    Ring.Sum pool = Ring.Sum.ZERO;
    Ring.Sum received = Ring.Sum.ZERO;
    for (rows = 0; isAtSamePayee(); more = pairs.next()) {
      rows += pairs.count();
      if (pairs.amount().signum() <= 0) {
        pool = pool.plus(new Ring.Sum(pairs.amount().toBigDecimal(), 0));
      } else if (payerTag(pairs.key()) == Books.UNKNOWN_PAYER) {
        pool = pool.plus(Ring.Sum.of(pairs));
      } else {
        received = received.plus(Ring.Sum.of(pairs));
      }
    }
    return pool.amount().signum() > 0 ? received.plus(pool) : received;
  }

  private boolean isAtSamePayee() {
    return more && (pairs.key() ^ first) >>> Integer.SIZE == 0;
  }
}
