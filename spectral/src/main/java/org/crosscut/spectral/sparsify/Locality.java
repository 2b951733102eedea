package org.crosscut.spectral.sparsify;

import org.crosscut.graph.Graph;

/** What a vertex's own row and its neighbours' degrees tell of it. */
final class Locality {
  private final Graph share;
  private final double[] degree;

  /**
   * By slot, the briefs of the heaviest edge and of all the others. With the degree in these two
   * parts, no precision is lost in taking one edge from it.
   */
  private final int[] parts;

  /** By slot, the briefs of the local resistance and of the mean weight. */
  private final int[] figures;

  /** Collective. */
  Locality(Graph share) {
    this.share = share;
    this.degree = new double[share.owned()];
    this.parts = new int[share.slots()];
    this.figures = new int[share.slots()];
    Sweep.rows(
        share,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            sumRow(v);
          }
        });
    share.refresh(parts);
    Sweep.rows(
        share,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            int edges = Math.max(1, share.start()[v + 1] - share.start()[v]);
            figures[v] = pair(1 / conductance(v), (float) (degree[v] / edges));
          }
        });
    share.refresh(figures);
  }

  /** Of an owned vertex. */
  double degree(int v) {
    return degree[v];
  }

  /** The resistance from a vertex to everything two steps away. */
  float local(int slot) {
    return first(figures[slot]);
  }

  float meanWeight(int slot) {
    return second(figures[slot]);
  }

  boolean isLeaf(int slot) {
    return (char) parts[slot] == 0 && parts[slot] != 0;
  }

  private void sumRow(int v) {
    float[] weight = share.weight();
    int heaviest = 0;
    double rest = 0;
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      int bits = Float.floatToRawIntBits(weight[e]);
      rest += Float.intBitsToFloat(Math.min(heaviest, bits));
      heaviest = Math.max(heaviest, bits);
    }
    degree[v] = rest + Float.intBitsToFloat(heaviest);
    parts[v] = pair(Float.intBitsToFloat(heaviest), (float) rest);
  }

  /**
   * Each edge in series with the rest of its far end's edges, and all of those in parallel. Unlike
   * the degree, this gives no credit for an edge to a leaf or within a heavy pair. The centre of a
   * lone star has no such route, and gets an infinite resistance.
   */
  private float conductance(int v) {
    int[] target = share.target();
    float[] weight = share.weight();
    float conductance = 0;
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      int far = parts[target[e]];
      float onward = second(far) + (first(far) - Magnitudes.value(Magnitudes.brief(weight[e])));
      conductance += weight[e] * (onward / (onward + weight[e]));
    }
    return conductance;
  }

  private static int pair(float first, float second) {
    return Magnitudes.brief(first) << Character.SIZE | Magnitudes.brief(second);
  }

  private static float first(int pair) {
    return Magnitudes.value(pair >>> Character.SIZE);
  }

  private static float second(int pair) {
    return Magnitudes.value((char) pair);
  }
}
