package org.crosscut.spectral.sparsify.error;

import java.util.ArrayList;
import java.util.List;
import org.crosscut.spectral.dense.Matrix;
import org.crosscut.spectral.dense.SymmetricEigen;

/**
 * The 3 x 3 problem of a {@link Probe}: which mix of the best vector so far, the momentum and a new
 * trial has the most extreme ratio of error to exact energy.
 */
final class RitzStep {
  private static final int VECTORS = 3;
  private static final int TRIAL = 2;

  /** The trial's products with each vector, under both forms. */
  static final int PRODUCTS = 2 * VECTORS;

  /** A vector with less of its energy outside the span of the earlier ones is left out. */
  private static final double INDEPENDENCE = 1e-4;

  private final boolean upward;
  private final double[][] exact = new double[VECTORS][VECTORS];
  private final double[][] error = new double[VECTORS][VECTORS];
  private double[] mix = new double[VECTORS];

  RitzStep(boolean upward) {
    this.upward = upward;
  }

  /** The best vector's error over its exact energy. Zero before the first step. */
  double ratio() {
    return error[0][0];
  }

  /** Of the best vector (0), the momentum (1) and the trial (2), in the new best vector. */
  float coefficient(int vector) {
    return (float) mix[vector];
  }

  /** Reads the trial's exact and error products with the best vector, the momentum and itself. */
  void solve(double[] products) {
    for (int i = 0; i < VECTORS; i++) {
      exact[i][TRIAL] = products[2 * i];
      exact[TRIAL][i] = products[2 * i];
      error[i][TRIAL] = products[2 * i + 1];
      error[TRIAL][i] = products[2 * i + 1];
    }
    mix = extreme(orthonormalBasis());
    double[] momentum = {0, mix[1], mix[2]};
    for (double[][] form : List.of(exact, error)) {
      double ofBest = product(form, mix, mix);
      double between = product(form, mix, momentum);
      form[1][1] = product(form, momentum, momentum);
      form[0][0] = ofBest;
      form[0][1] = between;
      form[1][0] = between;
    }
  }

  private List<double[]> orthonormalBasis() {
    List<double[]> basis = new ArrayList<>();
    for (int i = 0; i < VECTORS; i++) {
      double[] vector = new double[VECTORS];
      vector[i] = 1;
      for (double[] earlier : basis) {
        addScaled(vector, -product(exact, earlier, vector), earlier);
      }
      double energy = product(exact, vector, vector);
      // The second test keeps the coefficients within a float's range once the search is over.
      if (energy > INDEPENDENCE * exact[i][i] && energy > 1e-12) {
        basis.add(addScaled(new double[VECTORS], 1 / Math.sqrt(energy), vector));
      }
    }
    return basis;
  }

  private double[] extreme(List<double[]> basis) {
    double[] best = new double[VECTORS];
    int size = basis.size();
    if (size == 0) {
      return best;
    }
    Matrix projected = new Matrix(size, size);
    for (int i = 0; i < size * size; i++) {
      projected.data()[i] = product(error, basis.get(i / size), basis.get(i % size));
    }
    double[] weights = SymmetricEigen.of(projected).vectors().row(upward ? size - 1 : 0);
    for (int i = 0; i < size; i++) {
      addScaled(best, weights[i], basis.get(i));
    }
    return best;
  }

  private static double product(double[][] form, double[] left, double[] right) {
    double sum = 0;
    for (int i = 0; i < VECTORS * VECTORS; i++) {
      sum += left[i / VECTORS] * form[i / VECTORS][i % VECTORS] * right[i % VECTORS];
    }
    return sum;
  }

  private static double[] addScaled(double[] into, double scale, double[] vector) {
    for (int i = 0; i < VECTORS; i++) {
      into[i] += scale * vector[i];
    }
    return into;
  }
}
