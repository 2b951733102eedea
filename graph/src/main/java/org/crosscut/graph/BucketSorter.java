package org.crosscut.graph;

import java.util.Arrays;
import org.crosscut.base.Counts;
import org.crosscut.base.Hoist;

/**
 * Sorts the entries of a few neighbouring rows by row and then by target, and adds up parallel
 * ones. Comparisons within short rows would mispredict once an entry. So the entries are first
 * dealt into <em>cells</em> of targets, and from those into rows, which leaves an insertion sort
 * little to do. Most targets are near their row, so cells widen with the distance, as a float's
 * steps do.
 *
 * <p>One thread uses it for one bucket after another, so its buffers stay in cache.
 */
final class BucketSorter {
  /** So many bits of a distance pick the cell within its octave. */
  private static final int FINE_BITS = 8;

  private static final int FLOAT_FRACTION_BITS = 23;

  /** A longer row may have many entries in one cell. */
  private static final int LONGEST_INSERTED = 192;

  /** Shorter rows are left to the insertion sort. */
  private static final int SHORTEST_MEAN_DEALT = 3;

  private final int[] target;
  private final float[] weight;
  private final char[] row;
  private final int cellsASide;
  private final int[] nextOfCell;

  // A key is a target above its weight.
  private long[] keysByCell = new long[0];
  private char[] rowsByCell = new char[0];
  private char[] cells = new char[0];
  private long[] keys = new long[0];

  /** The arrays are by entry, and {@code row} has the lowest bits of a global id. It is used up. */
  BucketSorter(int[] target, float[] weight, char[] row, int vertices) {
    this.target = target;
    this.weight = weight;
    this.row = row;
    this.cellsASide = cell(vertices) + 1;
    this.nextOfCell = new int[2 * cellsASide];
  }

  /**
   * Sorts the entries from {@code from} to {@code to}, and leaves what remains of them at the front
   * of that range. Returns where each row ends, counted from there.
   *
   * @param firstRow as a global id
   */
  int[] sort(int from, int to, int firstRow, int rows) {
    int count = to - from;
    if (keys.length < count) {
      keys = new long[count + count / 2];
      keysByCell = new long[keys.length];
      rowsByCell = new char[keys.length];
      cells = new char[keys.length];
    }
    int[] ends = rowStarts(from, to, firstRow, rows);
    if (count < SHORTEST_MEAN_DEALT * rows) {
      copy(from, count);
    } else {
      findCells(from, count, firstRow + rows / 2);
      dealToCells(from, count);
    }
    dealToRows(count, ends);
    writeRows(ends, from);
    return ends;
  }

  /** It never falls as the distance rises. */
  private static int cell(int distance) {
    int bits = Float.floatToRawIntBits((float) distance + (1 << FINE_BITS));
    return (bits - Float.floatToRawIntBits(1 << FINE_BITS)) >>> (FLOAT_FRACTION_BITS - FINE_BITS);
  }

  /** From here on the entries' rows are counted from the first. */
  private int[] rowStarts(int from, int to, int firstRow, int rows) {
    int[] starts = new int[rows];
    Hoist.arrays(starts, row);
    for (int e = from; e < to; e++) {
      row[e] = (char) (row[e] - firstRow);
      starts[row[e]]++;
    }
    Counts.toStartsInPlace(starts);
    return starts;
  }

  private static long key(int target, float weight) {
    return (long) target << Integer.SIZE | Integer.toUnsignedLong(Float.floatToRawIntBits(weight));
  }

  private void copy(int from, int count) {
    System.arraycopy(row, from, rowsByCell, 0, count);
    for (int i = 0; i < count; i++) {
      keysByCell[i] = key(target[from + i], weight[from + i]);
    }
  }

  private void findCells(int from, int count, int middle) {
    Arrays.fill(nextOfCell, 0);
    Hoist.arrays(target, cells, nextOfCell);
    for (int i = 0; i < count; i++) {
      int span = target[from + i] - middle;
      int below = span >> 31;
      int cell = cellsASide + (cell(span ^ below) ^ below);
      cells[i] = (char) cell;
      nextOfCell[cell]++;
    }
    Counts.toStartsInPlace(nextOfCell);
  }

  private void dealToCells(int from, int count) {
    Hoist.arrays(target, weight, row);
    Hoist.arrays(cells, nextOfCell, keysByCell, rowsByCell);
    for (int i = 0; i < count; i++) {
      int place = nextOfCell[cells[i]]++;
      keysByCell[place] = key(target[from + i], weight[from + i]);
      rowsByCell[place] = row[from + i];
    }
  }

  private void dealToRows(int count, int[] next) {
    Hoist.arrays(keys, next, rowsByCell, keysByCell);
    for (int i = 0; i < count; i++) {
      keys[next[rowsByCell[i]]++] = keysByCell[i];
    }
  }

  private void writeRows(int[] ends, int from) {
    for (int r = 0, begin = 0, out = from; r < ends.length; r++) {
      if (ends[r] - begin > LONGEST_INSERTED) {
        Arrays.sort(keys, begin, ends[r]);
      } else {
        Counts.finishSortInPlace(keys, begin, ends[r]);
      }
      out = writeRow(begin, ends[r], out);
      begin = ends[r];
      ends[r] = out - from;
    }
  }

  /** Adds parallel edges in order of weight, so that both ends of an edge get the same sum. */
  private int writeRow(int begin, int end, int firstOut) {
    int out = firstOut;
    double sum = 0;
    Hoist.arrays(keys, target, weight);
    for (int i = begin, last = -1; i < end; i++) {
      int neighbour = (int) (keys[i] >>> Integer.SIZE);
      float its = Float.intBitsToFloat((int) keys[i]);
      if (neighbour == last) {
        sum += its;
        weight[out - 1] = (float) sum;
      } else {
        sum = its;
        target[out] = neighbour;
        weight[out++] = its;
      }
      last = neighbour;
    }
    return out;
  }
}
