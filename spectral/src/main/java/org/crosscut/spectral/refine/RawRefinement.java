package org.crosscut.spectral.refine;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Marks;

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
    long[] own = Marks.where(share.owned(), isOwn);
    int[] refined = label.clone();
    refineInPlace(RowSource.of(share), refined, hold, own, Refinement.busy(share), totals, seed);
    return refined;
  }

  /**
   * The same on rows from anywhere. Collective.
   *
   * @param label of own accounts, which come first, and of ghosts
   * @param hold each own account's class from {@link Holds}
   * @param open a bit for each own account that is not {@linkplain Refinement#isFirm firm}; changed
   *     here
   * @param busy a bit for each account or ghost with more than {@link Refinement#busyFrom}
   *     neighbours
   */
  public static void refineInPlace(
      RowSource rows,
      int[] label,
      byte[] hold,
      long[] open,
      long[] busy,
      ClusterTotals totals,
      long seed) {
    long[] movable =
        Marks.where(
            hold.length, v -> hold[v] != Holds.PINNED && label[v] >= 0 && label[v] < totals.k());
    Arrays.setAll(open, word -> word < movable.length ? open[word] & movable[word] : 0);
    new Refinement(rows, label, hold, open, totals, FEWEST_TO_JOIN).run(busy, SWEEPS, seed);
  }

  /** The same step with every edge in view. Takes and returns labels by slot. Collective. */
  public static int[] refineWhole(Graph graph, int[] label, int k, long seed) {
    int[] refined = label.clone();
    Refinement.refineInPlace(graph, refined, k, SWEEPS, 0, seed);
    return refined;
  }
}
