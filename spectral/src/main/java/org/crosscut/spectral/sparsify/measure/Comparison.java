package org.crosscut.spectral.sparsify.measure;

import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * The two quadratic forms that a measurement compares: a graph G's and its sample H's. Either may
 * tie a vertex to the ground, which stands for the edges to vertices that are held at zero.
 *
 * @param kept by entry, H's weight
 * @param ground by owned vertex, G's conductance to the ground
 * @param groundChange by owned vertex, H's less G's
 * @param diagonal by owned vertex, G's degree with its ground; always positive
 * @param diagonalChange by owned vertex, H's less G's
 */
public record Comparison(
    Graph exact,
    float[] kept,
    float[] ground,
    float[] groundChange,
    float[] diagonal,
    float[] diagonalChange) {
  /** A part of each degree is added to the ground, so that rounding noise cannot pass for error. */
  private static final float NOISE_FLOOR = 1e-6f;

  /** Its multiples spread evenly over the ints. */
  private static final int GOLDEN = 0x9e3779b9;

  /** {@code outside} is by owned vertex: a conductance to the ground that both graphs have. */
  public static Comparison of(Graph exact, float[] kept, float[] outside) {
    return of(exact, kept, outside, new float[exact.owned()], NOISE_FLOOR);
  }

  /** For grounds that already have the floor against noise. */
  static Comparison grounded(Graph exact, float[] kept, float[] ground, float[] groundChange) {
    return of(exact, kept, ground, groundChange, 0);
  }

  private static Comparison of(
      Graph exact, float[] kept, float[] outside, float[] groundChange, float floor) {
    int owned = exact.owned();
    Comparison comparison =
        new Comparison(
            exact, kept, new float[owned], groundChange, new float[owned], new float[owned]);
    Sweep.rows(
        exact,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            comparison.sumRow(v, outside[v], floor);
          }
        });
    return comparison;
  }

  /** By owned vertex, its part of a vector's x'Gx. Collective. */
  double[] energy(float[] byOwned) {
    float[] x = Arrays.copyOf(byOwned, exact.slots());
    exact.refresh(x, 1);
    double[] energy = new double[exact.owned()];
    Sweep.rows(
        exact,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            float here = x[v];
            energy[v] = ground[v] * here * here;
            for (int e = exact.start()[v]; e < exact.start()[v + 1]; e++) {
              float difference = here - x[exact.target()[e]];
              energy[v] += exact.weight()[e] * difference * difference / 2;
            }
          }
        });
    return energy;
  }

  /**
   * By side, for some owned vertices, their degrees times the squares of their values in x. Each is
   * raised by up to a quarter, so that a threshold can part those that equal weights make alike.
   */
  float[][] masses(int[] rows, float[] x) {
    float[][] mass = new float[ErrorProbe.SIDES][rows.length];
    Parallel.forRange(
        rows.length,
        Sweep.GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            float degree = diagonal[rows[i]] * (1 + (rows[i] * GOLDEN >>> 2) * 0x1p-32f);
            for (int side = 0; side < ErrorProbe.SIDES; side++) {
              float value = x[rows[i] * ErrorProbe.SIDES + side];
              mass[side][i] = degree * value * value;
            }
          }
        });
    return mass;
  }

  private void sumRow(int v, float outside, float floor) {
    float[] weight = exact.weight();
    double degree = 0;
    double change = groundChange[v];
    Hoist.arrays(weight, kept);
    for (int e = exact.start()[v], end = exact.start()[v + 1]; e < end; e++) {
      degree += weight[e];
      change += kept[e] - weight[e];
    }
    ground[v] = degree + outside > 0 ? (float) (outside + floor * degree) : 1;
    diagonal[v] = (float) (degree + ground[v]);
    diagonalChange[v] = (float) change;
  }
}
