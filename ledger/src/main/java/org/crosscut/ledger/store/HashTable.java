package org.crosscut.ledger.store;

import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The entries of the newest records, open-addressed in the heap. One thread adds, and any may look
 * up the records that it has been told of.
 */
final class HashTable implements HashRun {
  private volatile long[] slots = new long[1 << 10];
  private int size;

  void add(long hash, int number) {
    if (2 * size == slots.length) {
      long[] grown = new long[2 * slots.length];
      for (long entry : slots) {
        if (entry != 0) {
          place(grown, entry);
        }
      }
      slots = grown;
    }
    place(slots, HashRun.entry(hash, number));
    size++;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public long touch(long[] hashes, int[] places, int count) {
    long[] table = slots;
    long sum = 0;
    for (int i = 0; i < count; i++) sum += table[HashRun.home(hashes[places[i]], table.length)];
    return sum;
  }

  @Override
  public void guess(long[] hashes, int[] places, int count, int[] numbers) {
    long[] table = slots;
    for (int i = 0; i < count; i++) {
      long hash = hashes[places[i]];
      int at = HashRun.home(hash, table.length);
      while (table[at] != 0 && HashRun.numberIf(hash, table[at]) < 0) at = next(at, table);
      numbers[places[i]] = HashRun.numberIf(hash, table[at]);
    }
  }

  @Override
  public int find(long hash, IntPredicate test) {
    long[] table = slots;
    for (int at = HashRun.home(hash, table.length); table[at] != 0; at = next(at, table)) {
      int number = HashRun.numberIf(hash, table[at]);
      if (number >= 0 && test.test(number)) {
        return number;
      }
    }
    return -1;
  }

  long[] sorted() {
    return Arrays.stream(slots).filter(entry -> entry != 0).sorted().toArray();
  }

  private static void place(long[] table, long entry) {
    int at = HashRun.home(entry, table.length);
    while (table[at] != 0) {
      at = next(at, table);
    }
    table[at] = entry;
  }

  private static int next(int at, long[] table) {
    return (at + 1) & (table.length - 1);
  }
}
