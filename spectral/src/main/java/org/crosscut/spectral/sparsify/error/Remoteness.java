package org.crosscut.spectral.sparsify.error;

import org.crosscut.base.Parallel;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.spectral.sparsify.Budget;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.slow.SlowResistances;

/**
 * What slow modes and weak cuts ask of each own account's pairs, over what its local resistance
 * does. It is high in a small community, and throughout a smooth graph.
 */
public final class Remoteness {
  private static final float CLEARLY_REMOTE = 2;

  /** Searching all of a share with at most this many pairs costs too little to skip. */
  private static final long FEW_PAIRS = 750_000;

  /** A share with more of its entries in remote rows has many small communities, or is smooth. */
  static final double MOST_REMOTE_PART = 0.15;

  private static final int GRAIN = 1 << 14;

  private final SlowResistances slow;
  private final char[] local;
  private final float factor;
  private final long pairs;
  private final long entries;
  private final long remoteEntries;

  private Remoteness(Pairs share, char[] local, SlowResistances slow, float factor) {
    this.slow = slow;
    this.local = local;
    this.factor = factor;
    this.pairs = share.count();
    double[] sums =
        Parallel.sums(
            share.own(),
            GRAIN,
            2,
            (from, to, into) -> {
              long all = 0;
              long remote = 0;
              for (int v = from; v < to; v++) {
                all += slow.neighbours(v);
                remote += slow.neighbours(v) & -Magnitudes.oneIfBelow(CLEARLY_REMOTE, of(v));
              }
              into[0] = all;
              into[1] = remote;
            });
    this.entries = (long) sums[0];
    this.remoteEntries = (long) sums[1];
  }

  /** {@code local} is by own account: the brief of its local resistance. */
  public static Remoteness of(Pairs share, char[] local, SlowResistances slow, Budget budget) {
    return new Remoteness(share, local, slow, budget.slow() / budget.single());
  }

  float of(int account) {
    float ratio = factor * slow.toBulk(account) / Magnitudes.value(local[account]);
    return Float.isNaN(ratio) ? 0 : ratio;
  }

  SlowResistances slow() {
    return slow;
  }

  /** The sum of all accounts' {@linkplain SlowResistances#neighbours neighbours}. */
  long entries() {
    return entries;
  }

  /** That of the clearly remote accounts. */
  long remoteEntries() {
    return remoteEntries;
  }

  /** Nearly all faults of such a share are local, and its first sample seldom has one. */
  public boolean isLargeAndPlain() {
    return pairs > FEW_PAIRS && remoteEntries <= MOST_REMOTE_PART * entries;
  }
}
