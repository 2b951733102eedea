package org.crosscut.ledger.store;

import java.util.Arrays;

/** The sums of one key, in order of bin. It is filled again for each key. */
public final class KeySums {
  private int[] bins = new int[1];
  private Decimal[] amounts = {new Decimal()};
  private long[] tallies = new long[1];
  private int size;

  public int size() {
    return size;
  }

  public int bin(int place) {
    return bins[place];
  }

  /** Only lent. */
  public Decimal amount(int place) {
    return amounts[place];
  }

  public long tally(int place) {
    return tallies[place];
  }

  void clear() {
    size = 0;
  }

  /** Bins may come in any order. A sum that no later row could tell from an absent one goes. */
  void add(int bin, Decimal amount, long tally) {
    int place = size == 0 || bins[size - 1] < bin ? ~size : Arrays.binarySearch(bins, 0, size, bin);
    if (place >= 0) {
      amounts[place].add(amount);
      tallies[place] += tally;
    } else {
      place = ~place;
      if (size == bins.length) grow();
      move(size++, place);
      bins[place] = bin;
      amounts[place].set(amount);
      tallies[place] = tally;
    }
    // No other may: voters merge at different moments and must still agree.
    if (tallies[place] == 0 && amounts[place].signum() == 0) move(place, --size);
  }

  private void grow() {
    bins = Arrays.copyOf(bins, 2 * size);
    tallies = Arrays.copyOf(tallies, 2 * size);
    amounts = Arrays.copyOf(amounts, 2 * size);
    for (int i = size; i < amounts.length; i++) {
      amounts[i] = new Decimal();
    }
  }

  /** Moves a vacant place, and shifts the sums between. */
  private void move(int from, int to) {
    if (from == to) return;
    Decimal spare = amounts[from];
    int source = from < to ? from + 1 : to;
    int target = from < to ? from : to + 1;
    int count = Math.abs(to - from);
    System.arraycopy(bins, source, bins, target, count);
    System.arraycopy(tallies, source, tallies, target, count);
    System.arraycopy(amounts, source, amounts, target, count);
    amounts[to] = spare;
  }
}
