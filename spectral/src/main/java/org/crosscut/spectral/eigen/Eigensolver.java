package org.crosscut.spectral.eigen;

import java.util.Arrays;
import java.util.Locale;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.base.Refusal;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.dense.Matrix;

/**
 * The bottom eigenvectors of the normalized Laplacian, by filtered subspace iteration (Zhou and
 * Saad). A block method finds every copy of a repeated eigenvalue, which Lanczos does not.
 */
public final class Eigensolver {
  /** A residual this small is accepted whatever the eigenvalue: a cut of 1e-15 is a cut of 0. */
  private static final double RESIDUAL_FLOOR = 1e-10;

  /** Beyond this degree a polynomial costs more than solving with the Laplacian. */
  private static final int MAX_CHEBYSHEV_DEGREE = 200;

  /**
   * Where nearly all eigenvalues are equal, as in a star, random vectors have small residuals while
   * missing the few below. Two filters raise those by 1e10.
   */
  private static final int MIN_FILTERS = 2;

  private static final int MAX_FILTERS = 300;

  private Eigensolver() {}

  /**
   * Eigenpairs in ascending order.
   *
   * @param vectors orthonormal columns, with a row for each owned vertex
   * @param residual the greatest |M x - value x| among them
   */
  public record Eigenpairs(double[] values, Matrix vectors, double residual) {}

  /**
   * The k lowest eigenpairs of a graph with no isolated vertex. Collective.
   *
   * @param tolerance the greatest residual allowed, as a share of the k-th eigenvalue
   * @throws Refusal on every rank, if that residual is not reached
   */
  public static Eigenpairs bottom(Graph graph, int k, double tolerance, long seed) {
    return bottom(graph, 0, k, tolerance, seed);
  }

  /** The same, with {@code addedDegree} added to every vertex's degree. */
  static Eigenpairs bottom(Graph graph, double addedDegree, int k, double tolerance, long seed) {
    int vertices = graph.partition().total();
    if (k < 1 || k > vertices) {
      throw new IllegalArgumentException("k must be from 1 to " + vertices + ", got " + k);
    }
    int width = blockWidth(vertices, k);
    Laplacian laplacian = new Laplacian(graph, addedDegree);
    InverseFilter inverse = new InverseFilter(graph, seed);
    Matrix block = randomBlock(graph, width, seed);
    for (int filters = 0; ; filters++) {
      RayleighRitz ritz = RayleighRitz.of(graph.team(), laplacian, block);
      double[] values = ritz.values();
      double residual = ritz.worstResidual(graph.team(), k);
      double wanted = Math.max(tolerance * values[k - 1], RESIDUAL_FLOOR);
      if (residual <= wanted && (filters >= MIN_FILTERS || width == vertices)) {
        return new Eigenpairs(Arrays.copyOf(values, k), ritz.vectors().leftColumns(k), residual);
      }
      if (filters == MAX_FILTERS) {
        throw new Refusal(
            String.format(
                Locale.ROOT,
                "the eigenvectors did not converge: residual %.2g, wanted %.2g",
                residual,
                wanted));
      }
      block = ritz.vectors();
      // The margin keeps the k-th vector growing when its eigenvalue repeats beyond the block.
      double cutoff = Math.clamp(Math.max(values[width - 1], 1.02 * values[k - 1]), 1e-12, 1.9);
      ChebyshevFilter chebyshev = new ChebyshevFilter(cutoff);
      if (addedDegree > 0 || chebyshev.degree() <= MAX_CHEBYSHEV_DEGREE) {
        chebyshev.applyInPlace(laplacian, block);
      } else {
        inverse.applyInPlace(block, ritz.residuals(), cutoff);
      }
    }
  }

  /** The columns iterated: spare ones widen the gap that sets the rate of convergence. */
  static int blockWidth(long vertices, int k) {
    long wanted = Math.ceilDiv(k + k / 4 + 16L, Matrix.FAST_WIDTH) * Matrix.FAST_WIDTH;
    return Math.toIntExact(vertices <= 2 * wanted ? vertices : wanted);
  }

  private static Matrix randomBlock(Graph graph, int width, long seed) {
    Matrix block = new Matrix(graph.owned(), width);
    Parallel.forRange(
        graph.owned(),
        1024,
        (from, to) -> {
          for (int vertex = from; vertex < to; vertex++) {
            for (int column = 0; column < width; column++) {
              long hash = Hashing.mix(seed, graph.globalId(vertex), column);
              block.set(vertex, column, Hashing.unit(hash) - 0.5);
            }
          }
        });
    return block;
  }
}
