package org.crosscut.spectral.refine;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Tables;

/**
 * Finds the accounts that serve all clusters alike. Conductance would gain if their best customers
 * followed them, out of their own communities, so refinement hardly hears them.
 *
 * <p>They are known by their neighbours' labels, as a bank sees too few of the neighbours to go by
 * their number alone. A pair has none, or its other account would be let go.
 */
final class Processors {
  /** A smaller cluster has no processor. */
  private static final int FEWEST_ACCOUNTS = 5;

  /** Other clusters have this share of the neighbours that chance would give them. */
  private static final double NEIGHBOURS_AWAY = 0.75;

  /** The same for money. Its best customers may have followed it, and a ring keeps far more. */
  static final double MONEY_AWAY = 0.5;

  private Processors() {}

  /** Those of this rank's busy vertices that are processors. */
  static int[] of(RowSource source, long[] busy, int[] label, ClusterTotals totals) {
    double all = totals.allAccounts();
    return Tables.join(
        Parallel.map(
            source.parts(),
            part -> {
              IntArrayList found = new IntArrayList();
              source.read(
                  part,
                  busy,
                  (vertex, count, start, target, weight) -> {
                    for (int i = 0; i < count; i++) {
                      int own = label[vertex[i]];
                      if (own < 0 || own >= totals.k() || totals.accounts(own) < FEWEST_ACCOUNTS) {
                        continue;
                      }
                      double degree = 0;
                      double moneyAway = 0;
                      int away = 0;
                      for (int e = start[i]; e < start[i + 1]; e++) {
                        degree += weight[e];
                        moneyAway +=
                            weight[e] - ClusterTotals.ifSame(own, label[target[e]], weight[e]);
                        away += label[target[e]] == own ? 0 : 1;
                      }
                      double byChance = 1 - totals.accounts(own) / all;
                      if (away > NEIGHBOURS_AWAY * byChance * (start[i + 1] - start[i])
                          && moneyAway > MONEY_AWAY * byChance * degree) {
                        found.add(vertex[i]);
                      }
                    }
                  });
              return found.toIntArray();
            }));
  }
}
