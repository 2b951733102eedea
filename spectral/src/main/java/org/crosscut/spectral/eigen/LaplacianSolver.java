package org.crosscut.spectral.eigen;

import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.dense.Matrix;
import org.crosscut.spectral.dense.Vectors;

/**
 * Solves (L + shift D) x = b by preconditioned conjugate gradients, in double precision, on a graph
 * that one rank holds whole. Any number of threads may solve at once.
 *
 * @param preconditioner roughly solves the same system, into a new array
 */
public record LaplacianSolver(Graph graph, double shift, UnaryOperator<double[]> preconditioner) {
  private static final int MAX_STEPS = 100;

  /**
   * Converges in a few steps on any graph, after a sequential factorization.
   *
   * @param similar the graph itself, or a sparsifier of it
   */
  public static LaplacianSolver byElimination(Graph graph, Graph similar, double shift, long seed) {
    return new LaplacianSolver(graph, shift, new ApproximateCholesky(similar, shift, seed)::solve);
  }

  /** Costs nothing to set up, and converges quickly only on a graph that mixes well. */
  public static LaplacianSolver byDegrees(Graph graph, double shift) {
    double[] inverse = Arrays.stream(graph.degrees()).map(degree -> 1 / degree).toArray();
    return new LaplacianSolver(
        graph, shift, right -> new Matrix(right.length, 1, right).scaledRows(inverse).data());
  }

  /** Stops once the error's energy has fallen by {@code reduction}, or after a bounded effort. */
  public double[] solve(double[] right, double reduction) {
    double[] solution = new double[right.length];
    double[] residual = right.clone();
    double[] direction = preconditioner.apply(residual);
    double energy = Vectors.dot(residual, direction);
    double wanted = reduction * energy;
    for (int step = 0; step < MAX_STEPS && energy > wanted; step++) {
      double[] image = times(graph, shift, direction);
      double length = energy / Vectors.dot(direction, image);
      Vectors.addScaledInPlace(solution, length, direction);
      Vectors.addScaledInPlace(residual, -length, image);
      double[] smoothed = preconditioner.apply(residual);
      double nextEnergy = Vectors.dot(residual, smoothed);
      Vectors.addScaledInPlace(smoothed, nextEnergy / energy, direction);
      direction = smoothed;
      energy = nextEnergy;
    }
    return solution;
  }

  /**
   * (L + shift D) x. Differences come first, so a nearly constant x loses nothing to cancellation.
   */
  public static double[] times(Graph graph, double shift, double[] x) {
    int[] start = graph.start();
    int[] target = graph.target();
    float[] weight = graph.weight();
    double[] image = new double[x.length];
    Parallel.forRange(
        x.length,
        1 << 13,
        (from, to) -> {
          for (int vertex = from; vertex < to; vertex++) {
            double sum = 0;
            for (int edge = start[vertex]; edge < start[vertex + 1]; edge++) {
              sum += weight[edge] * (x[vertex] - x[target[edge]] + shift * x[vertex]);
            }
            image[vertex] = sum;
          }
        });
    return image;
  }
}
