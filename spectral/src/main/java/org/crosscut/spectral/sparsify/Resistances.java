package org.crosscut.spectral.sparsify;

import org.crosscut.graph.Graph;

/**
 * A share's effective resistances, split into a local part that belongs to a vertex and a slow part
 * that many vertices have in common. They are estimates made to err upward, not proven bounds.
 *
 * @param degree by slot
 * @param local by slot: the resistance from a vertex to everything two steps away
 * @param toBulk by slot: what slow modes and weak cuts add between a vertex and the share's
 *     <em>bulk</em>, the component with most of its edges; infinite outside it
 * @param variance by entry: the brief of its ends' variance in the slow modes
 */
record Resistances(
    double[] degree, float[] local, float[] toBulk, char[] variance, WeakCuts cuts, Forest forest) {
  /** Collective. */
  static Resistances estimate(Graph share, long seed) {
    Locality locality = Locality.of(share);
    float[] local = locality.local();
    SlowModes modes = SlowModes.find(share, locality, seed);
    char[] variance = modes.acrossEdges();
    Boruvka boruvka = new Boruvka(share, locality, variance);
    WeakCuts cuts = boruvka.run();

    float[] toBulk = new float[share.slots()];
    float[] conductance = new float[share.owned()];
    Sweep.rows(
        share,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            toBulk[v] = cuts.toBulk(v);
            conductance[v] = 1 / (local[v] + toBulk[v]);
          }
        });
    float[] offCentre = modes.fromMean(conductance);
    Sweep.rows(
        share,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            toBulk[v] = Math.max(toBulk[v], cuts.slowness(v) * offCentre[v]);
          }
        });
    share.roundAndRefresh(toBulk, 1);
    return new Resistances(locality.degree(), local, toBulk, variance, cuts, boruvka.forest());
  }

  /** What slow modes and weak cuts add between the ends of entry e. */
  float slow(int v, int u, int e) {
    return cuts.between(v, u, Magnitudes.value(variance[e]));
  }
}
