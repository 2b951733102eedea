package org.crosscut.spectral.kernel;

/** Arithmetic on {@link Block}s. */
public final class Kernel {
  private Kernel() {}

  /** A sparse matrix in compressed rows. Its row i belongs to row {@code vertex[i]} of a block. */
  public record Matrix(int[] vertex, int[] start, int[] target, float[] weight) {}

  /**
   * The coefficients of one term of a three-term recurrence, such as Chebyshev's.
   *
   * @param neighbours multiplies the matrix's product with the current block
   * @param current multiplies the vertex's own row in the current block
   * @param previous multiplies its row in the block that is being overwritten
   */
  public record Step(float neighbours, float current, float previous) {}

  /**
   * For the matrix's row i, sets {@code y = neighbours * A x + current * x + previous * y}. The
   * blocks are distinct and finite.
   */
  public static void stepRowInPlace(Matrix matrix, int i, Step step, int[] x, int[] y) {
    for (int column = 0; column < Block.INTS; column++) {
      float upper = 0;
      float lower = 0;
      for (int e = matrix.start[i], end = matrix.start[i + 1]; e < end; e++) {
        int far = x[matrix.target[e] * Block.INTS + column];
        upper += upper(far) * matrix.weight[e];
        lower += lower(far) * matrix.weight[e];
      }
      int at = matrix.vertex[i] * Block.INTS + column;
      upper = upper * step.neighbours + upper(x[at]) * step.current + upper(y[at]) * step.previous;
      lower = lower * step.neighbours + lower(x[at]) * step.current + lower(y[at]) * step.previous;
      y[at] =
          (Float.floatToRawIntBits(upper) + Block.ROUNDING & Block.UPPER)
              | (Float.floatToRawIntBits(lower) + Block.ROUNDING) >>> Short.SIZE;
    }
  }

  /**
   * For each place from {@code from} up to {@code to}, the squared distance between one row and row
   * {@code others[place]}. It is left in {@link Block#INTS} parts, from {@code parts[place * INTS]}
   * on.
   */
  public static void squareDistances(
      int[] block, int row, int[] others, int from, int to, float[] parts) {
    for (int at = from * Block.INTS; at < to * Block.INTS; at++) {
      int near = block[row * Block.INTS + at % Block.INTS];
      int far = block[others[at / Block.INTS] * Block.INTS + at % Block.INTS];
      float upper = upper(far) - upper(near);
      float lower = lower(far) - lower(near);
      parts[at] = upper * upper + lower * lower;
    }
  }

  private static float upper(int pair) {
    return Float.intBitsToFloat(pair & Block.UPPER);
  }

  private static float lower(int pair) {
    return Float.intBitsToFloat(pair << Short.SIZE);
  }
}
