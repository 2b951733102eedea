package org.crosscut.ledger.store;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * A {@link NameTable}'s newest records: a hash table that is indexed by the names' first bits, and
 * so is nearly sorted already. It has no object for a record.
 */
final class NameMemtable {
  private static final int FIRST_SLOTS = 64;
  static final int STAGE = 128;

  /** A slot is a lead, then tail:24 length:8 hides:1 bin:31, then the value's place plus one. */
  private static final int WORDS = 3;

  private static final long HIDES = 1L << 31;

  private byte[] values = {};
  private int used;
  private long[] slots = new long[FIRST_SLOTS * WORDS];
  private int size;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
  private long touched;

  int size() {
    return size;
  }

  void put(long lead, int tail, boolean hides, int bin, byte[] bytes, int from, int to) {
    if (2 * size >= capacity()) grow();
    int at = locate(lead, tail);
    size += isEmpty(at) ? 1 : 0;
    long flag = hides ? HIDES : slots[at + 1] & HIDES;
    slots[at] = lead;
    slots[at + 1] = (long) tail << 40 | (long) (to - from) << 32 | flag | bin;
    slots[at + 2] = used + 1L;
    values = ByteArrays.grow(values, used + to - from);
    System.arraycopy(bytes, from, values, used, to - from);
    used += to - from;
  }

  /** Settles those of the search's open names that are here. */
  void search(NameSearch search) {
    for (int name = 0; size > 0 && name < search.count(); name++) {
      if (name % STAGE == 0) touch(search.leads(), name, Math.min(search.count(), name + STAGE));
      int at = locate(search.lead(name), search.tail(name));
      if (!isEmpty(at) && !search.isSettled(name)) {
        search.settle(name, bin(at), values, start(at), start(at) + length(at));
      }
    }
  }

  /** Starts to bring the slots of these names into the cache, all at once. */
  void touch(long[] leads, int from, int to) {
    long sum = 0;
    int capacity = capacity();
    for (int name = from; name < to; name++) {
      int at = (int) Math.unsignedMultiplyHigh(leads[name], capacity) * WORDS;
      sum += slots[at] + slots[at + WORDS - 1];
    }
    touched = sum;
  }

  /** How many records each bin has. */
  Int2LongMap bins() {
    Int2LongOpenHashMap bins = new Int2LongOpenHashMap();
    for (int at = 0; at < slots.length; at += WORDS) {
      if (!isEmpty(at)) bins.addTo(bin(at), 1);
    }
    return bins;
  }

  void addTo(NameFilter filter) {
    for (int at = 0; at < slots.length; at += WORDS) {
      if (!isEmpty(at)) filter.add(slots[at]);
    }
  }

  NameCursor cursor() {
    int[] order = new int[size];
    for (int at = 0, next = 0; at < slots.length; at += WORDS) {
      if (!isEmpty(at)) order[next++] = at;
    }
    IntArrays.mergeSort(
        order,
        (a, b) ->
            slots[a] != slots[b] ? Long.compareUnsigned(slots[a], slots[b]) : tail(a) - tail(b));
    return new NameCursor() {
      private int next;

      @Override
      boolean next() {
        if (next == order.length) return false;
        // The values lie in the order in which they came.
        for (int i = next; next % STAGE == 0 && i < Math.min(order.length, next + STAGE); i++) {
          touched += length(order[i]) == 0 ? 0 : values[start(order[i])];
        }
        int at = order[next++];
        lead = slots[at];
        tail = tail(at);
        bin = bin(at);
        hides = (slots[at + 1] & HIDES) != 0;
        value = values;
        from = start(at);
        to = from + length(at);
        return true;
      }
    };
  }

  /** Keeps the room, which a table that has filled once will need again. */
  void clear() {
    Arrays.fill(slots, 0);
    used = 0;
    size = 0;
  }

  /** The name's slot, or the empty one that it would take. */
  private int locate(long lead, int tail) {
    int at = (int) Math.unsignedMultiplyHigh(lead, capacity()) * WORDS;
    while (!isEmpty(at) && (slots[at] != lead || tail(at) != tail)) {
      at = at + WORDS == slots.length ? 0 : at + WORDS;
    }
    return at;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    for (int at = 0; at < old.length; at += WORDS) {
      if (old[at + 2] != 0) {
        System.arraycopy(old, at, slots, locate(old[at], (int) (old[at + 1] >>> 40)), WORDS);
      }
    }
  }

  private int capacity() {
    return slots.length / WORDS;
  }

  private boolean isEmpty(int at) {
    return slots[at + 2] == 0;
  }

  private int tail(int at) {
    return (int) (slots[at + 1] >>> 40);
  }

  private int length(int at) {
    return (int) (slots[at + 1] >>> 32) & 0xff;
  }

  private int bin(int at) {
    return (int) slots[at + 1] & Integer.MAX_VALUE;
  }

  private int start(int at) {
    return (int) slots[at + 2] - 1;
  }
}
