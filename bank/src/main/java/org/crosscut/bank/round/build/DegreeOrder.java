package org.crosscut.bank.round.build;

import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;

/**
 * Orders accounts by degree and then by badge. With rows of one length next to each other, the
 * processor foresees where each ends, which makes a simple loop over rows twice as fast.
 *
 * <p>The order is given as a <em>quantile</em> among the bank's own accounts or among its ghosts: a
 * fraction of 2<sup>64</sup>, spread as evenly as a hash.
 */
final class DegreeOrder {
  /** Longer rows count as one length. Their ends are too few to matter. */
  static final int LONGEST = 255;

  private static final int LENGTHS = LONGEST + 1;
  private static final int GRAIN = 1 << 16;

  private final long[] badge;
  private final int[] degree;

  // By kind: the first of its quantiles, and their number.
  private final long[] first = new long[2 * LENGTHS];
  private final long[] width = new long[2 * LENGTHS];

  /** The arrays are by place. Collective. */
  DegreeOrder(Team team, long[] badge, int[] degree) {
    this.badge = badge;
    this.degree = degree;
    double[] count =
        Collectives.sum(team, Parallel.sums(badge.length, GRAIN, first.length, this::count));
    spread(count, 0);
    spread(count, LENGTHS);
  }

  /** Of an account that has an edge. */
  long quantile(int place) {
    int kind = kind(place);
    return first[kind] + Math.unsignedMultiplyHigh(badge[place], width[kind]);
  }

  private int kind(int place) {
    return Math.min(AccountHashes.side(badge[place]), 1) * LENGTHS
        + Math.min(degree[place], LONGEST);
  }

  private void count(int from, int to, double[] byKind) {
    for (int place = from; place < to; place++) {
      byKind[kind(place)]++;
    }
  }

  private void spread(double[] count, int edgeless) {
    long accounts = 0;
    for (int kind = edgeless + 1; kind < edgeless + LENGTHS; kind++) {
      accounts += (long) count[kind];
    }
    long each = Long.divideUnsigned(-1, Math.max(1, accounts));
    for (int kind = edgeless + 1; kind < edgeless + LENGTHS; kind++) {
      first[kind] = first[kind - 1] + width[kind - 1];
      width[kind] = each * (long) count[kind];
    }
  }
}
