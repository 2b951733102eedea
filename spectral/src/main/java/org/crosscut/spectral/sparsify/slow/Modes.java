package org.crosscut.spectral.sparsify.slow;

import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;

/**
 * {@link #WIDTH} vectors on the own accounts, in {@link Halves}, since a sparse product waits for
 * memory.
 */
record Modes(int[] rows) {
  static final int WIDTH = 8;

  /** The ints of an account's row. */
  static final int WORDS = WIDTH / 2;

  private static final int GRAIN = 1 << 14;
  private static final float BYTE_TO_UNIT_VARIANCE = (float) Math.sqrt(3) / 128;
  private static final float ROUNDING = 0x1p-17f;
  private static final int[] ZERO = new int[WORDS];

  Modes(int accounts) {
    this(new int[Math.multiplyExact(accounts, WORDS)]);
  }

  /** Sets a row to another plus uniform noise, from eight random bytes. */
  void scatter(int v, int origin, float deviation, long bits) {
    float scale = deviation * BYTE_TO_UNIT_VARIANCE;
    for (int word = 0; word < WORDS; word++) {
      int before = rows[origin * WORDS + word];
      rows[v * WORDS + word] =
          Halves.of(
              Halves.first(before) + draw(bits, 2 * word) * scale,
              Halves.second(before) + draw(bits, 2 * word + 1) * scale);
    }
  }

  private static float draw(long bits, int place) {
    return (byte) (bits >> Byte.SIZE * place) + 0.5f;
  }

  /** Sets a row to the mean of some others. */
  void setToMean(int v, int size, int[] accounts, IntToDoubleFunction weight) {
    double[] sums = new double[WIDTH + 1];
    for (int i = 0; i < size; i++) {
      addRow(accounts[i], weight.applyAsDouble(accounts[i]), sums);
    }
    System.arraycopy(mean(sums), 0, rows, v * WORDS, WORDS);
  }

  /** The variance that rounding can hide between rows that are as large as this one. */
  float roundingVariance(int v) {
    return ROUNDING * variance(v, ZERO);
  }

  /** See {@link Touch}. */
  void touch(int size, int[] accounts) {
    Touch.rows(size, accounts, WORDS, rows);
  }

  /** For each entry, the mean square of the differences between its ends. The last is scratch. */
  void variances(int size, int[] near, int[] far, float[] into, float[] parts) {
    touch(size, far);
    Lanes.distances(size, near, far, rows, parts);
    Hoist.arrays(parts, into);
    for (int i = 0, at = 0; i < size; i++, at += WORDS) {
      into[i] = (parts[at] + parts[at + 1] + (parts[at + 2] + parts[at + 3])) / WIDTH;
    }
  }

  /** The mean square of the differences between an account and a {@link #centre}. */
  float variance(int v, int[] centre) {
    float sum = 0;
    for (int word = 0; word < WORDS; word++) {
      float first = Halves.first(rows[v * WORDS + word]) - Halves.first(centre[word]);
      float second = Halves.second(rows[v * WORDS + word]) - Halves.second(centre[word]);
      sum += first * first + second * second;
    }
    return sum / WIDTH;
  }

  /** The weighted mean of all rows. */
  int[] centre(IntToDoubleFunction weight) {
    return mean(
        Parallel.sums(
            rows.length / WORDS,
            GRAIN,
            WIDTH + 1,
            (from, to, into) -> {
              for (int v = from; v < to; v++) {
                addRow(v, weight.applyAsDouble(v), into);
              }
            }));
  }

  private void addRow(int v, double part, double[] sums) {
    for (int word = 0; word < WORDS; word++) {
      sums[word] += part * Halves.first(rows[v * WORDS + word]);
      sums[WORDS + word] += part * Halves.second(rows[v * WORDS + word]);
    }
    sums[WIDTH] += part;
  }

  private static int[] mean(double[] sums) {
    float[] mean = new float[WIDTH];
    for (int column = 0; column < WIDTH && sums[WIDTH] > 0; column++) {
      mean[column] = (float) (sums[column] / sums[WIDTH]);
    }
    return IntStream.range(0, WORDS)
        .map(word -> Halves.of(mean[word], mean[WORDS + word]))
        .toArray();
  }
}
