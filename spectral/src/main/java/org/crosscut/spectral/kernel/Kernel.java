package org.crosscut.spectral.kernel;

import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;

/**
 * Arithmetic on <em>blocks</em>: flat arrays with one row of {@code width} floats for each slot of
 * a graph. Any width works; multiples of 8 are fast, and 8 itself is fastest.
 */
public interface Kernel {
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
   * For owned vertices v from {@code from} up to {@code to}, with A the adjacency matrix, sets
   * {@code y[v] = neighbours * rowScale[v] * (A x)[v] + current * x[v] + previous * y[v]}. The
   * blocks are distinct, {@code y} is finite, and the halo rows of {@code x} are fresh.
   */
  void stepRowsInPlace(
      Graph graph, float[] rowScale, Step step, float[] x, float[] y, int width, int from, int to);

  /**
   * Refreshes {@code x} by {@link Graph#roundAndRefresh}, then steps every owned row on all cores.
   * Collective.
   */
  default void stepInPlace(
      Graph graph, float[] rowScale, Step step, float[] x, float[] y, int width) {
    graph.roundAndRefresh(x, width);
    Parallel.forRange(
        graph.owned(),
        1 << 11,
        (from, to) -> stepRowsInPlace(graph, rowScale, step, x, y, width, from, to));
  }

  /** The squared Euclidean distance between two runs of floats. */
  float squareDistance(float[] a, int aOffset, float[] b, int bOffset, int length);
}
