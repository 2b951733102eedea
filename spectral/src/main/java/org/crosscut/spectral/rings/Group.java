package org.crosscut.spectral.rings;

import org.crosscut.bsp.Partition;

/**
 * A ring candidate as the sparsifier shows it, and the rules for being one.
 *
 * @param members global ids, ascending
 * @param inside the weight of the edges between members
 * @param acrossBanks the part of that weight which goes from bank to bank
 * @param squares the sum of the squares of those edges' weights
 */
@SuppressWarnings("ArrayRecordComponent")
public record Group(
    int[] members, double volume, double inside, double acrossBanks, double squares) {
  static final int FEWEST_ACCOUNTS = 3;

  private static final int MOST_ACCOUNTS = 256;
  private static final double MOST_LEAK = 0.5;

  /** A few large payments meet by chance, so a group of few links must be the tighter. */
  private static final double LEAK_A_LINK = 0.15;

  /** A cut below this share of the volume is rounding noise. */
  private static final double NO_LEAK = 1e-9;

  /**
   * The effective number of edges between members: near 1 when one carries everything, and their
   * true number when all are alike.
   */
  public double links() {
    return inside * inside / squares;
  }

  /** The share of its volume that stays among its members. */
  public double kept() {
    return 2 * inside / volume;
  }

  /** Most of a graph is no ring in it, however small the graph. */
  static int mostAccounts(Partition banks) {
    return Math.min(MOST_ACCOUNTS, banks.total() / 2);
  }

  static boolean allowsSize(int accounts, Partition banks) {
    return accounts >= FEWEST_ACCOUNTS && accounts <= mostAccounts(banks);
  }

  static boolean isComponent(double volume, double inside) {
    return volume - 2 * inside <= NO_LEAK * volume;
  }

  /** Whether a set with these sums spans banks and keeps enough of its money. */
  static boolean isTight(double volume, double inside, double acrossBanks, double squares) {
    double mostLeak = Math.clamp(LEAK_A_LINK * (inside * inside / squares - 1), NO_LEAK, MOST_LEAK);
    return acrossBanks > 0 && volume - 2 * inside <= mostLeak * volume;
  }
}
