package org.crosscut.lab.verify;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.dense.Matrix;
import org.crosscut.spectral.dense.SymmetricEigen;
import org.crosscut.spectral.dense.Vectors;
import org.crosscut.spectral.eigen.LaplacianSolver;

/**
 * The range of x'Hx / x'Gx, for the Laplacians of a graph G and its sparsifier H, found by Lanczos
 * on G^-1 (H - G). Each ratio reported belongs to a vector and is summed edge by edge, so the range
 * is never too wide, however rough the solves. It shares no code with the banks' own measurement.
 */
final class Distortion {
  private static final int STEPS = 30;
  private static final double SHIFT = 1e-10;
  private static final double SOLVE_REDUCTION = 1e-4;

  /** A new direction with less of its energy left than this is rounding noise. */
  private static final double NOISE = 1e-12;

  /** A larger sparsifier takes too long to factor, unless it is nearly a tree. */
  private static final int MOST_ENTRIES_TO_FACTOR = 4_000_000;

  private Distortion() {}

  /** The two graphs are whole, have the same components, and have no isolated vertex. */
  static DoubleSummaryStatistics ratios(Graph graph, Graph sparsifier) {
    double[] degrees = graph.degrees();
    double[] keptDegrees = sparsifier.degrees();
    DoubleSummaryStatistics ratios = new DoubleSummaryStatistics();
    for (int vertex = 0; vertex < degrees.length; vertex++) {
      ratios.accept(keptDegrees[vertex] / degrees[vertex]);
    }
    Matrix projected = new Matrix(STEPS, STEPS);
    List<double[]> basis = krylovBasis(graph, sparsifier, projected);
    int size = basis.size();
    Matrix ritz = SymmetricEigen.of(projected.rowRange(0, size).leftColumns(size)).vectors();
    for (int extreme : new int[] {0, size - 1}) {
      double[] witness = new double[degrees.length];
      for (int index = 0; index < size; index++) {
        Vectors.addScaledInPlace(witness, ritz.get(extreme, index), basis.get(index));
      }
      ratios.accept(energy(sparsifier, witness) / energy(graph, witness));
    }
    return ratios;
  }

  /** A basis that is orthonormal under G. Fills {@code projected} with H in that basis. */
  private static List<double[]> krylovBasis(Graph graph, Graph sparsifier, Matrix projected) {
    boolean canFactor =
        sparsifier.entries() <= Math.max(MOST_ENTRIES_TO_FACTOR, 4L * sparsifier.owned());
    LaplacianSolver solver =
        canFactor
            ? LaplacianSolver.byElimination(graph, sparsifier, SHIFT, 1)
            : LaplacianSolver.byDegrees(graph, SHIFT);
    SplittableRandom random = new SplittableRandom(1);
    double[] next =
        Arrays.stream(graph.degrees()).map(d -> random.nextGaussian() / Math.sqrt(d)).toArray();
    List<double[]> basis = new ArrayList<>();
    List<double[]> images = new ArrayList<>();
    for (int step = 0; step < STEPS; step++) {
      double before = energy(graph, next);
      for (int pass = 0; pass < 2 * step; pass++) {
        int earlier = pass % step;
        Vectors.addScaledInPlace(next, -Vectors.dot(images.get(earlier), next), basis.get(earlier));
      }
      double after = energy(graph, next);
      if (!(after > NOISE * before)) {
        break;
      }
      double[] unit = new double[next.length];
      Vectors.addScaledInPlace(unit, 1 / Math.sqrt(after), next);
      basis.add(unit);
      images.add(LaplacianSolver.times(graph, 0, unit));
      double[] keptImage = LaplacianSolver.times(sparsifier, 0, unit);
      for (int earlier = 0; earlier <= step; earlier++) {
        projected.set(step, earlier, Vectors.dot(basis.get(earlier), keptImage));
        projected.set(earlier, step, projected.get(step, earlier));
      }
      Vectors.addScaledInPlace(keptImage, -1, images.get(step));
      next = solver.solve(keptImage, SOLVE_REDUCTION);
    }
    return basis;
  }

  /** x'Lx, as a sum of squares. */
  private static double energy(Graph graph, double[] x) {
    int[] start = graph.start();
    int[] target = graph.target();
    float[] weight = graph.weight();
    return Parallel.sum(
        x.length,
        1 << 13,
        (from, to) -> {
          double twice = 0;
          for (int vertex = from; vertex < to; vertex++) {
            for (int edge = start[vertex]; edge < start[vertex + 1]; edge++) {
              double difference = x[vertex] - x[target[edge]];
              twice += weight[edge] * difference * difference;
            }
          }
          return twice / 2;
        });
  }
}
