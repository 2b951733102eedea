package org.crosscut.spectral.sparsify.slow;

import java.lang.foreign.MemorySegment;
import java.util.function.IntToDoubleFunction;
import org.crosscut.base.Parallel;
import org.crosscut.graph.pairs.Tiles;

/**
 * {@link #WIDTH} vectors on the own accounts, in {@link Halves}, since a sparse product waits for
 * memory.
 */
record Modes(int[] rows) {
  static final int WIDTH = 8;

  /** The ints of an account's row. Int c has the columns 2c and 2c + 1. */
  static final int INTS = WIDTH / 2;

  private static final int GRAIN = 1 << 14;

  Modes(int accounts) {
    this(new int[Math.multiplyExact(accounts, INTS)]);
  }

  /** The mean square of the differences between two accounts. */
  float variance(int u, int v) {
    int a = u * INTS;
    int b = v * INTS;
    return (squares(rows[a], rows[b])
            + squares(rows[a + 1], rows[b + 1])
            + (squares(rows[a + 2], rows[b + 2]) + squares(rows[a + 3], rows[b + 3])))
        / WIDTH;
  }

  private static float squares(int pair, int other) {
    return squares(pair, Halves.first(other), Halves.second(other));
  }

  private static float squares(int pair, float first, float second) {
    float one = Halves.first(pair) - first;
    float two = Halves.second(pair) - second;
    return one * one + two * two;
  }

  /** The mean square of an account's differences from a point. */
  float variance(int v, float[] point) {
    float sum = 0;
    for (int c = 0; c < INTS; c++) {
      sum += squares(rows[v * INTS + c], point[2 * c], point[2 * c + 1]);
    }
    return sum / WIDTH;
  }

  /** The weighted mean of all rows. */
  float[] centre(IntToDoubleFunction weight) {
    double[] sums =
        Parallel.sums(
            rows.length / INTS,
            GRAIN,
            WIDTH + 1,
            (from, to, into) -> {
              for (int v = from; v < to; v++) {
                double part = weight.applyAsDouble(v);
                for (int c = 0; c < INTS; c++) {
                  into[2 * c] += part * Halves.first(rows[v * INTS + c]);
                  into[2 * c + 1] += part * Halves.second(rows[v * INTS + c]);
                }
                into[WIDTH] += part;
              }
            });
    float[] mean = new float[WIDTH];
    for (int column = 0; column < WIDTH && sums[WIDTH] > 0; column++) {
      mean[column] = (float) (sums[column] / sums[WIDTH]);
    }
    return mean;
  }

  /** Gives every rank the rows that the others wrote. Collective. */
  void share(Tiles tiles) {
    tiles.share(MemorySegment.ofArray(rows), INTS * Integer.BYTES);
  }
}
