package org.crosscut.spectral.kernel;

import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;

/**
 * Arithmetic on <em>blocks</em>: flat arrays with one row of {@link #WIDTH} floats for each slot of
 * a graph.
 */
public interface Kernel {
  /** A constant width leaves few instructions between loads, so that many misses overlap. */
  int WIDTH = 8;

  /** The Vector API kernel, or the scalar one in a JVM started without that module. */
  Kernel FASTEST =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
          ? new VectorKernel()
          : new ScalarKernel();

  /**
   * The coefficients of one term of a three-term recurrence, such as Chebyshev's.
   *
   * @param neighbours multiplies the scaled sum over a vertex's neighbours in the current block
   * @param current multiplies the vertex's own row in the current block
   * @param previous multiplies its row in the block that is being overwritten
   */
  record Step(float neighbours, float current, float previous) {}

  /**
   * With A the adjacency matrix, sets {@code y[v] = neighbours * scale * (A x)[v] + current * x[v]
   * + previous * y[v]}. The blocks are distinct, {@code y} is finite, and the halo rows of {@code
   * x} are fresh.
   */
  void stepRowInPlace(Graph graph, int v, float scale, Step step, float[] x, float[] y);

  /** Steps the listed rows on all cores, each with its entry of {@code rowScale}. */
  default void stepInPlace(
      Graph graph, int[] rows, float[] rowScale, Step step, float[] x, float[] y) {
    Parallel.forRange(
        rows.length,
        1 << 12,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            stepRowInPlace(graph, rows[i], rowScale[rows[i]], step, x, y);
          }
        });
  }

  /** The squared Euclidean distance between a row of one block and a row of another. */
  float squareDistance(float[] a, int aRow, float[] b, int bRow);

  /**
   * Sets {@code into[i]} to the squared distance between a row and row {@code others[i]}, from
   * {@code from} up to {@code to}. It may do the same for up to {@code WIDTH - 1} places more.
   */
  default void squareDistances(
      float[] block, int row, int[] others, int from, int to, float[] into) {
    for (int i = from; i < to; i++) {
      into[i] = squareDistance(block, row, block, others[i]);
    }
  }
}
