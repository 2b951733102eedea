package org.crosscut.spectral.kernel;

/**
 * The layout of a <em>block</em>: a flat array with a row of {@link #WIDTH} numbers for each slot
 * of a graph. A number is the upper half of a float, right to 0.4%, since a sparse product waits
 * for memory. Column c lies in the upper half of the row's int c, and column c + 4 in the lower.
 */
public final class Block {
  public static final int WIDTH = 8;

  /** The ints of a row. */
  public static final int INTS = WIDTH / 2;

  static final int UPPER = -1 << Short.SIZE;

  /** Added before the lower half is cut off. */
  static final int ROUNDING = 1 << (Short.SIZE - 1);

  private Block() {}

  public static int[] ofRows(int rows) {
    return new int[Math.multiplyExact(rows, INTS)];
  }

  /** Writes a row's numbers to the first places of {@code into}. */
  public static void get(int[] block, int row, float[] into) {
    for (int column = 0; column < INTS; column++) {
      int pair = block[row * INTS + column];
      into[column] = Float.intBitsToFloat(pair & UPPER);
      into[INTS + column] = Float.intBitsToFloat(pair << Short.SIZE);
    }
  }

  public static void set(int[] block, int row, float[] numbers) {
    for (int column = 0; column < INTS; column++) {
      block[row * INTS + column] =
          (Float.floatToRawIntBits(numbers[column]) + ROUNDING & UPPER)
              | (Float.floatToRawIntBits(numbers[INTS + column]) + ROUNDING) >>> Short.SIZE;
    }
  }
}
