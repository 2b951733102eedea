package org.crosscut.bank.flows;

import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.ledger.DaySums;
import org.crosscut.ledger.store.DayTotals.Loose;

/**
 * Finds the sums that need not be put together with their pairs' others, as most need not. A pair
 * is <em>plain</em> if it has no reversal, too little in the window for a link that is wanted, and
 * at most one sum in a spell before it. Each of its sums then adds to the habits by itself.
 *
 * <p>Sums get <em>loads</em>, which are added up by a hash of the pair. A pair that is not plain
 * reaches the limit alone, and sharing a slot only makes a plain one take the longer way.
 */
final class PlainSums {
  private static final int LIMIT = 1 << 8;
  private static final int SLOTS_A_SUM = 4;

  private final int firstDay;
  private int[] table = {};
  private int[] slots = {};
  private int[] loads = {};

  PlainSums(int firstDay) {
    this.firstDay = firstDay;
  }

  /**
   * Lists the places of the others, and returns their number.
   *
   * @param into gets what each sum adds at its payer, which for those is nothing
   */
  int sift(Loose sums, int leastSize, Habits habits, long[] into, int[] others) {
    int size = sums.size();
    if (slots.length < size) {
      slots = new int[2 * size];
      loads = new int[slots.length];
    }
    int mask = 2 * SLOTS_A_SUM * Integer.highestOneBit(size | 1) - 1;
    if (table.length <= mask) table = new int[mask + 1];
    Arrays.fill(table, 0, mask + 1, 0);
    weigh(sums, LIMIT / Sizes.below(leastSize));
    addUp(size, sums.keys(), Long.numberOfLeadingZeros(mask));
    copyHabits(sums, habits, into);
    int[] isOther = loads;
    Hoist.arrays(isOther, others);
    int count = 0;
    for (int i = 0; i < size; i++) {
      others[count] = i;
      count += isOther[i];
    }
    return count;
  }

  private void weigh(Loose sums, double loadAnAmount) {
    long[] keys = sums.keys();
    int[] numbers = sums.numbers();
    double[] amounts = sums.amounts();
    int[] load = loads;
    long end = sums.end();
    long first = firstDay;
    Hoist.arrays(keys, numbers, amounts, load);
    for (int i = 0, size = sums.size(); i < size; i++) {
      long day = DaySums.dayOf(numbers[i]);
      // A spell that began before the window may end in its first days.
      long ifEarly = day - (first + PairDays.SPELL_DAYS - 1) >> 63;
      long ifPast = day - first >> 63;
      long ifOdd =
          (Double.doubleToRawLongBits(amounts[i]) - 1
                  | Double.doubleToRawLongBits(amounts[i])
                  | end - 1 - keys[i])
              >> 63;
      int inWindow = Math.min((int) (Math.abs(amounts[i]) * loadAnAmount), LIMIT) + 1;
      load[i] = (int) ((inWindow & ~ifPast) + (LIMIT / 2 & ifEarly) + (LIMIT & ifOdd));
    }
  }

  /** Leaves, in place of each load, a one if its slot has reached the limit. */
  private void addUp(int size, long[] keys, int shift) {
    int[] all = table;
    int[] slot = slots;
    int[] load = loads;
    Hoist.arrays(keys, all, slot, load);
    for (int i = 0; i < size; i++) slot[i] = (int) (keys[i] * 0x9e3779b97f4a7c15L >>> shift);
    for (int i = 0; i < size; i++) all[slot[i]] += load[i];
    for (int i = 0; i < size; i++) load[i] = LIMIT - 1 - all[slot[i]] >>> 31;
  }

  private void copyHabits(Loose sums, Habits habits, long[] into) {
    int[] numbers = sums.numbers();
    double[] amounts = sums.amounts();
    int[] isOther = loads;
    long first = firstDay;
    Hoist.arrays(numbers, amounts, isOther, into, habits);
    for (int i = 0, size = sums.size(); i < size; i++) {
      long ifPast = DaySums.dayOf(numbers[i]) - first >> 63;
      into[i] = (habits.of(amounts[i], 1) & ifPast | Habits.ACTIVE) & isOther[i] - 1;
    }
  }
}
