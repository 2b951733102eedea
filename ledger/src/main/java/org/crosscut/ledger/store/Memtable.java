package org.crosscut.ledger.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Recent rows in order of arrival. Adding one is three stores; all other work is left for later.
 */
final class Memtable {
  /** As a scale, it says that the units are an index into {@link #wideAmounts}. */
  private static final int WIDE = Integer.MAX_VALUE;

  private static final long KEY_MASK = (1L << Run.KEY_BITS) - 1;
  private static final long MINOR_MASK = Integer.MAX_VALUE;

  private final LongArrayList keys = new LongArrayList();
  private final LongArrayList units = new LongArrayList();
  private final IntArrayList scales = new IntArrayList();
  private final List<BigDecimal> wideAmounts = new ArrayList<>();

  void add(int partition, long key, Decimal amount) {
    keys.add((long) partition << Run.KEY_BITS | key);
    if (amount.isWide()) {
      units.add(wideAmounts.size());
      scales.add(WIDE);
      wideAmounts.add(amount.toBigDecimal());
    } else {
      units.add(amount.units());
      scales.add(amount.scale());
    }
  }

  int size() {
    return keys.size();
  }

  /** One run for each partition. */
  byte[][] toRuns() {
    long[] order = sortedRows();
    byte[][] runs = new byte[PairStore.PARTITIONS][];
    Decimal amount = new Decimal();
    int next = 0;
    for (int partition = 0; partition < runs.length; partition++) {
      Run.Writer run = new Run.Writer(order.length / runs.length);
      for (; next < order.length && keyOf(order[next]) >>> Run.KEY_BITS == partition; next++) {
        load(Run.minor(order[next]), amount);
        run.add(keyOf(order[next]) & KEY_MASK, amount, amount.signum());
      }
      runs[partition] = run.finish();
    }
    return runs;
  }

  /**
   * Row numbers in the low halves, in order of key. A key and a row number do not fit one long, so
   * rows are sorted by the key's upper half and then, within each tie, by its lower half.
   */
  private long[] sortedRows() {
    long[] order = new long[size()];
    Arrays.setAll(order, row -> keys.getLong(row) & ~MINOR_MASK | row);
    Arrays.sort(order);
    for (int from = 0, to = 0; from < order.length; from = to) {
      int major = Run.major(order[from]);
      for (; to < order.length && Run.major(order[to]) == major; to++) {
        order[to] = Run.key(Run.minor(keyOf(order[to])), Run.minor(order[to]));
      }
      Arrays.sort(order, from, to);
    }
    return order;
  }

  private long keyOf(long ordered) {
    return keys.getLong(Run.minor(ordered));
  }

  private void load(int row, Decimal into) {
    if (scales.getInt(row) == WIDE) {
      into.set(wideAmounts.get((int) units.getLong(row)));
    } else {
      into.set(units.getLong(row), scales.getInt(row));
    }
  }
}
