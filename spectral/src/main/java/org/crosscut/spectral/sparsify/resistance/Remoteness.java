package org.crosscut.spectral.sparsify.resistance;

import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.Budget;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * What slow modes and weak cuts ask of each vertex's edges, over what its local resistance does. It
 * is high in a small community, and throughout a smooth graph.
 *
 * @param ratio by owned vertex
 * @param remoteEntries those of the whole share that are in clearly remote rows
 * @param entries all of the share's
 */
public record Remoteness(float[] ratio, long remoteEntries, long entries) {
  private static final float CLEARLY_REMOTE = 2;

  /** Searching a share with at most this many entries costs too little to skip. */
  private static final long SMALL_ENTRIES = 1_500_000;

  /** A share with more of its entries in remote rows has many small communities, or is smooth. */
  private static final double MOST_REMOTE_PART = 0.15;

  /** Collective. */
  public static Remoteness of(Graph share, Resistances resistances, Budget budget) {
    float[] ratio = new float[share.owned()];
    Parallel.RangeSum remote =
        (from, to) -> {
          int entries = 0;
          for (int v = from; v < to; v++) {
            float slow = budget.slow() * resistances.toBulk()[v];
            float quotient = slow / (budget.single() * resistances.local(v));
            ratio[v] = Float.isNaN(quotient) ? 0 : quotient;
            entries += ratio[v] > CLEARLY_REMOTE ? share.start()[v + 1] - share.start()[v] : 0;
          }
          return entries;
        };
    long[] here = {(long) Parallel.sum(share.owned(), Sweep.GRAIN, remote), share.entries()};
    long[] sums = Collectives.sum(share.team(), here);
    return new Remoteness(ratio, sums[0], sums[1]);
  }

  /** Nearly all faults of such a share are local, and its first sample seldom has one. */
  public boolean isLargeAndPlain() {
    return entries > SMALL_ENTRIES && remoteEntries <= MOST_REMOTE_PART * entries;
  }
}
