package org.crosscut.spectral.refine;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.crosscut.base.Hashing;
import org.crosscut.graph.Graph;

/** The last step of both methods: {@link Refinement} on edges that were never sparsified. */
public final class RawRefinement {
  private static final int SWEEPS = 3;

  /** One edge that a bank cannot see would ruin a smaller cluster, so it adds nothing to those. */
  private static final int FEWEST_TO_JOIN = 5;

  /** Neighbours at two banks that both moved in every turn could swap clusters for ever. */
  private static final int RESTING_ONE_IN = 3;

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
    return ofOwn(share, isOwn, label, hold, totals).run(SWEEPS, seed);
  }

  /** One of several turns, with the other banks' word in place of all holds but the pins. */
  public static int[] refine(
      Graph share,
      IntPredicate isOwn,
      int[] label,
      byte[] hold,
      Pulls pulls,
      ClusterTotals totals,
      long seed) {
    byte[] pins = new byte[share.owned()];
    for (int v = 0; v < pins.length; v++) {
      boolean rests = Math.floorMod(Hashing.mix(~seed, share.globalId(v)), RESTING_ONE_IN) == 0;
      pins[v] = rests || hold[v] == Holds.PINNED ? Holds.PINNED : 0;
    }
    return ofOwn(share, isOwn, label, pins, totals).hearing(pulls).run(1, seed);
  }

  private static Refinement ofOwn(
      Graph share, IntPredicate isOwn, int[] label, byte[] hold, ClusterTotals totals) {
    byte[] held = new byte[share.owned()];
    for (int v = 0; v < held.length; v++) {
      held[v] = isOwn.test(v) ? hold[v] : Holds.PINNED;
    }
    return new Refinement(
        share, ones(share), label, held, new boolean[held.length], totals, FEWEST_TO_JOIN);
  }

  /** The same step with every edge in view. Takes and returns labels by slot. Collective. */
  public static int[] refineWhole(Graph graph, int[] label, int k, long seed) {
    return Refinement.refine(graph, ones(graph), label, k, SWEEPS, seed);
  }

  private static int[] ones(Graph graph) {
    int[] accounts = new int[graph.owned()];
    Arrays.fill(accounts, 1);
    return accounts;
  }
}
