package org.crosscut.ledger.store;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import org.crosscut.base.Counts;

/**
 * The totals of {@link Sums}, some majors at a time. They are in order of major, and in no order
 * within one. Each run is read straight on and a small table finds the repeats, so unlike a merge
 * this costs no more for many runs than for one.
 */
public final class Totals {
  private static final int MAJORS = 128;
  private static final int SLOTS_A_KEY = 4;
  private static final int FIRST_CAPACITY = 1 << 12;

  /** In place of a scale, for an amount whose units outgrow a long. */
  private static final byte WIDE = Byte.MIN_VALUE;

  private final Sums sums;
  private final Decimal amount = new Decimal();
  private final Int2ObjectMap<Decimal> wide = new Int2ObjectOpenHashMap<>();
  private final int[] next = new int[MAJORS];

  // By place, in the order in which the keys were met.
  private long[] keys = {};
  private long[] units = {};
  private long[] tallies = {};
  private byte[] scales = {};

  /** The places in order of major. */
  private int[] order = {};

  /** Open addressing. A slot has a place plus {@link #base}, and is free if it has less. */
  private int[] slots = {};

  private int base = 1;
  private int size;

  public Totals(Sums sums) {
    this.sums = sums;
  }

  /** Moves on, and returns how many keys it now has; 0 at the end. */
  public int next() {
    clear();
    int first = 0;
    // Another voter may take over, and have dropped keys that cancel.
    while (size == 0 && !sums.isFinished()) {
      first = Run.major(sums.nextKey());
      sums.drain(Run.key(first + MAJORS, 0), this);
    }
    Arrays.fill(next, 0);
    for (int place = 0; place < size; place++) {
      next[Run.major(keys[place]) - first]++;
    }
    Counts.toStartsInPlace(next);
    for (int place = 0; place < size; place++) {
      order[next[Run.major(keys[place]) - first]++] = place;
    }
    return size;
  }

  public long key(int i) {
    return keys[order[i]];
  }

  /** Overwritten by the next call. */
  public Decimal amount(int i) {
    return amountAt(order[i]);
  }

  /** Payments less reversals. */
  public long count(int i) {
    return Tally.net(tallies[order[i]]);
  }

  void clear() {
    base += size;
    size = 0;
    wide.clear();
  }

  void add(long key, Decimal part, long tally) {
    if (size == keys.length) grow();
    int slot = find(key);
    int place = slots[slot] - base;
    if (place >= 0) {
      addAt(place, part, tally);
      return;
    }
    slots[slot] = base + size;
    keys[size] = key;
    tallies[size] = tally;
    store(size++, part);
  }

  private void addAt(int place, Decimal part, long tally) {
    Decimal total = amountAt(place);
    total.add(part);
    store(place, total);
    tallies[place] += tally;
  }

  private int find(long key) {
    int slot = (int) (key * 0x9e3779b97f4a7c15L >>> Long.numberOfLeadingZeros(slots.length - 1L));
    while (slots[slot] >= base && keys[slots[slot] - base] != key) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private Decimal amountAt(int place) {
    return scales[place] == WIDE ? wide.get(place) : amount.set(units[place], scales[place]);
  }

  private void store(int place, Decimal value) {
    units[place] = value.units();
    scales[place] = (byte) value.scale();
    if (value.isWide()) {
      scales[place] = WIDE;
      wide.computeIfAbsent(place, _ -> new Decimal()).set(value);
    }
  }

  private void grow() {
    int capacity = Math.max(FIRST_CAPACITY, 2 * size);
    keys = Arrays.copyOf(keys, capacity);
    units = Arrays.copyOf(units, capacity);
    tallies = Arrays.copyOf(tallies, capacity);
    scales = Arrays.copyOf(scales, capacity);
    order = new int[capacity];
    slots = new int[SLOTS_A_KEY * capacity];
    for (int place = 0; place < size; place++) {
      slots[find(keys[place])] = base + place;
    }
  }
}
