package org.crosscut.ledger.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import org.crosscut.ledger.store.ByteHash;

/** Finds a bank by its name in UTF-8, as quickly among hundreds as among two. */
public final class BankIndex {
  private static final int NONE = -1;

  private final byte[][] names;
  private final int[] slots;

  public BankIndex(List<String> banks) {
    names = banks.stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
    slots = new int[8 * Integer.highestOneBit(names.length + 1)];
    Arrays.fill(slots, NONE);
    for (int bank = names.length - 1; bank >= 0; bank--) {
      slots[slotOf(names[bank], 0, names[bank].length)] = bank;
    }
  }

  /** The first place of the name in this range, or -1. */
  public int indexOf(byte[] text, int from, int to) {
    return slots[slotOf(text, from, to)];
  }

  private int slotOf(byte[] text, int from, int to) {
    for (int slot = (int) ByteHash.of(0, text, from, to); ; slot++) {
      slot &= slots.length - 1;
      int bank = slots[slot];
      if (bank == NONE || Arrays.equals(text, from, to, names[bank], 0, names[bank].length)) {
        return slot;
      }
    }
  }
}
