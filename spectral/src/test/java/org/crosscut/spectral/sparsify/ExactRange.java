package org.crosscut.spectral.sparsify;

import java.util.Arrays;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.dense.Matrix;
import org.crosscut.spectral.dense.SymmetricEigen;

/** The true extremes of x'Hx / x'Gx, by dense algebra that shares nothing with the sparsifier. */
public record ExactRange(double low, double high) {
  /** Doubles cannot tell a smaller eigenvalue of the normalized Laplacian from zero. */
  private static final double NULL_EIGENVALUE = 1e-11;

  public static ExactRange of(Graph exact, Graph thinned) {
    double[] degree = exact.degrees();
    SymmetricEigen modes = SymmetricEigen.of(normalizedLaplacian(exact, degree));
    int nulls = (int) Arrays.stream(modes.values()).filter(v -> v < NULL_EIGENVALUE).count();
    double[] scale = Arrays.stream(modes.values()).skip(nulls).map(v -> 1 / Math.sqrt(v)).toArray();
    Matrix whitening = modes.vectors().rowRange(nulls, degree.length).scaledRows(scale);
    Matrix whitened =
        whitening.times(normalizedLaplacian(thinned, degree)).times(whitening.transposed());
    double[] ratios = SymmetricEigen.of(whitened).values();
    return new ExactRange(ratios[0], ratios[ratios.length - 1]);
  }

  public double error() {
    return Math.max(1 - low, high - 1);
  }

  private static Matrix normalizedLaplacian(Graph graph, double[] degree) {
    Matrix matrix = new Matrix(degree.length, degree.length);
    for (int v = 0; v < degree.length; v++) {
      for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
        int u = graph.target()[e];
        matrix.set(v, u, -graph.weight()[e] / Math.sqrt(degree[v] * degree[u]));
        matrix.set(v, v, matrix.get(v, v) + graph.weight()[e] / degree[v]);
      }
    }
    return matrix;
  }
}
