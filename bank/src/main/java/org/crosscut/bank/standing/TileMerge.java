package org.crosscut.bank.standing;

import org.crosscut.bank.round.build.Residue;
import org.crosscut.base.Hoist;
import org.crosscut.base.Weighting;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.OrderedWriter;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.ledger.store.Decimal;

/**
 * One thread's fold of tile after tile. It adds a tile's postings to its sheets, weighs each
 * direction, leaves out what is not positive, and joins the two as a {@code PairsBuilder} does.
 */
final class TileMerge {
  /** What the postings have changed. */
  final Residue changes = new Residue();

  private final Weighting weights;
  private final SumWords words;
  private final Bags.Sorted postings;
  private final Decimal sum = new Decimal();
  private final Decimal part = new Decimal();
  private final double[] amounts = new double[Sheet.MOST_SUMS];
  private final float[] ofSheet = new float[Sheet.MOST_SUMS];

  // The directed pairs that wait to be written.
  private final long[] keys = new long[5 * Sheet.MOST_SUMS];
  private final float[] weight = new float[keys.length];
  private final int[] bits = new int[keys.length];
  private final int[] repeats = new int[keys.length];
  private int size;
  private boolean hasZeros;

  private int from;
  private int to;
  private int next;

  TileMerge(Weighting weights, SumWords words, Bags byTile) {
    this.weights = weights;
    this.words = words;
    this.postings = byTile.new Sorted();
  }

  /** The weight of a direction, which is zero unless its sum is positive. */
  static float weigh(Weighting weights, Decimal sum, long count) {
    return sum.signum() > 0 ? weights.of(sum.doubleValue(), count) : 0;
  }

  /** Begins the tile of these vertices. */
  void begin(int tile, int first, int end) {
    postings.take(tile);
    from = first;
    to = end;
    next = 0;
  }

  /** Writes all up to the sheet's last pair. */
  void add(Sheet sheet, OrderedWriter out) {
    weigh(sheet);
    long last = sheet.keys[sheet.size - 1] | 1;
    int place = 0;
    for (long key = postings.keys[next]; key <= last; key = postings.keys[next]) {
      place = copyBelow(key, sheet.keys, place);
      if (sheet.keys[place] == key) {
        sum.set(sheet.units[place], sheet.scale(place));
        addPostings(sheet.count(place), ofSheet[place++]);
      } else {
        addPostings();
      }
      if (size > 2 * Sheet.MOST_SUMS
          && Math.min(sheet.keys[place], postings.keys[next]) > (key | 1)) {
        write(out);
      }
    }
    var _ = copyBelow(Long.MAX_VALUE, sheet.keys, place);
    write(out);
  }

  /** Writes the postings after the last sheet. */
  void finish(OrderedWriter out) {
    while (next < postings.size) {
      long key = postings.keys[next];
      addPostings();
      if (size > Sheet.MOST_SUMS && postings.keys[next] > (key | 1)) write(out);
    }
    write(out);
    out.flush();
  }

  private void weigh(Sheet sheet) {
    sheet.amounts(amounts);
    if (weights == Weighting.AMOUNT) {
      ofAmounts(sheet.size, amounts, ofSheet);
    } else {
      for (int i = 0; i < sheet.size; i++) ofSheet[i] = weights.of(amounts[i], sheet.count(i));
    }
    hasZeros = anyNotPositive(sheet.size, sheet.units);
    if (hasZeros) {
      for (int i = 0; i < sheet.size; i++) ofSheet[i] = sheet.units[i] > 0 ? ofSheet[i] : 0;
    }
  }

  private static void ofAmounts(int size, double[] amounts, float[] into) {
    Hoist.arrays(amounts, into);
    for (int i = 0; i < size; i++) into[i] = Weighting.ofAmount(amounts[i]);
  }

  private static boolean anyNotPositive(int size, long[] units) {
    Hoist.arrays(units, units);
    long signs = 0;
    for (int i = 0; i < size; i++) signs |= units[i] - 1;
    return signs < 0;
  }

  /** Returns the first place that is left. */
  private int copyBelow(long key, long[] sheetKeys, int first) {
    int end = first;
    while (sheetKeys[end] < key) end++;
    System.arraycopy(sheetKeys, first, keys, size, end - first);
    System.arraycopy(ofSheet, first, weight, size, end - first);
    size += end - first;
    return end;
  }

  /** For a key that did not stand. A zero of the postings' scale is quickest to add to. */
  private void addPostings() {
    long word = postings.seconds[next];
    sum.set(0, SumWords.isWide(word) ? 0 : SumWords.scale(word));
    addPostings(0, 0);
  }

  /** Adds all postings of the next key to {@link #sum}, which stood with this count and weight. */
  private void addPostings(long countBefore, float before) {
    long key = postings.keys[next];
    long ids = postings.thirds[next];
    long count = countBefore;
    for (; postings.keys[next] == key; next++) {
      count += words.unpack(postings.seconds[next], part);
      sum.add(part);
    }
    float now = weigh(weights, sum, count);
    keys[size] = key;
    weight[size] = now;
    size += now > 0 ? 1 : 0;
    int far = OrderedWriter.farOf(key >> 1);
    // A pair between tiles counts at its payer's.
    if ((key & 1) == 0 || (far >= from && far < to)) {
      changes.add(Dealer.payer(ids), Dealer.payee(ids), before, countBefore, -1);
      changes.add(Dealer.payer(ids), Dealer.payee(ids), now, count, 1);
    }
  }

  /** Those that wait are whole pairs. */
  private void write(OrderedWriter out) {
    int count = dropZeros();
    // Each direction is rounded before the two are added.
    Columns.toBits(count, weight, bits);
    Pairs.roundInPlace(count, bits);
    Columns.toFloats(count, bits, weight);
    toOrdersInPlace(count, keys);
    out.add(join(count), keys, weight);
    size = 0;
  }

  private int dropZeros() {
    if (!hasZeros) return size;
    int kept = 0;
    for (int i = 0; i < size; i++) {
      keys[kept] = keys[i];
      weight[kept] = weight[i];
      kept += weight[i] > 0 ? 1 : 0;
    }
    return kept;
  }

  private static void toOrdersInPlace(int size, long[] keys) {
    Hoist.arrays(keys, keys);
    for (int i = 0; i < size; i++) keys[i] >>= 1;
  }

  /** Adds each second direction to the first, and returns how many pairs there are. */
  private int join(int count) {
    int found = listRepeats(count, keys, repeats);
    repeats[found] = count;
    for (int i = 0; i < found; i++) {
      int at = repeats[i];
      int length = repeats[i + 1] - at - 1;
      weight[at - i - 1] += weight[at];
      System.arraycopy(keys, at + 1, keys, at - i, length);
      System.arraycopy(weight, at + 1, weight, at - i, length);
    }
    return count - found;
  }

  private static int listRepeats(int size, long[] orders, int[] places) {
    Hoist.arrays(orders, places);
    int found = 0;
    for (int i = 1; i < size; i++) {
      places[found] = i;
      found += (int) (orders[i] - orders[i - 1] - 1 >>> 63);
    }
    return found;
  }
}
