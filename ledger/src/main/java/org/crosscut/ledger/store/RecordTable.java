package org.crosscut.ledger.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The newest {@link Records}, in the order in which they came. Adding one is three stores in a row,
 * and all other work is left to the thread that saves or searches them.
 */
final class RecordTable {
  private static final int LONGS = 3;
  private static final int FIRST_CHUNK_LONGS = 8 * LONGS;
  private static final int MOST_CHUNK_LONGS = 2048 * LONGS;

  /** They are sorted in parts, by their keys' highest byte, each inside the nearest cache. */
  private static final int PARTS = 1 << Byte.SIZE;

  private static final int SHIFT = Records.KEY_BITS - Byte.SIZE;

  /** All but the last are full. */
  private final List<long[]> chunks = new ArrayList<>();

  private long[] last = {};
  private int used;
  private int size;

  void add(long key, long note, long value) {
    if (used == last.length) {
      last = new long[Math.clamp(2L * used, FIRST_CHUNK_LONGS, MOST_CHUNK_LONGS)];
      chunks.add(last);
      used = 0;
    }
    last[used] = key;
    last[used + 1] = note;
    last[used + 2] = value;
    used += LONGS;
    size++;
  }

  int size() {
    return size;
  }

  /** Those so far, for another thread to read while more are added. */
  RecordTable frozen() {
    RecordTable frozen = new RecordTable();
    frozen.chunks.addAll(chunks);
    frozen.last = last;
    frozen.used = used;
    frozen.size = size;
    return frozen;
  }

  private int usedIn(long[] chunk) {
    return chunk == last ? used : chunk.length;
  }

  /** A table of the keys from {@code from} up to {@code to}. */
  RecordTable copy(long from, long to) {
    RecordTable copy = new RecordTable();
    for (long[] chunk : chunks) {
      for (int at = 0, end = usedIn(chunk); at < end; at += LONGS) {
        if (Long.compareUnsigned(chunk[at] - from, to - from) < 0) {
          copy.add(chunk[at], chunk[at + 1], chunk[at + 2]);
        }
      }
    }
    return copy;
  }

  private long[][] parts() {
    int[] next = new int[PARTS];
    for (long[] chunk : chunks) {
      for (int at = 0, end = usedIn(chunk); at < end; at += LONGS) {
        next[(int) (chunk[at] >>> SHIFT)] += LONGS;
      }
    }
    long[][] parts = new long[PARTS][];
    Arrays.setAll(parts, part -> new long[next[part]]);
    Arrays.fill(next, 0);
    for (long[] chunk : chunks) {
      for (int at = 0, end = usedIn(chunk); at < end; at += LONGS) {
        int part = (int) (chunk[at] >>> SHIFT);
        long[] into = parts[part];
        into[next[part]] = chunk[at] & (1L << SHIFT) - 1;
        into[next[part] + 1] = chunk[at + 1];
        into[next[part] + 2] = chunk[at + 2];
        next[part] += LONGS;
      }
    }
    return parts;
  }

  Records sorted() {
    long[][] parts = parts();
    long[] spare = new long[Arrays.stream(parts).mapToInt(part -> part.length).max().orElseThrow()];
    return new Records() {
      private long[] rows = spare;
      private int part = -1;
      private int at;
      private int end;

      @Override
      public boolean next() {
        while (at == end) {
          if (part == PARTS - 1) return false;
          end = parts[++part].length;
          at = 0;
          rows = Memtable.sort(parts[part], spare, end);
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
