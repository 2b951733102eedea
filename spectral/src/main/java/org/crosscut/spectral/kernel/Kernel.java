package org.crosscut.spectral.kernel;

/** Arithmetic on {@link Block}s. Every implementation gives the same bits. */
public interface Kernel {
  /** The Vector API kernel, or the scalar one in a JVM started without that module. */
  Kernel FASTEST =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
          ? new VectorKernel()
          : new ScalarKernel();

  /** A sparse matrix in compressed rows. Its row i belongs to row {@code vertex[i]} of a block. */
  record Matrix(int[] vertex, int[] start, int[] target, float[] weight) {}

  /**
   * The coefficients of one term of a three-term recurrence, such as Chebyshev's.
   *
   * @param neighbours multiplies the matrix's product with the current block
   * @param current multiplies the vertex's own row in the current block
   * @param previous multiplies its row in the block that is being overwritten
   */
  record Step(float neighbours, float current, float previous) {}

  /**
   * For the matrix's row i, sets {@code y = neighbours * A x + current * x + previous * y}. The
   * blocks are distinct and finite.
   */
  void stepRowInPlace(Matrix matrix, int i, Step step, int[] x, int[] y);

  /**
   * For each place from {@code from} up to {@code to}, the squared distance between one row and row
   * {@code others[place]}. It is left in {@link Block#INTS} parts, from {@code parts[place * INTS]}
   * on.
   */
  void squareDistances(int[] block, int row, int[] others, int from, int to, float[] parts);
}
