package org.crosscut.ledger.store;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * Recent rows, unsorted, in one array for each partition. Adding a row is three stores, and each
 * partition is later sorted by itself, inside the processor's nearest cache.
 */
final class Memtable {
  /** The key, the units, and then bin:32 net:16 reversals:8 scale:8. */
  private static final int LONGS_A_ROW = 3;

  /** As a scale, it says that the units are an index into {@link #wideRows}. */
  private static final int WIDE = Decimal.MAX_SCALE + 1;

  private record Wide(BigDecimal amount, long tally) {}

  private final long[][] rows = new long[PairStore.PARTITIONS][];
  private final int[] usedLongs = new int[PairStore.PARTITIONS];
  private final List<Wide> wideRows = new ArrayList<>();
  private final BitSet bins = new BitSet();
  private int size;

  Memtable() {
    Arrays.fill(rows, new long[0]);
  }

  void add(int partition, long key, int bin, Decimal amount, long tally) {
    int at = usedLongs[partition];
    if (at == rows[partition].length) {
      rows[partition] = Arrays.copyOf(rows[partition], 2 * at + 8 * LONGS_A_ROW);
    }
    short net = (short) tally;
    byte reversals = (byte) Tally.reversals(tally);
    boolean wide = amount.isWide() || Tally.of(net, reversals) != tally;
    int small = net << 16 | (reversals & 0xff) << 8 | ((wide ? WIDE : amount.scale()) & 0xff);
    long[] into = rows[partition];
    into[at] = key;
    into[at + 1] = wide ? wideRows.size() : amount.units();
    into[at + 2] = (long) bin << Integer.SIZE | Integer.toUnsignedLong(small);
    if (wide) {
      wideRows.add(new Wide(amount.toBigDecimal(), tally));
    }
    usedLongs[partition] = at + LONGS_A_ROW;
    bins.set(bin);
    size++;
  }

  int size() {
    return size;
  }

  BitSet bins() {
    return bins;
  }

  /** Sorts and sums each partition. */
  byte[][] toRuns() {
    int most = Arrays.stream(usedLongs).max().orElseThrow();
    long[] room = new long[most];
    long[] spare = new long[most];
    byte[][] runs = new byte[rows.length][];
    for (int partition = 0; partition < runs.length; partition++) {
      int used = usedLongs[partition];
      System.arraycopy(rows[partition], 0, room, 0, used);
      runs[partition] = toRun(sort(room, spare, used), used, wideRows);
    }
    return runs;
  }

  /** One partition as it is now. Sorting it may wait, and be done by another thread. */
  Supplier<byte[]> run(int partition) {
    long[] copy = Arrays.copyOf(rows[partition], usedLongs[partition]);
    List<Wide> wide = List.copyOf(wideRows);
    return () -> toRun(sort(copy.clone(), new long[copy.length], copy.length), copy.length, wide);
  }

  private static byte[] toRun(long[] sorted, int used, List<Wide> wideRows) {
    Run.Writer run = new Run.Writer(4 * used);
    Decimal amount = new Decimal();
    for (int at = 0; at < used; at += LONGS_A_ROW) {
      int bin = (int) (sorted[at + 2] >>> Integer.SIZE);
      int small = (int) sorted[at + 2];
      if ((byte) small == WIDE) {
        Wide row = wideRows.get((int) sorted[at + 1]);
        run.add(sorted[at], bin, amount.set(row.amount), row.tally);
      } else {
        amount.set(sorted[at + 1], (byte) small);
        run.add(sorted[at], bin, amount, Tally.of(small >> 16, (byte) (small >> 8)));
      }
    }
    return run.finish();
  }

  /** Radix sort by key, lowest byte first, skipping bits that no key uses. */
  static long[] sort(long[] unsorted, long[] room, int used) {
    long unsortedBits = 0;
    for (int at = 0; at < used; at += LONGS_A_ROW) {
      unsortedBits |= unsorted[at];
    }
    long[] from = unsorted;
    long[] to = room;
    while (unsortedBits != 0) {
      int shift = Long.numberOfTrailingZeros(unsortedBits);
      unsortedBits &= ~(0xffL << shift);
      distribute(from, to, used, shift);
      long[] spare = from;
      from = to;
      to = spare;
    }
    return from;
  }

  private static void distribute(long[] from, long[] to, int used, int shift) {
    int[] next = new int[257];
    for (int at = 0; at < used; at += LONGS_A_ROW) {
      next[digit(from[at], shift) + 1] += LONGS_A_ROW;
    }
    for (int digit = 1; digit < next.length; digit++) {
      next[digit] += next[digit - 1];
    }
    for (int at = 0; at < used; at += LONGS_A_ROW) {
      int digit = digit(from[at], shift);
      int place = next[digit];
      to[place] = from[at];
      to[place + 1] = from[at + 1];
      to[place + 2] = from[at + 2];
      next[digit] = place + LONGS_A_ROW;
    }
  }

  private static int digit(long key, int shift) {
    return (int) (key >>> shift) & 0xff;
  }
}
