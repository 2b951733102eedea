package org.crosscut.spectral.sparsify.error;

import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/** Sums the energies of one tile's {@link Stars}. */
final class StarSums {
  /**
   * A neighbour that is itself nearly at the limit follows no more freely than one this far off.
   */
  private static final float LEAST_STIFFNESS = 0.1f;

  private static final int SUMS = 2 * Comparison.SIDES;

  private final int[] codes;
  private final float limit;
  private final Tile tile;

  // By entry: the change of its weight, and the other end's degree and the relative change of that.
  private final float[] change = new float[Tile.CHUNK];
  private final float[] degree = new float[Tile.CHUNK];
  private final float[] degreeChange = new float[Tile.CHUNK];
  private final float[] follower = new float[Tile.CHUNK];

  /** For each side, the exact energy and then its error: by entry, and side by side by vertex. */
  private final float[][] energy = new float[SUMS][Tile.CHUNK];

  private final float[] sums;
  private final int[] place = new int[Tile.CHUNK];

  StarSums(Diagonal diagonal, float limit, Tile tile) {
    this.codes = diagonal.codes();
    this.limit = limit;
    this.tile = tile;
    this.sums = new float[SUMS * (tile.to() - tile.from())];
  }

  /** How strongly a pair draws one end towards the other's value. */
  static float force(float limit, float sign, float weight, float change) {
    return limit * weight - sign * change;
  }

  /**
   * How strongly all pairs of a vertex hold it at zero, given the relative change of its degree.
   */
  static float stiffness(float limit, float sign, float degree, float change) {
    return degree * Math.max(LEAST_STIFFNESS * limit, limit - sign * change);
  }

  /** The size of the error for each side of each vertex of the tile. */
  float[] errors(Comparison comparison) {
    try (Tile kept = comparison.kept().open(tile.index())) {
      sum(new Changes(kept));
    }
    float[] error = new float[sums.length / 2];
    for (int v = tile.from(), at = 0; at < sums.length; v++, at += SUMS) {
      float ground = (float) comparison.ground(v, Diagonal.degreeIn(codes[v]));
      error[at / 2] = Magnitudes.max(0, -sums[at + 1] / (ground + sums[at]));
      error[at / 2 + 1] = Magnitudes.max(0, sums[at + 3] / (ground + sums[at + 2]));
    }
    return error;
  }

  private void sum(Changes changes) {
    while (tile.next()) {
      changes.of(tile, change);
      add(tile.size(), tile.near, tile.far);
      add(tile.isInside() ? tile.size() : 0, tile.far, tile.near);
    }
    changes.end();
  }

  private void add(int size, int[] end, int[] other) {
    describe(size, other);
    for (int side = 0; side < Comparison.SIDES; side++) {
      follow(size, Comparison.sign(side), tile.weight);
      exactEnergies(size, tile.weight, energy[2 * side]);
      errorEnergies(size, energy[2 * side + 1]);
    }
    locate(size, end, tile.from());

    addEnergies(size);
  }

  private void locate(int size, int[] end, int from) {
    Hoist.arrays(end, place);
    for (int i = 0; i < size; i++) {
      place[i] = (end[i] - from) * SUMS;
    }
  }

  private void describe(int size, int[] other) {
    Columns.lookUp(size, codes, other, place);
    Hoist.arrays(place, degreeChange);
    for (int i = 0; i < size; i++) {
      degreeChange[i] = Diagonal.changeIn(place[i]);
      place[i] = Diagonal.bitsOfDegreeIn(place[i]);
    }
    Columns.toFloats(size, place, degree);
  }

  /** Each neighbour's value, for an error in this direction. */
  private void follow(int size, float sign, float[] weight) {
    Hoist.arrays(follower, weight, change, degree, degreeChange);
    for (int i = 0; i < size; i++) {
      follower[i] =
          force(limit, sign, weight[i], change[i])
              / stiffness(limit, sign, degree[i], degreeChange[i]);
    }
  }

  /** Of each pair, and of the rest of its other end's pairs. */
  private static float energy(float ofPair, float ofOtherEnd, float value) {
    return ofPair * (1 - 2 * value) + ofOtherEnd * (value * value);
  }

  private void exactEnergies(int size, float[] weight, float[] into) {
    Hoist.arrays(follower, into, weight, degree);
    for (int i = 0; i < size; i++) {
      into[i] = energy(weight[i], degree[i], follower[i]);
    }
  }

  private void errorEnergies(int size, float[] into) {
    Hoist.arrays(follower, into, change, degree, degreeChange);
    for (int i = 0; i < size; i++) {
      into[i] = energy(change[i], degree[i] * degreeChange[i], follower[i]);
    }
  }

  private void addEnergies(int size) {
    float[] exactLow = energy[0];
    float[] errorLow = energy[1];
    float[] exactHigh = energy[2];
    float[] errorHigh = energy[3];
    Hoist.arrays(sums, place);
    Hoist.arrays(exactLow, errorLow, exactHigh, errorHigh);
    for (int i = 0; i < size; i++) {
      int at = place[i];
      sums[at] += exactLow[i];
      sums[at + 1] += errorLow[i];
      sums[at + 2] += exactHigh[i];
      sums[at + 3] += errorHigh[i];
    }
  }
}
