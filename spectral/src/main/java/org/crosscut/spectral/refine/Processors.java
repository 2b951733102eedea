package org.crosscut.spectral.refine;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;

/**
 * Finds the accounts that serve all clusters alike. Conductance would gain if their best customers
 * followed them, out of their own communities, so refinement hardly hears them.
 *
 * <p>They are known by their neighbours' labels, as a bank sees too few of the neighbours to go by
 * their number alone. A pair has none, or its other account would be let go.
 */
final class Processors {
  private static final int BUSY_IN_MEAN_DEGREES = 4;

  /** Other clusters have this share of the neighbours that chance would give them. */
  private static final double NEIGHBOURS_AWAY = 0.75;

  /** The same for money. Its best customers may have followed it, and a ring keeps far more. */
  private static final double MONEY_AWAY = 0.5;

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
          if (start[v + 1] - start[v] <= busy
              || own < 0
              || own >= totals.k()
              || totals.accounts(own) < TUNING.fewestInRing()) {
            return false;
          }
          double degree = 0;
          double moneyAway = 0;
          int away = 0;
          for (int e = start[v]; e < start[v + 1]; e++) {
            degree += graph.weight()[e];
            if (label[graph.target()[e]] != own) {
              moneyAway += graph.weight()[e];
              away++;
            }
          }
          double byChance = 1 - totals.accounts(own) / all;
          return away > NEIGHBOURS_AWAY * byChance * (start[v + 1] - start[v])
              && moneyAway > MONEY_AWAY * byChance * degree;
        });
  }
}
