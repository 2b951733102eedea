package org.crosscut.spectral.sparsify;

import org.crosscut.graph.Graph;

/**
 * A share's effective resistances, split into a local part that belongs to a vertex and a slow part
 * that many vertices have in common. They are estimates made to err upward, not proven bounds.
 *
 * @param degree by slot
 * @param local by slot: the resistance from a vertex to everything two steps away
 * @param slow by entry: what slow modes and weak cuts add between the entry's ends
 * @param toBulk by slot: what they add between a vertex and the share's <em>bulk</em>, the
 *     component with most of its edges; infinite outside it
 * @param state by entry: {@link WeakCuts#FOREST} for the edges of a spanning forest
 */
record Resistances(double[] degree, float[] local, float[] slow, float[] toBulk, byte[] state) {
  /** Collective. */
  static Resistances estimate(Graph share, long seed) {
    double[] degree = share.degrees();
    share.refresh(degree);
    float[] local = new float[share.slots()];
    Sweep.rows(share, v -> local[v] = localResistance(share, degree, v));
    share.refresh(local, 1);

    SlowModes modes = SlowModes.filter(share, degree, seed);
    float[] slow = modes.acrossEdges();
    WeakCuts cuts = WeakCuts.findInPlace(share, degree, slow);

    float[] toBulk = cuts.toBulk();
    float[] conductance = new float[share.owned()];
    Sweep.rows(share, v -> conductance[v] = 1 / (local[v] + toBulk[v]));
    float[] offCentre = modes.fromMean(conductance);
    Sweep.rows(share, v -> toBulk[v] = Math.max(toBulk[v], cuts.slowness()[v] * offCentre[v]));
    share.refresh(toBulk, 1);
    return new Resistances(degree, local, slow, toBulk, cuts.state());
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
