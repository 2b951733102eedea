package org.crosscut.ledger.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import org.crosscut.ledger.store.ByteHash;

/** Finds a bank by its name in UTF-8, as quickly among hundreds as among two. */
public final class BankIndex {
  private static final int NONE = -1;

  private final byte[][] names;
  private final int[] slots;
  private final long[] keys;

  public BankIndex(List<String> banks) {
    names = banks.stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
    slots = new int[8 * Integer.highestOneBit(names.length + 1)];
    keys = new long[slots.length];
    Arrays.fill(slots, NONE);
    for (int bank = names.length - 1; bank >= 0; bank--) {
      int slot = slotOf(names[bank], 0, names[bank].length);
      slots[slot] = bank;
      keys[slot] = key(names[bank], 0, names[bank].length);
    }
  }

  /** The first place of the name in this range, or -1. */
  public int indexOf(byte[] text, int from, int to) {
    return slots[slotOf(text, from, to)];
  }

  private int slotOf(byte[] text, int from, int to) {
    long key = key(text, from, to);
    for (int slot = (int) HashCommon.mix(key); ; slot++) {
      slot &= slots.length - 1;
      int bank = slots[slot];
      if (bank == NONE
          || (keys[slot] == key
              && (key >= 0 || Arrays.equals(text, from, to, names[bank], 0, names[bank].length)))) {
        return slot;
      }
    }
  }

  /** A short name itself, or else a negative hash. */
  private static long key(byte[] text, int from, int to) {
    if (to - from >= Long.BYTES) return ByteHash.of(0, text, from, to) | Long.MIN_VALUE;
    long key = 1;
    for (int at = from; at < to; at++) key = key << Byte.SIZE | (text[at] & 0xff);
    return key;
  }
}
