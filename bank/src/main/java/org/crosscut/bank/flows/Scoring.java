package org.crosscut.bank.flows;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.crosscut.protocol.flows.FlowList;

/**
 * The constants by which a list's links and joints are scored, in units. They were fitted on unlike
 * backgrounds together, and rounded (journal/flows.md).
 *
 * @param bySize for each unit of an amount's rarity at the bank, up to {@code mostSize}
 * @param byKind for each further unit of its rarity among accounts of one kind, up to {@code
 *     mostKind}. Both limits are low, so that a shape outweighs any one payment.
 * @param byUsual against each unit by which it is more usual among those
 * @param newcomer the least such rarity for an account with no past, all of whose payments are new
 * @param byCrowd against the logarithm of the account's links in that direction
 * @param byThrong more of the same, from twelve links on, as on a payday
 * @param byPairs against each doubling of its earlier pairs, from 15 on
 * @param cost against every link
 * @param inside against a link inside one bank, if all links are such. Where most cross banks,
 *     crossing says nothing.
 * @param onward for a joint of a payment in and a later one out, by {@link #LIKE_SIZES}
 * @param beside the same for two in one direction
 * @param ahead against a joint of a payment out and a later one in
 * @param apart against a joint, by {@link #NEAR_DAYS}
 */
@SuppressWarnings("ArrayRecordComponent")
record Scoring(
    double bySize,
    double mostSize,
    double byKind,
    double mostKind,
    double byUsual,
    double newcomer,
    double byCrowd,
    double byThrong,
    double byPairs,
    double cost,
    double inside,
    double[] onward,
    double[] beside,
    double ahead,
    double[] apart) {
  static final Scoring MAIN =
      new Scoring(
          0.7,
          3.1,
          0.55,
          1.8,
          1.2,
          0.8,
          0.5,
          2,
          0.4,
          1,
          5.25,
          new double[] {3.75, 2.25, 0.25, -1.25},
          new double[] {3.25, 3, -0.5, -2.5},
          1.25,
          new double[] {0, 2.5, 4.25});

  static final Scoring BUSY =
      new Scoring(
          0.4,
          4.5,
          0.5,
          0.3,
          0.5,
          0,
          0.4,
          0,
          0,
          0.75,
          2.5,
          new double[] {3, 1.25, -2, -4},
          new double[] {3, 1.5, -1.25, -3},
          3,
          new double[] {0, 1.5, 4.75});

  /** By {@link org.crosscut.protocol.flows.FlowList}. Watched links are among the main list's. */
  static final List<Scoring> LISTS = List.of(MAIN, BUSY);

  /** Links further apart than this make no joint. */
  static final int MOST_DAYS_APART = 10;

  /** Sizes that are further apart score no worse. */
  static final int MOST_SIZES_APART = 107;

  private static final int FREE_DOUBLINGS = 3;
  private static final double THRONG = 12;

  /** Classes of likeness end at these differences of {@link Sizes}: 1.12, 3 and 10 times. */
  private static final int[] LIKE_SIZES = {5, 51, MOST_SIZES_APART - 1};

  private static final int[] NEAR_DAYS = {2, 5};

  static int points(double units) {
    return (int) Math.round(units * FlowList.POINTS_A_UNIT);
  }

  static boolean areAlike(int sizesApart) {
    return sizesApart <= LIKE_SIZES[0];
  }

  /** Within three times, as where a mule keeps a part or splits the rest unevenly. */
  static boolean areRoughlyAlike(int sizesApart) {
    return sizesApart <= LIKE_SIZES[1];
  }

  /** For a link of which an account has so many at the bank, and so many if of its kind. */
  double rarity(double rate, double rateOfKind, int kind) {
    double rarer = Math.min(StrictMath.log(rate / rateOfKind), mostKind);
    if (kind == 0) rarer = Math.max(rarer, newcomer);
    return bySize * Math.min(-StrictMath.log(rate), mostSize)
        + (rarer > 0 ? byKind : byUsual) * rarer
        - byPairs * Math.max(0, Habits.doublingsOfPairs(kind) - FREE_DOUBLINGS);
  }

  /** Against each link of an account that has so many in one direction. */
  double crowding(int links) {
    return byCrowd * StrictMath.log(links) + byThrong * Math.max(0, StrictMath.log(links / THRONG));
  }

  /**
   * In points. {@code turn} is 1 for a payment in and then one out, -1 for the reverse, and else 0.
   */
  int joint(int turn, int sizesApart, int daysApart) {
    double[] byLikeness = turn == 0 ? beside : onward;
    return points(
        byLikeness[classOf(sizesApart, LIKE_SIZES)]
            - apart[classOf(daysApart, NEAR_DAYS)]
            - (turn < 0 ? ahead : 0));
  }

  /**
   * The same, as the hub is told it. Money that went out before it came in gets the nearest score
   * that unlike amounts have in the usual order, so that no score gives that away.
   */
  int jointForHub(int turn, int sizesApart, int daysApart) {
    int exact = joint(turn, sizesApart, daysApart);
    if (turn >= 0) return exact;
    return Arrays.stream(onward, 1, onward.length)
        .boxed()
        .flatMap(likeness -> Arrays.stream(apart).mapToObj(days -> points(likeness - days)))
        .min(
            Comparator.comparingInt((Integer score) -> Math.abs(score - exact))
                .thenComparing(score -> score))
        .orElseThrow();
  }

  private static int classOf(int value, int[] limits) {
    int passed = 0;
    for (int limit : limits) passed += (limit - value) >>> (Integer.SIZE - 1);
    return passed;
  }
}
