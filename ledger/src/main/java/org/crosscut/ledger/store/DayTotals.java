package org.crosscut.ledger.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.crosscut.base.Hoist;

/**
 * The totals of {@link Sums} by key and then by the map's numbers, in that order, some thousands at
 * a time. Each run is read straight on and the pieces are merged in flat loops, with no branch on
 * which run or key comes next.
 */
public final class DayTotals {
  /** With a dozen runs and 100 bytes a sum, a batch then stays in a core's own cache. */
  private static final int SUMS_A_RUN = 1 << 10;

  private final Decimal part = new Decimal();
  private Totals read = new Totals();
  private Totals spare = new Totals();

  // The keys and places of what was read, by key. Those from "done" on wait for the other runs.
  private long[] sorted = {};
  private int[] order = {};
  private int listed;
  private int done;
  private double[] amounts = {};
  private boolean hasVoids;

  // By key, and then by total. While the runs are merged, these are scratch space.
  private long[] keys = {};
  private int[] starts = {0};
  private int[] places = {};
  private int[] keyOf = {};
  private int[] numbers = {};

  /**
   * Sums as they were read, in no order. One key and number may have several. The arrays are lent.
   *
   * @param end keys from this on may have more sums to come, and are then shown again
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Loose(int size, long[] keys, int[] numbers, double[] amounts, long end) {}

  /** Spares the sorting of sums that need none. */
  public interface Sieve {
    Sieve NONE =
        (sums, kept) -> {
          for (int place = 0; place < sums.size; place++) kept[place] = place;
          return sums.size;
        };

    /**
     * Lists the places to be totalled, ascending, and returns their number. It must list all of a
     * key's or none, also of one from the {@link Loose#end} on, of which it has yet to see the
     * rest.
     */
    int keep(Loose sums, int[] kept);
  }

  /** Takes the cursor's next keys, and returns how many they are; 0 at its end. */
  public int next(Sums sums) {
    return next(sums, Sieve.NONE);
  }

  /** The same, of those that the sieve keeps. */
  public int next(Sums sums, Sieve sieve) {
    int size = 0;
    while (size == 0 && !sums.isFinished()) {
      keepWaiting();
      sums.drainSome(SUMS_A_RUN, read);
      if (sorted.length <= read.size) grow(read.size + read.size / 2 + 1);
      read.copyAmounts(amounts);
      listed =
          sieve.keep(new Loose(read.size, read.keys, read.numbers, amounts, sums.nextKey()), order);
      sort();
      done = listed;
      while (done > 0 && sorted[done - 1] >= sums.nextKey()) done--;
      size = index();
    }
    return size;
  }

  private void keepWaiting() {
    Totals old = read;
    read = spare;
    spare = old;
    read.clear();
    for (int i = done; i < listed; i++) {
      int place = order[i];
      read.add(sorted[i], old.numbers[place], old.amount(place), old.tally(place));
    }
  }

  private void sort() {
    int size = listed;
    long[] all = read.keys;
    long[] key = sorted;
    int[] place = order;
    Hoist.arrays(all, key, place);
    for (int i = 0; i < size; i++) key[i] = all[place[i]];
    IntArrayList bounds = IntArrayList.of(0);
    for (int i = 1; i < size; i++) {
      if (key[i] < key[i - 1]) bounds.add(i);
    }

    bounds.add(size);
    // Runs differ widely in length, so the shortest neighbours go first.
    while (bounds.size() > 2) {
      int[] at = bounds.elements();
      int best = 1;
      for (int i = 2; i < bounds.size() - 1; i++) {
        if (at[i + 1] - at[i - 1] < at[best + 1] - at[best - 1]) best = i;
      }
      merge(at[best - 1], at[best], at[best + 1]);
      bounds.removeInt(best);
    }
  }

  private void grow(int room) {
    sorted = new long[room];
    amounts = new double[room];
    order = new int[room];
    keys = new long[room];
    starts = new int[room];
    places = new int[room];
    keyOf = new int[room];
    numbers = new int[room];
  }

  private void merge(int from, int middle, int to) {
    long[] key = sorted;
    int[] place = order;
    long[] mergedKeys = keys;
    int[] mergedPlaces = places;
    Hoist.arrays(key, place, mergedKeys, mergedPlaces);
    int left = from;
    int right = middle;
    int lastLeft = middle - 1;
    int lastRight = to - 1;
    int size = 0;
    // Each step waits for the one before, so two chains from both ends take hardly longer than one.
    for (int back = to - from - 1; left < lastLeft && right < lastRight; size++, back--) {
      int isRight = (int) (key[right] - key[left] >>> (Long.SIZE - 1));
      int isLeft = (int) (key[lastRight] - key[lastLeft] >>> (Long.SIZE - 1));
      int first = left + (right - left & -isRight);
      int last = lastRight + (lastLeft - lastRight & -isLeft);
      mergedKeys[size] = key[first];
      mergedPlaces[size] = place[first];
      mergedKeys[back] = key[last];
      mergedPlaces[back] = place[last];
      right += isRight;
      left += 1 - isRight;
      lastLeft -= isLeft;
      lastRight -= 1 - isLeft;
    }
    for (; left <= lastLeft || right <= lastRight; size++) {
      boolean isRight = left > lastLeft || (right <= lastRight && key[right] < key[left]);
      int taken = isRight ? right++ : left++;
      mergedKeys[size] = key[taken];
      mergedPlaces[size] = place[taken];
    }
    System.arraycopy(mergedKeys, 0, key, from, to - from);
    System.arraycopy(mergedPlaces, 0, place, from, to - from);
  }

  /** Lists the totals that are done, and returns the number of their keys. */
  private int index() {
    long[] key = sorted;
    int[] place = order;
    int[] numberOf = read.numbers;
    Hoist.arrays(key, place, numberOf);
    hasVoids = false;
    int size = 0;
    int totals = 0;
    long lastKey = -1;
    int lastNumber = 0;
    for (int i = 0, end = done; i < end; i++) {
      int number = numberOf[place[i]];
      int isNew = (int) (lastKey - key[i] >>> (Long.SIZE - 1));
      if ((isNew | lastNumber - number >>> (Integer.SIZE - 1)) == 0) {
        totals = insert(place[i], size - 1, totals);
        continue;
      }
      lastKey = key[i];
      lastNumber = number;
      keys[size] = lastKey;
      starts[size] = totals;
      size += isNew;
      keyOf[totals] = size - 1;
      numbers[totals] = number;
      places[totals++] = place[i];
    }
    starts[size] = totals;
    return hasVoids ? withoutVoids(size) : size;
  }

  /** Gives the last key a sum that is not its latest. Returns the number of totals. */
  private int insert(int place, int key, int totals) {
    int at = Arrays.binarySearch(numbers, starts[key], totals, read.numbers[place]);
    if (at >= 0) {
      part.set(read.amount(place));
      part.add(amount(at));
      read.store(places[at], part, read.tally(place) + tally(at));
      amounts[places[at]] = part.doubleValue();
      hasVoids |= tally(at) == 0;
      return totals;
    }
    for (int i = totals; i > ~at; i--) {
      numbers[i] = numbers[i - 1];
      places[i] = places[i - 1];
    }
    numbers[~at] = read.numbers[place];
    places[~at] = place;
    keyOf[totals] = key;
    return totals + 1;
  }

  /** Drops the totals that a merge of the runs would, since voters merge at different moments. */
  private int withoutVoids(int size) {
    int kept = 0;
    int totals = 0;
    for (int key = 0, total = 0; key < size; key++) {
      int first = totals;
      for (; total < starts[key + 1]; total++) {
        if (tally(total) == 0 && read.units[places[total]] == 0) continue;
        keyOf[totals] = kept;
        numbers[totals] = numbers[total];
        places[totals++] = places[total];
      }
      keys[kept] = keys[key];
      starts[kept] = first;
      if (totals > first) kept++;
    }
    starts[kept] = totals;
    return kept;
  }

  /** Like the other arrays, it is only lent. */
  public long[] keys() {
    return keys;
  }

  /** By key, its first total; and then the end of the last. */
  public int[] starts() {
    return starts;
  }

  /** By total, its key's place. */
  public int[] keyOf() {
    return keyOf;
  }

  /** By total. */
  public int[] numbers() {
    return numbers;
  }

  /** Gives so many totals' {@linkplain Decimal#doubleValue amounts}. */
  public void copyAmounts(int totals, double[] into) {
    int[] place = places;
    double[] all = amounts;
    Hoist.arrays(place, all, into);
    for (int i = 0; i < totals; i++) into[i] = all[place[i]];
  }

  /** Overwritten by the next call. */
  public Decimal amount(int total) {
    return read.amount(places[total]);
  }

  public long tally(int total) {
    return read.tally(places[total]);
  }
}
