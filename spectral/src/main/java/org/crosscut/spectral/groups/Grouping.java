package org.crosscut.spectral.groups;

import java.util.stream.IntStream;

/**
 * The Louvain method (Blondel, Guillaume, Lambiotte and Lefebvre, 2008) on the <em>grain</em>: the
 * sum over accounts of the share of their money that stays in their group, times log₂(reach / its
 * accounts). Modularity would give sets of thousands.
 *
 * <p>No one reach suits both households and groups of hundreds. So it is long, and many payments
 * count for more than one of their sum, which is often chance: shares are flattened, and the tie of
 * two sets is discounted by its standard error. See journal/small-groups.md.
 */
public final class Grouping {
  public static final int NONE = -1;

  private static final int PASSES = 2;

  /** A tier is the last if its nodes make at least this share as many groups. */
  private static final double SETTLED = 0.95;

  private Grouping() {}

  /**
   * By vertex its group, from 0 on and with no gap, or {@link #NONE}. Each edge is in both its
   * ends' rows.
   *
   * @param share by entry, the sum of the edge's shares of its two ends' money. It is used up.
   */
  public static int[] of(int[] start, int[] target, float[] share, int fewest, int most) {
    Tier accounts = Tier.ofAccounts(start, target, share, most);
    int[] label = IntStream.range(0, accounts.nodes()).toArray();
    for (int pass = 0; pass < PASSES; pass++) {
      accounts.move(label);
      for (Tier top = accounts.contract(label); ; ) {
        int[] joined = IntStream.range(0, top.nodes()).toArray();
        top.move(joined);
        boolean isLast = Tier.renumber(joined) >= SETTLED * top.nodes();
        if (isLast && pass == PASSES - 1) top.absorb(joined, fewest);
        follow(label, joined);
        if (isLast) break;
        top = top.contract(joined);
      }
    }
    return label;
  }

  private static void follow(int[] label, int[] joined) {
    for (int v = 0; v < label.length; v++) label[v] = joined[label[v]];
  }
}
