package org.crosscut.ledger;

import org.crosscut.ledger.store.DayTotals;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.Run;
import org.crosscut.ledger.store.Sums;
import org.crosscut.ledger.store.Tally;

/**
 * Reads shards' directed pairs in batches, with each one's sums by booking day, all in order.
 * Before those, under {@link Bins#UNDATED}, comes the sum of its rows that have no day or are
 * folded. An amount may be of any sign. One thread uses it, and its arrays are only lent.
 */
public final class DaySums {
  private final DayTotals totals = new DayTotals();
  private int kind;
  private int shard;
  private int pairs;

  /** Runs the visitor for each batch of what {@link Snapshot#shard} gave. */
  public void readOwned(Shard owned, Runnable visitor) {
    read(Shards.OWNED, owned, visitor);
  }

  /** The same for {@link Snapshot#mirrors}. */
  public void readMirrors(Shard mirrors, Runnable visitor) {
    read(Shards.MIRRORS, mirrors, visitor);
  }

  /** The same for {@link Snapshot#outside}. All non-members are one there. */
  public void readOutside(Shard outside, Runnable visitor) {
    read(Shards.OUTSIDE, outside, visitor);
  }

  private void read(int itsKind, Shard partition, Runnable visitor) {
    kind = itsKind;
    shard = partition.number();
    for (Sums sums = partition.sums(); (pairs = totals.next(sums)) > 0; ) visitor.run();
  }

  public int pairs() {
    return pairs;
  }

  /** The pair's end in this shard. */
  public int account(int pair) {
    long key = totals.keys()[pair];
    int line =
        kind == Shards.OWNED
            ? Run.major(key)
            : kind == Shards.MIRRORS ? Mirrors.line(key) : (int) (key / 2);
    return line * Snapshot.SHARDS + shard;
  }

  /** Gives each pair's {@link #account}. */
  public void copyAccounts(int[] into) {
    for (int pair = 0, end = pairs; pair < end; pair++) into[pair] = account(pair);
  }

  /** Gives each owned pair's {@link #other} end. */
  public void copyPayees(int[] into) {
    long[] keys = totals.keys();
    for (int pair = 0, end = pairs; pair < end; pair++) into[pair] = Run.minor(keys[pair]);
  }

  /** Whether {@link #account} is the payee. */
  public boolean isIncoming(int pair) {
    return kind == Shards.MIRRORS || (kind == Shards.OUTSIDE && totals.keys()[pair] % 2 == 1);
  }

  /** Of an owned pair, the payee's number. Of a mirror, its {@link Books#payerTag}. */
  public int other(int pair) {
    long key = totals.keys()[pair];
    return kind == Shards.OWNED ? Run.minor(key) : Mirrors.payerTag(key);
  }

  /** Of a mirror, the paying bank's permanent number. */
  public int payerBank(int pair) {
    return Mirrors.bank(totals.keys()[pair]);
  }

  /** A pair's sums are those from this up to the next pair's, which the last one has too. */
  public int firstSum(int pair) {
    return totals.starts()[pair];
  }

  /** By sum. */
  public int[] pairOf() {
    return totals.keyOf();
  }

  public int day(int sum) {
    return Bins.dayOf(totals.numbers()[sum]);
  }

  /** Gives each sum's amount, as the nearest double. */
  public void copyAmounts(double[] into) {
    totals.copyAmounts(firstSum(pairs), into);
  }

  /** Overwritten by the next call. */
  public Decimal amount(int sum) {
    return totals.amount(sum);
  }

  public long payments(int sum) {
    return Tally.payments(totals.tally(sum));
  }
}
