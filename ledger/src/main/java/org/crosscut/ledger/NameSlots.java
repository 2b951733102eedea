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
  private int[] highs;
  private long[] lows;
  private int[] shelves = {};
  private int[] valueAt = {};
  private byte[] values = new byte[0];

  /** Each slot's number plus 1, by open addressing. */
  private int[] index;

  private int size;

  NameSlots(SavedNames saved, int expected) {
    int most = Math.max(1, expected);
    this.saved = saved;
    highs = new int[most];
    lows = new long[most];
    index = new int[HashCommon.arraySize(most, 0.6f)];
  }

  /** The name space of transfers in that role. {@code other} tells apart those that have one. */
  static long space(Role role, long other) {
    return Hashing.mix(role.code, other);
  }

  /**
   * The slot of the row's name in that space. Asking again gives the same, also after the search.
   */
  int add(Transfer row, long space) {
    return add(row.high, row.low, space);
  }

  /** The same for any digest. */
  int add(int digestHigh, long digestLow, long space) {
    return addName(digestHigh ^ (int) Hashing.mix(space, 1), digestLow ^ space);
  }

  /** Writes a slot's name, as the value of another. */
  void writeName(int slot, ByteWriter out) {
    out.writeInt(highs[slot]).writeLong(lows[slot]);
  }

  /** The slot of a name that was so written. */
  int readName(ByteReader in) {
    return addName(in.readInt(), in.readLong());
  }

  private int addName(int high, long low) {
    int at = locate(high, low);
    if (index[at] != 0) return index[at] - 1;
    if (size == highs.length) {
      grow();
      at = locate(high, low);
    }
    highs[size] = high;
    lows[size] = low;
    index[at] = ++size;
    return size - 1;
  }

  private int locate(int high, long low) {
    int mask = index.length - 1;
    int at = (int) low & mask;
    while (index[at] != 0 && (lows[index[at] - 1] != low || highs[index[at] - 1] != high)) {
      at = (at + 1) & mask;
    }
    return at;
  }

  private void grow() {
    highs = Arrays.copyOf(highs, size + size / 2 + 1);
    lows = Arrays.copyOf(lows, highs.length);
    index = new int[HashCommon.arraySize(highs.length, 0.6f)];
    for (int slot = 0; slot < size; slot++) {
      index[locate(highs[slot], lows[slot])] = slot + 1;
    }
  }

  int size() {
    return size;
  }

  /** A byte of the slot's name. */
  int check(int slot) {
    return (int) lows[slot] & 0xff;
  }

  /** Looks all up. It needs no lock. */
  void find() throws IOException {
    shelves = new int[size];
    valueAt = new int[size];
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
              found.writeByte(to - from).writeRaw(bytes, from, to);
            });
    values = found.toArray();
  }

  /** Where the name is saved, or null if it is not. */
  @Nullable Shelf shelf(int slot) {
    return shelves[slot] == UNKNOWN ? null : saved.shelf(shelves[slot]);
  }

  /** Reads the value of a name that is saved. */
  ByteReader value(int slot) {
    int from = valueAt[slot] + 1;
    return new ByteReader(values, from, from + Byte.toUnsignedInt(values[from - 1]));
  }

  /** Records a name, whose value the caller writes to the result. At most once for each slot. */
  ByteWriter put(int slot, Shelf shelf) {
    return saved.put(highs[slot], lows[slot], shelf(slot), shelf);
  }
}
