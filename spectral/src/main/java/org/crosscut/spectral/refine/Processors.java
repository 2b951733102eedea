package org.crosscut.spectral.refine;

import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;

/**
 * Finds the accounts that serve all clusters alike. Conductance would gain if their best customers
 * followed them, out of their own communities, so refinement hardly hears them.
 *
 * <p>They are known by their neighbours' labels, as a bank sees too few of the neighbours to go by
 * their number alone.
 */
final class Processors {
  private static final int BUSY_IN_MEAN_DEGREES = 4;

  /** Its own cluster has under this share of the money that chance would put elsewhere. */
  private static final double MOST_RETENTION = 0.25;

  private Processors() {}

  /** The owned vertices that are processors. The labels are by slot. Collective. */
  static int[] of(Graph graph, int[] label, ClusterTotals totals) {
    int[] start = graph.start();
    double meanDegree =
        (double) Collectives.sum(graph.team(), graph.entries()) / graph.partition().total();
    double busy = Math.max(Holds.PAYERS_OF_PROCESSOR, BUSY_IN_MEAN_DEGREES * meanDegree);
    double all = totals.allAccounts();
    return Indices.where(
        graph.owned(),
        v -> {
          int own = label[v];
          if (start[v + 1] - start[v] <= busy || own < 0 || own >= totals.k()) {
            return false;
          }
          double degree = 0;
          double away = 0;
          for (int e = start[v]; e < start[v + 1]; e++) {
            degree += graph.weight()[e];
            away += label[graph.target()[e]] == own ? 0 : graph.weight()[e];
          }
          return away > (1 - MOST_RETENTION) * degree * (1 - totals.accounts(own) / all);
        });
  }
}
