package org.crosscut.ledger.store;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.crosscut.base.Hoist;

/**
 * The totals of {@link Sums}, a range of majors at a time and in no order within it. Each run is
 * read straight on and a small table finds the repeats, so unlike a merge this costs no more for
 * many runs than for one.
 */
public final class Totals {
  /** The range follows the keys' density, so that about this many sums are held. */
  private static final int USUAL_SUMS = 1 << 12;

  private static final int FIRST_MAJORS = 1 << 7;
  private static final int MOST_MAJORS = 1 << 13;

  /** In place of a scale, for an amount whose units outgrow a long. */
  static final byte WIDE = Byte.MIN_VALUE;

  private final Decimal amount = new Decimal();
  private final Decimal part = new Decimal();
  private final Int2ObjectMap<Decimal> wide = new Int2ObjectOpenHashMap<>();

  // By place. A wide amount's units are its sign.
  long[] keys = {};
  long[] units = {};
  long[] notes = {};
  int[] numbers = {};
  int size;

  /** A slot has the last place that hashed to it, plus the stamp. Lower numbers are stale. */
  private int[] slots = {};

  private int stamp;

  /** By place, the one before it in its slot, or a negative number. */
  private int[] earlier = {};

  private int[] clashes = {};
  private int majors = FIRST_MAJORS;

  /** A sum's tally and scale as one number. */
  static long note(long tally, int scale) {
    return tally << Byte.SIZE | scale & 0xff;
  }

  /** Takes the cursor's next keys, and returns how many places they fill; 0 at its end. */
  public int next(Sums sums) {
    clear();

    // Another voter may take over, and have dropped keys that cancel.
    while (size == 0 && !sums.isFinished()) {
      long end = (sums.nextKey() & -Run.key(2, 0)) + Run.key(majors, 0);
      sums.drain(end < 0 ? Long.MAX_VALUE : end, this);
    }
    if (size > USUAL_SUMS) majors = Math.max(2, majors / 2);
    if (size < USUAL_SUMS / 3) majors = Math.min(MOST_MAJORS, 2 * majors);
    addRepeats();
    return size;
  }

  /** Removes the totals that are not positive, after showing their places. Returns the rest. */
  public int keepPositive(IntConsumer others) {
    for (int place = nextNotPositive(0); place < size; place = nextNotPositive(place)) {
      others.accept(place);
      remove(place);
    }
    return size;
  }

  private int nextNotPositive(int from) {
    long[] unit = units;
    int end = size;
    Hoist.arrays(unit, unit);
    for (int place = from; place < end; place++) {
      if (unit[place] <= 0) return place;
    }
    return end;
  }

  private void remove(int place) {
    size--;
    keys[place] = keys[size];
    units[place] = units[size];
    notes[place] = notes[size];
    if (!wide.isEmpty()) {
      wide.remove(place);
      if (wide.containsKey(size)) wide.put(place, wide.remove(size));
    }
  }

  public long key(int place) {
    return keys[place];
  }

  /** Gives each place's major, minor and {@linkplain Decimal#doubleValue amount}. */
  public void copy(int[] major, int[] minor, int first, double[] amounts) {
    long[] key = keys;
    Hoist.arrays(key, major, minor);
    int count = size;
    for (int place = 0; place < count; place++) major[first + place] = Run.major(key[place]);
    for (int place = 0; place < count; place++) minor[first + place] = Run.minor(key[place]);
    copyAmounts(amounts);
  }

  void copyAmounts(double[] amounts) {
    long[] unit = units;
    long[] note = notes;
    int count = size;
    Hoist.arrays(unit, note, amounts);
    if (count > 0 && hasOneScale(count, note)) {
      Decimal.doubleValues(count, unit, (byte) note[0], amounts);
    } else {
      for (int place = 0; place < count; place++) {
        amounts[place] = Decimal.doubleValue(unit[place], (byte) note[place]);
      }
    }
    wide.forEach((place, value) -> amounts[place] = value.doubleValue());
  }

  private static boolean hasOneScale(int count, long[] notes) {
    long first = notes[0];
    long differences = 0;
    for (int place = 0; place < count; place++) differences |= notes[place] ^ first;
    return (byte) differences == 0;
  }

  /** Overwritten by the next call. */
  public Decimal amount(int place) {
    int scale = (byte) notes[place];
    return scale == WIDE ? wide.get(place) : amount.set(units[place], scale);
  }

  /** Payments less reversals. */
  public long count(int place) {
    return Tally.net(tally(place));
  }

  long tally(int place) {
    return notes[place] >> Byte.SIZE;
  }

  void clear() {
    size = 0;
    wide.clear();
  }

  void add(long key, int number, Decimal value, long tally) {
    if (size == keys.length) {
      keys = Arrays.copyOf(keys, Math.max(USUAL_SUMS, 2 * size));
      units = Arrays.copyOf(units, keys.length);
      notes = Arrays.copyOf(notes, keys.length);
      numbers = Arrays.copyOf(numbers, keys.length);
    }
    keys[size] = key;
    numbers[size] = number;
    store(size++, value, tally);
  }

  private void addRepeats() {
    // A sparse table is quick, but one payer may have millions of sums.
    int mask = (Integer.highestOneBit(size | 1) << (size < USUAL_SUMS ? 3 : 2)) - 1;
    if (slots.length <= mask || stamp + size < 0) {
      slots = new int[mask + 1];
      stamp = 1;
    }
    if (earlier.length < size) {
      earlier = new int[keys.length];
      clashes = new int[keys.length];
    }
    int count = enter(size, keys, Long.numberOfLeadingZeros(mask), stamp);
    stamp += size;
    // From the last, so that a removal moves no sum that is yet to be compared or added to.
    while (count > 0) {
      int place = clashes[--count];
      int other = earlier[place];
      while (other >= 0 && keys[other] != keys[place]) other = earlier[other];
      if (other >= 0) move(place, other);
    }
  }

  /** Lists the places whose slots were taken, and returns their number. It takes no branch. */
  private int enter(int count, long[] key, int shift, int first) {
    int[] table = slots;
    int[] before = earlier;
    int[] listed = clashes;
    Hoist.arrays(key, table, before, listed);
    for (int place = 0; place < count; place++) {
      int slot = (int) (key[place] * 0x9e3779b97f4a7c15L >>> shift);
      before[place] = table[slot] - first;
      table[slot] = first + place;
    }
    // Apart, or each read of the table would wait to learn where the last listing went.
    int found = 0;
    for (int place = 0; place < count; place++) {
      listed[found] = place;
      found += ~before[place] >>> 31;
    }
    return found;
  }

  private void move(int repeat, int first) {
    long sum = units[first] + units[repeat];
    int scale = (byte) notes[first];
    long tally = count(first) + count(repeat);
    boolean overflows = ((sum ^ units[first]) & (sum ^ units[repeat])) < 0;
    if (scale == (byte) notes[repeat] && scale != WIDE && !overflows) {
      units[first] = sum;
      notes[first] = note(tally, scale);
    } else {
      part.set(amount(repeat));
      part.add(amount(first));
      wide.remove(first);
      store(first, part, tally);
    }
    remove(repeat);
  }

  void store(int place, Decimal value, long tally) {
    units[place] = value.units();
    notes[place] = note(tally, value.scale());
    if (value.isWide()) {
      units[place] = value.signum();
      notes[place] = note(tally, WIDE);
      wide.computeIfAbsent(place, _ -> new Decimal()).set(value);
    }
  }
}
