package org.crosscut.spectral.rings;

import java.util.Arrays;
import org.crosscut.base.codec.WeightCode;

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

  /** Weights reach the hub in steps of this factor. */
  private static final double ROUNDING = StrictMath.pow(1 + WeightCode.MAX_ERROR, 2);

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

  /** The same group, with so much more weight that leaves it. */
  public Group leaking(double weight) {
    return new Group(members, volume + weight, inside, acrossBanks, squares);
  }

  public boolean qualifies() {
    return isTight(volume, inside, acrossBanks, squares);
  }

  boolean contains(Group other) {
    return Arrays.stream(other.members).allMatch(id -> Arrays.binarySearch(members, id) >= 0);
  }

  /** Most of a graph is no ring in it, however small the graph. */
  static int mostAccounts(long accountsInGraph) {
    return (int) Math.min(MOST_ACCOUNTS, accountsInGraph / 2);
  }

  /** Whether it would qualify even if the sparsifier showed only half of its cut. */
  boolean isSure() {
    return qualifies(inside, 2 * (volume - 2 * inside), acrossBanks, links());
  }

  /** Whether it would qualify even if its weights were rounded the other way. */
  boolean outlastsRounding() {
    return qualifies(inside, ROUNDING * (volume - 2 * inside), acrossBanks, links());
  }

  static boolean isComponent(double volume, double inside) {
    return volume - 2 * inside <= NO_LEAK * volume;
  }

  /** {@link #qualifies}, from the sums that a search keeps. */
  static boolean isTight(double volume, double inside, double acrossBanks, double squares) {
    return qualifies(inside, volume - 2 * inside, acrossBanks, inside * inside / squares);
  }

  /** The rule for a candidate: whether a set spans banks and keeps enough of its money. */
  public static boolean qualifies(double inside, double cut, double acrossBanks, double links) {
    double mostLeak = Math.clamp(LEAK_A_LINK * (links - 1), NO_LEAK, MOST_LEAK);
    return acrossBanks > 0 && cut <= mostLeak * (2 * inside + cut);
  }
}
