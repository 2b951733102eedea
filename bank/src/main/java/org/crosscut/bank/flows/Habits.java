package org.crosscut.bank.flows;

import java.util.stream.Stream;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.ledger.Snapshot;

/**
 * What each of the bank's accounts, by its {@linkplain Directory#slot slot}, did before the window:
 * with how many pairs, and how much it paid and received. The sums are whole numbers that stop at a
 * limit, so the order of adding them does not matter.
 *
 * <pre>
 * Habit = isActive:1 pairs:11 received:25 paid:25       bits; each count's highest stays clear
 * </pre>
 */
final class Habits {
  static final int KINDS = 256;
  static final int GRAIN = 1 << 18;

  /** Sums are in such parts of a usual pair's, so that no currency matters. */
  private static final int UNITS_A_USUAL_SUM = 16;

  /** One account in so many is busy. */
  private static final int BUSY_ONE_IN = 8;

  private static final int SUM_BITS = 25;
  private static final long MOST_SUM = (1L << SUM_BITS - 1) - 1;
  private static final int PAIRS_AT = 2 * SUM_BITS;
  private static final int PAIRS_BITS = 11;
  private static final long MOST_PAIRS = (1L << PAIRS_BITS - 1) - 1;
  private static final long LOWEST = 1 | 1L << SUM_BITS | 1L << PAIRS_AT;
  private static final long CARRIES =
      MOST_SUM + 1 | MOST_SUM + 1 << SUM_BITS | MOST_PAIRS + 1 << PAIRS_AT;
  static final long ACTIVE = Long.MIN_VALUE;
  private static final int KINDS_OF_SUM = 16;

  private final long[] habits;
  private final Object[] locks = Stream.generate(Object::new).limit(Snapshot.SHARDS).toArray();
  private final double unitsAnAmount;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
  private long touched;

  Habits(int accounts, double usualSum) {
    habits = new long[accounts];
    unitsAnAmount = UNITS_A_USUAL_SUM / usualSum;
  }

  /**
   * What a pair adds at its payer, if it paid so much before the window. Any money with members
   * makes an account active. Neither amount is negative.
   */
  long of(double before, double withMembers) {
    long sum = Math.min((long) (before * unitsAnAmount), MOST_SUM - 1) + 1;
    long ifAny = -Double.doubleToRawLongBits(before) >> (Long.SIZE - 1);
    return -Double.doubleToRawLongBits(withMembers) & ACTIVE | (1L << PAIRS_AT | sum) & ifAny;
  }

  /** The same at its payee. */
  static long atPayee(long atPayer) {
    return atPayer & ~MOST_SUM | (atPayer & MOST_SUM) << SUM_BITS;
  }

  /** Any thread may add to the accounts of one shard. */
  void add(int shard, int size, int[] accounts, long[] additions) {
    long[] all = habits;
    long seen = 0;
    // In so short a loop the cache's misses overlap.
    for (int i = 0; i < size; i++) seen |= all[accounts[i]];
    touched = seen;
    synchronized (locks[shard]) {
      add(size, accounts, additions, habits);
    }
  }

  /** The loop has no branch, though many accounts are at a limit. */
  static void add(int size, int[] places, long[] additions, long[] table) {
    Hoist.arrays(table, places, additions);
    for (int i = 0; i < size; i++) table[places[i]] = sum(table[places[i]], additions[i]);
  }

  private static long sum(long one, long other) {
    long habit = one + (other & ~ACTIVE) | other & ACTIVE;
    long carries = habit & CARRIES;
    long lowest = (carries >>> SUM_BITS - 1 | carries >>> PAIRS_BITS - 1) & LOWEST;
    return habit ^ carries | carries - lowest;
  }

  /** Of an addition. */
  static int oneIfPast(long addition) {
    return (int) (addition >>> PAIRS_AT) & 1;
  }

  private static long field(long habit, int at, long most) {
    return habit >>> at & most;
  }

  /** Whether it has any pair, in the window or before. */
  boolean isActive(int account) {
    return habits[account] < 0;
  }

  /** By the doublings of its pairs, and the quadruplings of its sum. It is 0 with no past. */
  int kind(int account, boolean isPayee) {
    long pairs = field(habits[account], PAIRS_AT, MOST_PAIRS);
    long sum = field(habits[account], isPayee ? SUM_BITS : 0, MOST_SUM);
    return doublings(pairs) * KINDS_OF_SUM + doublings(sum) / 2;
  }

  private static int doublings(long count) {
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(count + 1);
  }

  /** Of a kind's pairs. */
  static int doublingsOfPairs(int kind) {
    return kind / KINDS_OF_SUM;
  }

  /** An account is busy if its {@link #turnover} is above this. */
  int mostOrdinaryTurnover() {
    Bar bar = new Bar(0, 1 << Sizes.BITS);
    Parallel.mapRanges(habits.length, GRAIN, this::turnovers).forEach(bar::add);
    bar.set(bar.counted() / BUSY_ONE_IN);
    return bar.height();
  }

  private Bar turnovers(int from, int to) {
    Bar bar = new Bar(0, 1 << Sizes.BITS);
    for (int account = from; account < to; account++) {
      if (isActive(account)) bar.count(turnover(account));
    }
    return bar;
  }

  int turnover(int account) {
    return Sizes.of(
        1.0 + field(habits[account], 0, MOST_SUM) + field(habits[account], SUM_BITS, MOST_SUM));
  }
}
