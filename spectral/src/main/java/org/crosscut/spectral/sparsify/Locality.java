package org.crosscut.spectral.sparsify;

import org.crosscut.graph.Graph;

/**
 * What a vertex's own row and its neighbours' degrees tell of it. All arrays are by slot.
 *
 * @param meanWeight of the vertex's edges
 * @param local the resistance from the vertex to everything two steps away
 */
record Locality(double[] degree, float[] meanWeight, float[] local) {
  /** Collective. */
  static Locality of(Graph share) {
    double[] degree = share.degrees();
    share.refresh(degree);
    float[] meanWeight = new float[share.slots()];
    float[] local = new float[share.slots()];
    int[] start = share.start();
    Sweep.rows(
        share,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            meanWeight[v] = (float) (degree[v] / Math.max(1, start[v + 1] - start[v]));
            local[v] = localResistance(share, degree, v);
          }
        });
    share.roundAndRefresh(meanWeight, 1);
    share.roundAndRefresh(local, 1);
    return new Locality(degree, meanWeight, local);
  }

  /** With a second edge the mean would be half of the degree at most. */
  boolean isLeaf(int slot) {
    return meanWeight[slot] > 0.75 * degree[slot];
  }

  /**
   * Each edge in series with the rest of its far end's edges, and all of those in parallel. Unlike
   * the degree, this gives no credit for an edge to a leaf or within a heavy pair. The centre of a
   * lone star has no such route, and gets an infinite resistance.
   */
  private static float localResistance(Graph share, double[] degree, int v) {
    int[] target = share.target();
    float[] weight = share.weight();
    double conductance = 0;
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      double far = degree[target[e]];
      conductance += weight[e] * (far - weight[e]) / far;
    }
    return (float) (1 / conductance);
  }
}
