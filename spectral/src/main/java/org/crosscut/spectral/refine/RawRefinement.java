package org.crosscut.spectral.refine;

import java.util.function.IntPredicate;
import org.crosscut.graph.Graph;

/** The last step of both methods: {@link Refinement} on edges that were never sparsified. */
public final class RawRefinement {
  private static final int SWEEPS = 3;

  /** One edge that a bank cannot see would ruin a smaller cluster, so it adds nothing to those. */
  private static final int FEWEST_TO_JOIN = 5;

  private RawRefinement() {}

  /**
   * Refines one bank's accounts on the edges that it owns, with no word from other banks meanwhile.
   * Ghosts and islands keep their labels. Collective.
   *
   * @param isOwn by slot, whether it is the bank's own account and not a ghost
   * @param label by slot
   * @param hold each owned vertex's class from {@link Holds}; ignored for ghosts
   * @return the new labels by slot
   */
  public static int[] refine(
      Graph share, IntPredicate isOwn, int[] label, byte[] hold, ClusterTotals totals, long seed) {
    byte[] held = new byte[share.owned()];
    for (int v = 0; v < held.length; v++) {
      held[v] = isOwn.test(v) ? hold[v] : Holds.PINNED;
    }
    return new Refinement(share, label, held, new boolean[held.length], totals, FEWEST_TO_JOIN)
        .run(SWEEPS, seed);
  }

  /** The same step with every edge in view. Takes and returns labels by slot. Collective. */
  public static int[] refineWhole(Graph graph, int[] label, int k, long seed) {
    return Refinement.refine(graph, label, k, SWEEPS, seed);
  }
}
