package org.crosscut.spectral.sketch;

import static org.crosscut.spectral.sketch.Sketch.COLUMNS;
import static org.crosscut.spectral.sketch.Sketch.SILENT;

import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.spectral.pass.Neighbours;
import org.crosscut.spectral.refine.ClusterTotals;

/**
 * One thread's batch of a {@link Sketch}'s rows in full precision, which they have only during a
 * step. They are held by column, so that the loops run along the batch and get vector instructions.
 */
final class Panel {
  /** The lowest two bits of each quarter of a long. Four such longs sum sixteen columns. */
  private static final long LANES = 0x0003_0003_0003_0003L;

  /** The whole weights of one sum add up to at most this, so that no quarter overflows. */
  private static final float WEIGHT_OF_SUM = 21_000;

  private static final int ENTRIES_A_SUM = 128;

  /** The fine numbers' steps in one rms. */
  private static final float FINE_STEPS = 3;

  private static final float LONGEST_FINE_ROW = 32;

  private float[][] column = new float[COLUMNS][Neighbours.BATCH];
  private float[][] spare = new float[COLUMNS][Neighbours.BATCH];
  private final float[] degree = new float[Neighbours.BATCH];
  private final float[] factor = new float[Neighbours.BATCH];
  private final int[] code = new int[Neighbours.BATCH];
  private final int[][] fine = new int[2][Neighbours.BATCH];
  private int count;

  /** Sets each row to its vertex's earlier one, times its echo and the gain, whitened. */
  void startWithEchoes(
      Neighbours rows, int[] earlier, float[] echo, float gain, float[] whitening) {
    count = rows.count();
    int[] codes = code;
    float[] times = factor;
    for (int i = 0; i < count; i++) {
      codes[i] = earlier[rows.vertices()[i]];
      times[i] = codes[i] == SILENT ? 0 : gain * echo[rows.vertices()[i]];
    }
    for (int c = 0; c < COLUMNS; c++) {
      decode(codes, 2 * c, times, column[c]);
    }
    whiten(whitening);
  }

  private static void decode(int[] codes, int shift, float[] times, float[] into) {
    Hoist.arrays(codes, times, into);
    for (int i = 0; i < Neighbours.BATCH; i++) {
      into[i] = times[i] * ((codes[i] >>> shift & 3) - 1.5f);
    }
  }

  /** The matrix is symmetric. */
  void whiten(float[] matrix) {
    for (int to = 0; to < COLUMNS; to++) {
      Arrays.fill(spare[to], 0);
      for (int from = 0; from < COLUMNS; from += 4) {
        addFour(column, from, matrix, to * COLUMNS + from, spare[to]);
      }
    }
    float[][] whitened = spare;
    spare = column;
    column = whitened;
  }

  private static void addFour(float[][] columns, int from, float[] matrix, int at, float[] into) {
    float[] a = columns[from];
    float[] b = columns[from + 1];
    float[] c = columns[from + 2];
    float[] d = columns[from + 3];
    float ofA = matrix[at];
    float ofB = matrix[at + 1];
    float ofC = matrix[at + 2];
    float ofD = matrix[at + 3];
    Hoist.arrays(a, b, c, d, into);
    for (int i = 0; i < Neighbours.BATCH; i++) {
      into[i] += ofA * a[i] + ofB * b[i] + ofC * c[i] + ofD * d[i];
    }
  }

  /** Adds the neighbours' rows less the mean one, and divides by the noise. */
  void addNeighbours(Neighbours rows, int[] codes, float[] mean) {
    int[] start = rows.start();
    int[] heard = rows.lookUp(codes);
    float[] weight = rows.weight();
    Hoist.arrays(heard, weight);
    for (int e = 0, end = start[count]; e < end; e++) {
      weight[e] -= ClusterTotals.ifSame(heard[e], SILENT, weight[e]);
    }
    Arrays.fill(degree, 0);
    Arrays.fill(factor, 0);
    for (int i = 0; i < count; i++) {
      for (int e = start[i]; e < start[i + 1]; e += ENTRIES_A_SUM) {
        addEntries(i, heard, weight, e, Math.min(e + ENTRIES_A_SUM, start[i + 1]));
      }
      factor[i] = (float) (1 / Math.sqrt(factor[i] + Float.MIN_NORMAL));
    }
    for (int c = 0; c < COLUMNS; c++) {
      centre(column[c], degree, 1.5f + mean[c], factor);
    }
  }

  /**
   * Adds levels from 0 to 3 to a row, their weights to its degree, and the squares to its factor.
   */
  private void addEntries(int i, int[] heard, float[] weight, int from, int to) {
    float sum = Float.MIN_NORMAL * WEIGHT_OF_SUM;
    float squares = 0;
    for (int e = from; e < to; e++) {
      sum += weight[e];
      squares += weight[e] * weight[e];
    }
    float scale = WEIGHT_OF_SUM / sum;
    long all = 0;
    long first = 0;
    long second = 0;
    long third = 0;
    long fourth = 0;
    for (int e = from; e < to; e++) {
      long whole = nearest(weight[e] * scale);
      long levels = Integer.toUnsignedLong(heard[e]) | (long) (heard[e] >>> 2) << Integer.SIZE;
      all += whole;
      first += whole * (levels & LANES);
      second += whole * (levels >>> 4 & LANES);
      third += whole * (levels >>> 8 & LANES);
      fourth += whole * (levels >>> 12 & LANES);
    }
    float unit = sum / WEIGHT_OF_SUM;
    addLanes(i, 0, first, unit);
    addLanes(i, 2, second, unit);
    addLanes(i, 4, third, unit);
    addLanes(i, 6, fourth, unit);
    degree[i] += unit * all;
    factor[i] += squares;
  }

  private void addLanes(int i, int first, long lanes, float unit) {
    column[first][i] += unit * (char) lanes;
    column[first + 8][i] += unit * (char) (lanes >>> 16);
    column[first + 1][i] += unit * (char) (lanes >>> 32);
    column[first + 9][i] += unit * (char) (lanes >>> 48);
  }

  /** For a small number. Unlike a cast it has no special cases, and so no branch. */
  private static int nearest(float value) {
    return Float.floatToRawIntBits(value + 0x1.8p23f) - Float.floatToRawIntBits(0x1.8p23f);
  }

  private static void centre(float[] values, float[] degree, float mean, float[] times) {
    Hoist.arrays(values, degree, times);
    for (int i = 0; i < Neighbours.BATCH; i++) {
      values[i] = (values[i] - degree[i] * mean) * times[i];
    }
  }

  void addGram(double[] gram) {
    for (int one = 0; one < COLUMNS; one++) {
      for (int other = 0; other <= one; other++) {
        gram[one * COLUMNS + other] += dot(column[one], column[other]);
        gram[other * COLUMNS + one] = gram[one * COLUMNS + other];
      }
    }
  }

  private float dot(float[] one, float[] other) {
    float sum = 0;
    for (int i = 0; i < count; i++) {
      sum += one[i] * other[i];
    }
    return sum;
  }

  /** Rounds the rows at unit rms, and adds each column of the codes, by degree, to its sum. */
  void round(double[] sums) {
    Arrays.fill(factor, Float.MIN_NORMAL * COLUMNS);
    for (float[] values : column) {
      addSquares(values, factor);
    }
    for (int i = 0; i < count; i++) {
      factor[i] = (float) Math.sqrt(COLUMNS / factor[i]);
    }
    Arrays.fill(code, 0);
    Arrays.fill(fine[0], 0);
    Arrays.fill(fine[1], 0);
    for (int c = 0; c < COLUMNS; c++) {
      encode(column[c], factor, 1, 3, 2 * c, code);
      encode(column[c], factor, FINE_STEPS, 15, 4 * c % Integer.SIZE, fine[4 * c / Integer.SIZE]);
      decode(code, 2 * c, degree, column[c]);
      float sum = 0;
      for (float weighted : column[c]) {
        sum += weighted;
      }
      sums[c] += sum;
    }
  }

  private static void addSquares(float[] values, float[] into) {
    Hoist.arrays(values, into);
    for (int i = 0; i < Neighbours.BATCH; i++) {
      into[i] += values[i] * values[i];
    }
  }

  private static void encode(
      float[] values, float[] times, float steps, int most, int shift, int[] into) {
    Hoist.arrays(values, times, into);
    float middle = most / 2f;
    for (int i = 0; i < Neighbours.BATCH; i++) {
      into[i] |=
          nearest(Math.min(Math.max(values[i] * times[i] * steps + middle, 0), 2 * middle))
              << shift;
    }
  }

  /** Holds so many fine rows, from a place in a list on. */
  void load(long[] rows, int[] list, int from, int size) {
    for (int i = 0; i < size; i++) {
      for (int c = 0; c < COLUMNS; c++) {
        column[c][i] = Sketch.entry(rows[list[from + i]], c);
      }
    }
  }

  /** By row, the one of a range of centres with which it has the largest product. */
  int[] nearest(float[] centres, int first, int ways) {
    int mask = 2 * Integer.highestOneBit(ways) - 1;
    Arrays.fill(code, 0);
    for (int way = 0; way < ways; way++) {
      Arrays.fill(factor, LONGEST_FINE_ROW);
      for (int from = 0; from < COLUMNS; from += 4) {
        addFour(column, from, centres, (first + way) * COLUMNS + from, factor);
      }
      keepLargest(factor, mask, way, code);
    }
    Arrays.setAll(code, i -> first + (code[i] & mask));
    return code;
  }

  /** A positive number's bits are in its order, and the lowest can hold where it came from. */
  private static void keepLargest(float[] values, int mask, int way, int[] largest) {
    Hoist.arrays(values, largest);
    for (int i = 0; i < Neighbours.BATCH; i++) {
      int lead = ((Float.floatToRawIntBits(values[i]) & ~mask) | way) - largest[i];
      largest[i] += lead & ~(lead >> 31);
    }
  }

  int code(int i) {
    return code[i];
  }

  long fine(int i) {
    return Integer.toUnsignedLong(fine[0][i]) | (long) fine[1][i] << Integer.SIZE;
  }

  float degree(int i) {
    return degree[i];
  }

  /** Before the row was scaled. */
  float rms(int i) {
    return 1 / factor[i];
  }
}
