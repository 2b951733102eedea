package org.crosscut.ledger.store;

import java.util.Arrays;
import java.util.List;

/**
 * Whole {@link RecordFile}s as one. It sorts a stretch of keys at a time, which unlike a choice of
 * the lowest costs no more for many files than for two.
 */
final class RecordMerge extends Records {
  /** A stretch has the records of about so many blocks, and so stays in the cache. */
  private static final int BLOCKS = 8;

  private final Records[] cursors;

  /** The first keys of all blocks. */
  private final long[] borders;

  private final RecordTable stretch = new RecordTable(0);
  private Records sorted = stretch.sorted();
  private int border;

  RecordMerge(List<RecordFile> files) {
    cursors = files.stream().map(file -> file.read(0, END)).toArray(Records[]::new);
    borders = files.stream().flatMapToLong(RecordFile::firstKeys).sorted().toArray();
    Arrays.stream(cursors).forEach(RecordMerge::advance);
  }

  private static void advance(Records cursor) {
    if (!cursor.next()) cursor.key = END;
  }

  @Override
  public boolean next() {
    if (!sorted.next()) {
      fill();
      sorted = stretch.sorted();
      if (!sorted.next()) return false;
    }
    key = sorted.key;
    note = sorted.note;
    value = sorted.value;
    return true;
  }

  /** One key may fill any number of blocks, so its records go alone, a bounded number at once. */
  private void fill() {
    stretch.clear();
    long lowest = Arrays.stream(cursors).mapToLong(Records::key).min().orElse(END);
    while (border < borders.length && borders[border] < lowest) border++;
    long end = border + BLOCKS < borders.length ? borders[border + BLOCKS] : END;
    boolean isOneKey = end == lowest && lowest != END;
    take(isOneKey ? end + 1 : end, isOneKey ? 1 << 16 : Integer.MAX_VALUE);
  }

  private void take(long end, int most) {
    for (Records cursor : cursors) {
      for (; cursor.key < end && stretch.size() < most; advance(cursor)) {
        stretch.add(cursor.key, cursor.note, cursor.value);
      }
    }
  }
}
