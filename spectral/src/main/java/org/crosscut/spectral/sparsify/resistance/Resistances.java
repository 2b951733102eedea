package org.crosscut.spectral.sparsify.resistance;

import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.hierarchy.Boruvka;
import org.crosscut.spectral.sparsify.hierarchy.Forest;
import org.crosscut.spectral.sparsify.hierarchy.Hierarchy;
import org.crosscut.spectral.sparsify.hierarchy.WeakCuts;
import org.crosscut.spectral.sparsify.rows.Locality;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * A share's effective resistances, split into a local part that belongs to a vertex and a slow part
 * that many vertices have in common. They are estimates made to err upward, not proven bounds.
 *
 * @param toBulk by slot: what slow modes and weak cuts add between a vertex and the share's
 *     <em>bulk</em>, the component with most of its edges; infinite outside it
 * @param variance by entry: the brief of its ends' variance in the slow modes
 */
public record Resistances(
    Locality locality,
    float[] toBulk,
    char[] variance,
    Hierarchy hierarchy,
    WeakCuts cuts,
    Forest forest) {
  /** Collective. */
  public static Resistances estimate(Graph share, Locality locality, long seed) {
    SlowModes modes = SlowModes.find(share, locality, seed);
    char[] variance = modes.acrossEdges();
    Boruvka boruvka = new Boruvka(share, variance);
    Hierarchy hierarchy = boruvka.run();
    WeakCuts cuts = new WeakCuts(share, locality, hierarchy);

    float[] toBulk = new float[share.slots()];
    float[] conductance = new float[share.owned()];
    Sweep.rows(
        share,
        (from, to) -> {
          cuts.prefetch(from, to);
          for (int v = from; v < to; v++) {
            toBulk[v] = cuts.toBulk(v);
            conductance[v] = 1 / (locality.local(v) + toBulk[v]);
          }
        });
    float[] offCentre = modes.fromMean(conductance);
    Sweep.rows(
        share,
        (from, to) -> {
          cuts.prefetch(from, to);
          for (int v = from; v < to; v++) {
            toBulk[v] = Math.max(toBulk[v], cuts.slowness(v) * offCentre[v]);
          }
        });
    share.roundAndRefresh(toBulk, 1);
    return new Resistances(locality, toBulk, variance, hierarchy, cuts, boruvka.forest());
  }

  public float local(int slot) {
    return locality.local(slot);
  }

  /** What slow modes and weak cuts add between the ends of entry e. */
  public float slow(int v, int u, int e) {
    return cuts.between(v, u, Magnitudes.value(variance[e]));
  }
}
