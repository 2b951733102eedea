package org.crosscut.spectral.sparsify.slow;

import java.lang.foreign.MemorySegment;
import java.util.function.IntToDoubleFunction;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.graph.pairs.Tiles;

/**
 * {@link #WIDTH} vectors on the own accounts, in {@link Halves}, since a sparse product waits for
 * memory.
 */
record Modes(long[] rows) {
  static final int WIDTH = 8;

  /** The longs of an account's row, each with four columns. */
  static final int WORDS = 2;

  private static final int GRAIN = 1 << 14;

  Modes(int accounts) {
    this(new long[Math.multiplyExact(accounts, WORDS)]);
  }

  static long word(float first, float second, float third, float fourth) {
    return (long) Halves.of(first, second) << Integer.SIZE
        | Integer.toUnsignedLong(Halves.of(third, fourth));
  }

  static float column(long word, int column) {
    return Halves.first((int) (word << Short.SIZE * column >>> Integer.SIZE));
  }

  /** See {@link Touch}. */
  static void touch(int size, int[] accounts, long[] rows) {
    Hoist.arrays(accounts, rows);
    long sum = 0;
    for (int i = 0; i < size; i++) {
      sum += rows[accounts[i] * WORDS];
    }
    Touch.use((int) sum);
  }

  /** For each entry, the mean square of the differences between its ends. */
  void variances(int size, int[] near, int[] far, float[] into) {
    touch(size, near, rows);
    touch(size, far, rows);
    Hoist.arrays(near, far, into, rows);
    for (int i = 0; i < size; i++) {
      into[i] = variance(near[i], rows[far[i] * WORDS], rows[far[i] * WORDS + 1]);
    }
  }

  /** The same between an account and the row of these words. */
  float variance(int v, long first, long second) {
    return (squares(rows[v * WORDS], first) + squares(rows[v * WORDS + 1], second)) / WIDTH;
  }

  private static float squares(long word, long other) {
    float a = column(word, 0) - column(other, 0);
    float b = column(word, 1) - column(other, 1);
    float c = column(word, 2) - column(other, 2);
    float d = column(word, 3) - column(other, 3);
    return a * a + b * b + (c * c + d * d);
  }

  /** The weighted mean of all rows. */
  long[] centre(IntToDoubleFunction weight) {
    double[] sums =
        Parallel.sums(
            rows.length / WORDS,
            GRAIN,
            WIDTH + 1,
            (from, to, into) -> {
              for (int v = from; v < to; v++) {
                double part = weight.applyAsDouble(v);
                for (int c = 0; c < WIDTH; c++) {
                  into[c] += part * column(rows[v * WORDS + c / 4], c % 4);
                }
                into[WIDTH] += part;
              }
            });
    float[] mean = new float[WIDTH];
    for (int column = 0; column < WIDTH && sums[WIDTH] > 0; column++) {
      mean[column] = (float) (sums[column] / sums[WIDTH]);
    }
    return new long[] {
      word(mean[0], mean[1], mean[2], mean[3]), word(mean[4], mean[5], mean[6], mean[7])
    };
  }

  /** Gives every rank the rows that the others wrote. Collective. */
  void share(Tiles tiles) {
    tiles.share(MemorySegment.ofArray(rows), WORDS * Long.BYTES);
  }
}
