package org.crosscut.ledger.store;

import java.util.Arrays;

/**
 * The newest {@link Records}, unsorted, in one array for each of their keys' highest bytes. A
 * search looks through one of those, and each is later sorted by itself, in the nearest cache.
 */
final class RecordTable {
  private static final int LONGS = 3;
  private static final int SHIFT = Records.KEY_BITS - Byte.SIZE;
  private static final long LOW = (1L << SHIFT) - 1;

  private final long[][] parts = new long[1 << Byte.SIZE][];
  private final int[] used = new int[parts.length];
  private int size;

  RecordTable() {
    Arrays.fill(parts, new long[0]);
  }

  void add(long key, long note, long value) {
    int part = (int) (key >>> SHIFT);
    int at = used[part];
    if (at == parts[part].length) parts[part] = Arrays.copyOf(parts[part], 2 * at + 8 * LONGS);
    long[] into = parts[part];
    into[at] = key & LOW;
    into[at + 1] = note;
    into[at + 2] = value;
    used[part] = at + LONGS;
    size++;
  }

  int size() {
    return size;
  }

  /** A table of the keys from {@code from} up to {@code to}, which no later record joins. */
  RecordTable copy(long from, long to) {
    RecordTable copy = new RecordTable();
    for (int part = (int) (from >>> SHIFT); part <= (to - 1) >>> SHIFT; part++) {
      long[] rows = parts[part];
      for (int at = 0; at < used[part]; at += LONGS) {
        long key = (long) part << SHIFT | rows[at];
        if (key >= from && key < to) copy.add(key, rows[at + 1], rows[at + 2]);
      }
    }
    return copy;
  }

  /** Of a table that no longer changes. */
  Records sorted() {
    int most = Arrays.stream(used).max().orElseThrow();
    return new Records() {
      private final long[] room = new long[most];
      private final long[] spare = new long[most];
      private long[] rows = room;
      private int part = -1;
      private int at;
      private int end;

      @Override
      public boolean next() {
        while (at == end) {
          if (part == parts.length - 1) return false;
          end = used[++part];
          at = 0;
          System.arraycopy(parts[part], 0, room, 0, end);
          rows = Memtable.sort(room, spare, end);
        }
        key = (long) part << SHIFT | rows[at];
        note = rows[at + 1];
        value = rows[at + 2];
        at += LONGS;
        return true;
      }
    };
  }
}
