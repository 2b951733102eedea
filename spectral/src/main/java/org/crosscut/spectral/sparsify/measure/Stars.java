package org.crosscut.spectral.sparsify.measure;

import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.rows.Strip;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * The errors of a run of vertices' <em>stars</em>. A star is the vector that is one at its vertex,
 * and at each neighbour has the value that would err most if all else were zero. Edges between two
 * neighbours are taken to end at zero, so the errors are estimates. One thread uses an instance.
 */
final class Stars {
  /**
   * A neighbour that is itself nearly at the limit follows no more freely than one this far off.
   */
  private static final float LEAST_STIFFNESS = 0.1f;

  /**
   * Keeps what is left of a rounded degree, once a heavy edge is taken from it, above the noise.
   */
  private static final float ROUNDING_SLACK = 0.01f;

  private static final int SUMS = 2 * ErrorProbe.SIDES;

  private final Strip strip;
  private final float limit;

  // By entry of the strip: the edge's weight and its change, and the same of the far end's degree.
  private final float[] weight;
  private final float[] change;
  private final float[] far;
  private final float[] farChange;

  private final float[] follower;

  /** For each side, the exact energy and then its error. */
  private final float[][] energy = new float[SUMS][];

  private Stars(Strip strip, float limit) {
    this.strip = strip;
    this.limit = limit;
    this.weight = strip.newFloats();
    this.change = strip.newFloats();
    this.far = strip.newFloats();
    this.farChange = strip.newFloats();
    this.follower = strip.newFloats();
    Arrays.setAll(energy, _ -> strip.newFloats());
  }

  /** By side and owned vertex, the size of its star's error. Collective. */
  static float[][] errors(Comparison comparison, double limit) {
    Graph share = comparison.exact();
    int[] diagonals = new int[share.slots()];
    Sweep.rows(share, (from, to) -> pack(comparison, from, to, diagonals));
    share.refresh(diagonals);
    float[][] error = new float[ErrorProbe.SIDES][share.owned()];
    Sweep.rows(
        share,
        (from, to) ->
            new Stars(new Strip(share, from, to), (float) limit)
                .judge(comparison, diagonals, from, to, error));
    return error;
  }

  /** The upper halves of G's diagonal, and of H's less G's. */
  private static void pack(Comparison comparison, int from, int to, int[] diagonals) {
    for (int v = from; v < to; v++) {
      diagonals[v] =
          upperHalf(comparison.diagonal()[v] * (1 + ROUNDING_SLACK)) << Short.SIZE
              | upperHalf(comparison.diagonalChange()[v]);
    }
  }

  private static int upperHalf(float number) {
    return (Float.floatToRawIntBits(number) + (1 << (Short.SIZE - 1))) >>> Short.SIZE;
  }

  private void judge(Comparison comparison, int[] diagonals, int from, int to, float[][] error) {
    int[] upper = strip.newInts();
    int[] lower = strip.newInts();
    float[] sums = new float[(to - from) * SUMS];
    while (strip.next()) {
      strip.far(diagonals, upper);
      unpackInPlace(upper, lower);
      strip.asFloats(upper, far);
      strip.asFloats(lower, farChange);
      strip.read(comparison.exact().weight(), weight);
      strip.read(comparison.kept(), change);
      subtractWeights();
      for (int side = 0; side < ErrorProbe.SIDES; side++) {
        follow(2 * side - 1);
        energies(weight, far, energy[2 * side]);
        energies(change, farChange, energy[2 * side + 1]);
      }
      addByRow(sums, from);
    }
    for (int v = from, at = 0; v < to; v++, at += SUMS) {
      float ground = comparison.ground()[v];
      error[0][v] = Magnitudes.max(0, -sums[at + 1] / (ground + sums[at]));
      error[1][v] = Magnitudes.max(0, sums[at + 3] / (ground + sums[at + 2]));
    }
  }

  private void unpackInPlace(int[] upper, int[] lower) {
    Hoist.arrays(lower, upper);
    for (int i = 0, size = strip.size(); i < size; i++) {
      lower[i] = upper[i] << Short.SIZE;
      upper[i] &= -1 << Short.SIZE;
    }
  }

  private void subtractWeights() {
    Hoist.arrays(change, weight);
    for (int i = 0, size = strip.size(); i < size; i++) {
      change[i] -= weight[i];
    }
  }

  /** Each neighbour's value, for an error in this direction. */
  private void follow(float sign) {
    Hoist.arrays(follower, weight, change, far, farChange);
    for (int i = 0, size = strip.size(); i < size; i++) {
      follower[i] =
          force(limit, sign, weight[i], change[i]) / stiffness(limit, sign, far[i], farChange[i]);
    }
  }

  /** How strongly an edge draws one end towards the other's value. */
  static float force(float limit, float sign, float weight, float change) {
    return limit * weight - sign * change;
  }

  /** How strongly all edges of a vertex hold it at zero. */
  static float stiffness(float limit, float sign, float degree, float change) {
    return Math.max(LEAST_STIFFNESS * limit * degree, force(limit, sign, degree, change));
  }

  /** Of each edge, and of the rest of its far end's edges. */
  private void energies(float[] ofEdge, float[] ofFarEnd, float[] energy) {
    Hoist.arrays(follower, energy, ofEdge, ofFarEnd);
    for (int i = 0, size = strip.size(); i < size; i++) {
      float value = follower[i];
      energy[i] =
          ofEdge[i] * ((1 - value) * (1 - value)) + (ofFarEnd[i] - ofEdge[i]) * (value * value);
    }
  }

  /** Sums all four columns in one loop, since most of a short row's cost is in ending it. */
  private void addByRow(float[] sums, int offset) {
    float[] exactLow = energy[0];
    float[] errorLow = energy[1];
    float[] exactHigh = energy[2];
    float[] errorHigh = energy[3];
    Hoist.arrays(sums, exactLow, errorLow, exactHigh, errorHigh);
    for (int v = strip.firstRow(); v < strip.endRow(); v++) {
      int at = (v - offset) * SUMS;
      float first = sums[at];
      float second = sums[at + 1];
      float third = sums[at + 2];
      float fourth = sums[at + 3];
      for (int i = strip.from(v), to = strip.to(v); i < to; i++) {
        first += exactLow[i];
        second += errorLow[i];
        third += exactHigh[i];
        fourth += errorHigh[i];
      }
      sums[at] = first;
      sums[at + 1] = second;
      sums[at + 2] = third;
      sums[at + 3] = fourth;
    }
  }
}
