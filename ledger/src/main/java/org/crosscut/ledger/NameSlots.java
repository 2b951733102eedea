package org.crosscut.ledger;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.util.Arrays;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.SavedNames.Shelf;
import org.jspecify.annotations.Nullable;

/**
 * The distinct names that one batch needs, numbered from 0, with what is saved under each. All are
 * looked up at once, which is what makes the table fast.
 *
 * <p>A name is a row's digest, mixed with the number of a name space. So one digest gives the row's
 * own name and the one that it had while a bank was no member.
 */
final class NameSlots {
  private static final int UNKNOWN = -1;

  private final SavedNames saved;
  private final int[] highs;
  private final long[] lows;
  private final int[] shelves;
  private final int[] valueAt;
  private byte[] values = new byte[0];

  /** Each slot's number plus 1, by open addressing. */
  private final int[] index;

  private int size;

  NameSlots(SavedNames saved, int most) {
    this.saved = saved;
    highs = new int[most];
    lows = new long[most];
    shelves = new int[most];
    valueAt = new int[most];
    index = new int[HashCommon.arraySize(most, 0.6f)];
  }

  /** The name space of transfers in that role. {@code other} tells apart those that have one. */
  static long space(Role role, long other) {
    return Hashing.mix(role.code, other);
  }

  /** The slot of the row's name in that space. */
  int add(Transfer row, long space) {
    int high = row.high ^ (int) Hashing.mix(space, 1);
    long low = row.low ^ space;
    int mask = index.length - 1;
    int at = (int) low & mask;
    for (; index[at] != 0; at = (at + 1) & mask) {
      int slot = index[at] - 1;
      if (lows[slot] == low && highs[slot] == high) return slot;
    }
    highs[size] = high;
    lows[size] = low;
    index[at] = ++size;
    return size - 1;
  }

  int size() {
    return size;
  }

  /** Looks all up. It needs no lock. */
  void find() throws IOException {
    Arrays.fill(shelves, UNKNOWN);
    ByteWriter found = new ByteWriter();
    saved
        .table()
        .findAll(
            highs,
            lows,
            size,
            (slot, shelf, bytes, from, to) -> {
              shelves[slot] = shelf;
              valueAt[slot] = found.size();
              found.writeRaw(bytes, from, to);
            });
    values = found.toArray();
  }

  /** Where the name is saved, or null if it is not. */
  @Nullable Shelf shelf(int slot) {
    return shelves[slot] == UNKNOWN ? null : saved.shelf(shelves[slot]);
  }

  /** Begins at the value of a name that is saved. */
  ByteReader value(int slot) {
    return new ByteReader(values, valueAt[slot], values.length);
  }

  /** Records a name, whose value the caller writes to the result. At most once for each slot. */
  ByteWriter put(int slot, Shelf shelf) {
    return saved.put(highs[slot], lows[slot], shelf(slot), shelf);
  }
}
