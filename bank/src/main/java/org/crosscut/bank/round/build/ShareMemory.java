package org.crosscut.bank.round.build;

/**
 * The heap that a bank's worker needs for a round: the live bytes at its peak, which is while the
 * sample is measured. It is an estimate, which sizes a team and balances the share, and refuses
 * nothing.
 */
public final class ShareMemory {
  private static final double BYTES_A_VERTEX = 185;
  private static final double BYTES_A_HALO_VERTEX = 60;
  private static final double BYTES_AN_ENTRY = 14.5;

  /** While the rows are sorted. That is the peak instead in a share with many pairs a vertex. */
  private static final double BYTES_AN_ENTRY_SORTED = 26;

  /** For the coded pages. */
  private static final double BYTES_A_PAIR = 3;

  /** For an id as long as a UUID, and its places in the lists. */
  private static final double BYTES_A_NAME = 60;

  /** The measurement searches a part of the share on one rank, and copies up to this much. */
  private static final double MOST_BYTES_OF_REGION = 40e6;

  /** Before the blocks are known, this part of the entries is expected to name a halo vertex. */
  private static final double HALO_AN_ENTRY = 0.15;

  /** How much more the fullest rank has than the mean one. */
  private static final double IMBALANCE = 1.1;

  private ShareMemory() {}

  /**
   * For the fullest rank of a team, before anything is read.
   *
   * @param names the size of the bank's dictionary, which has the other banks' accounts too
   */
  public static long workerBytes(long names, long pairs, int ranks) {
    double entries = 2.0 * pairs / ranks;
    double vertices = Math.min(names, 2.0 * pairs);
    double halo = Math.min(HALO_AN_ENTRY * entries, vertices - vertices / ranks);
    long mean =
        peakBytes(vertices / ranks, halo, entries)
            + besideShare((double) names / ranks, (double) pairs / ranks);
    return (long) (mean * (ranks == 1 ? 1 : IMBALANCE));
  }

  /** For a rank's part of the share and of its sparsifier. */
  static long bytes(double owned, double halo, double entries) {
    return (long) (BYTES_A_VERTEX * owned + BYTES_A_HALO_VERTEX * halo + BYTES_AN_ENTRY * entries);
  }

  /** The same, unless sorting the rows needs more. */
  static long peakBytes(double owned, double halo, double entries) {
    return Math.max(bytes(owned, halo, entries), (long) (BYTES_AN_ENTRY_SORTED * entries));
  }

  /** For what a rank has read, and what the balance leaves out. */
  static long besideShare(double names, double pairs) {
    double region = Math.min(MOST_BYTES_OF_REGION, 2 * BYTES_AN_ENTRY * pairs);
    return (long) (BYTES_A_NAME * names + BYTES_A_PAIR * pairs + region);
  }
}
