package org.crosscut.bank.round.build;

/**
 * The heap that a bank's worker needs for a round: the live bytes at its peak, which is while the
 * sample is measured.
 */
public final class ShareMemory {
  private static final double BYTES_A_VERTEX = 240;
  private static final double BYTES_A_HALO_VERTEX = 80;
  private static final double BYTES_AN_ENTRY = 15;

  /** For the pairs with their directions, as they were read. */
  private static final double BYTES_A_PAIR_READ = 10;

  /** Before the blocks are known, this part of the entries is expected to name a halo vertex. */
  private static final double HALO_AN_ENTRY = 0.17;

  /** How much more the fullest rank has than the mean one. */
  private static final double IMBALANCE = 1.15;

  private static final int MOST_RANKS = 256;

  private ShareMemory() {}

  /**
   * For the fullest rank of a team, before anything is read.
   *
   * @param names the size of the bank's dictionary, which has the other banks' accounts too
   */
  public static long workerBytes(long names, long pairs, int ranks) {
    double entries = 2.0 * pairs / ranks;
    double owned = (double) names / ranks;
    double halo = Math.min(HALO_AN_ENTRY * entries, names - owned);
    double mean = bytes(owned, halo, entries) + BYTES_A_PAIR_READ * pairs / ranks;
    return (long) (mean * (ranks == 1 ? 1 : IMBALANCE));
  }

  /** The fewest ranks that need at most so many bytes each, or zero if no team is large enough. */
  public static int ranksFor(long names, long pairs, long bytes) {
    for (int ranks = 1; ranks <= MOST_RANKS; ranks++) {
      if (workerBytes(names, pairs, ranks) <= bytes) {
        return ranks;
      }
    }
    return 0;
  }

  private static double bytes(double owned, double halo, double entries) {
    return BYTES_A_VERTEX * owned + BYTES_A_HALO_VERTEX * halo + BYTES_AN_ENTRY * entries;
  }
}
