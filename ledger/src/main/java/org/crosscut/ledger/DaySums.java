package org.crosscut.ledger;

import java.util.function.IntPredicate;
import org.crosscut.base.Hoist;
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
  private final DayTotals.Sieve sieve;
  private int kind;
  private int shard;
  private int pairs;

  public DaySums() {
    this(DayTotals.Sieve.NONE);
  }

  /** Its batches have only the pairs that the sieve keeps. */
  public DaySums(DayTotals.Sieve sieve) {
    this.sieve = sieve;
  }

  /**
   * Its batches have only the pairs with one of these accounts, and others cost little more than
   * their decoding.
   */
  public DaySums(IntPredicate isWanted) {
    this.sieve = (sums, kept) -> keepWith(isWanted, sums, kept);
  }

  private int keepWith(IntPredicate isWanted, DayTotals.Loose sums, int[] kept) {
    long[] keys = sums.keys();
    int count = 0;
    for (int i = 0, size = sums.size(); i < size; i++) {
      if (isWanted.test(accountOf(keys[i]))
          || (kind == Shards.OWNED && isWanted.test(payeeOf(keys[i])))) kept[count++] = i;
    }
    return count;
  }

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
    for (Sums sums = partition.sums(); (pairs = totals.next(sums, sieve)) > 0; ) visitor.run();
  }

  public int pairs() {
    return pairs;
  }

  /** The pair's end in this shard. */
  public int account(int pair) {
    return accountOf(totals.keys()[pair]);
  }

  private int accountOf(long key) {
    return lineOf(key) * Snapshot.SHARDS + shard;
  }

  private int lineOf(long key) {
    return kind == Shards.OWNED
        ? Run.major(key)
        : kind == Shards.MIRRORS ? Mirrors.line(key) : (int) (key / 2);
  }

  /** By pair. The methods that take a key also serve a sieve. */
  public long[] keys() {
    return totals.keys();
  }

  /** Gives so many keys' {@link #account}s, as places in their shard. */
  public void copyLines(int count, long[] keys, int[] into) {
    Hoist.arrays(keys, into);
    if (kind == Shards.OWNED) {
      for (int i = 0; i < count; i++) into[i] = Run.major(keys[i]);
    } else {
      for (int i = 0; i < count; i++) into[i] = lineOf(keys[i]);
    }
  }

  /** Of an owned pair. */
  public static int payeeOf(long key) {
    return Run.minor(key);
  }

  /** Of a mirror, the paying bank's permanent number. */
  public static int payerBankOf(long key) {
    return Mirrors.bank(key);
  }

  /** Of a sum that a sieve is shown. */
  public static int dayOf(int number) {
    return Bins.dayOf(number);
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

  public int payerBank(int pair) {
    return payerBankOf(totals.keys()[pair]);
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
