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

  /** A tier is the last if it has this share of the nodes of the one before. */
  private static final double SETTLED = 0.97;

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
    Tier top = accounts;
    for (int pass = 0; pass < PASSES; pass++) {
      accounts.move(label);
      top = accounts.contract(label);
      for (int before = Integer.MAX_VALUE; top.nodes() < SETTLED * before; ) {
        before = top.nodes();
        int[] joined = IntStream.range(0, before).toArray();
        top.move(joined);
        top = top.contract(joined);
        follow(label, joined);
      }
    }
    follow(label, top.absorb(fewest));
    return label;
  }

  private static void follow(int[] label, int[] joined) {
    for (int v = 0; v < label.length; v++) label[v] = joined[label[v]];
  }
}
