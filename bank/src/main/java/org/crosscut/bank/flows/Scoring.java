package org.crosscut.bank.flows;

import java.util.List;
import org.crosscut.protocol.flows.FlowList;

/**
 * The constants by which a list's links and joints are scored, in units. They were fitted on unlike
 * backgrounds together, and rounded (journal/flows.md).
 *
 * @param bySize for each unit of an amount's rarity at the bank, up to {@code mostSize}
 * @param byKind for each further unit of its rarity among accounts of one kind, up to {@code
 *     mostKind}. Both limits are low, so that a shape outweighs any one payment.
 * @param newcomer the least such rarity for an account with no past, all of whose payments are new
 * @param byCrowd against the logarithm of the account's links in that direction
 * @param cost against every link
 * @param inside against a link inside one bank, if all links are such. Where most cross banks,
 *     crossing says nothing.
 * @param onward for a joint of a payment in and a later one out, by {@link #LIKE_SIZES}
 * @param beside the same for two in one direction
 * @param apart against a joint, by {@link #NEAR_DAYS}
 */
@SuppressWarnings("ArrayRecordComponent")
record Scoring(
    double bySize,
    double mostSize,
    double byKind,
    double mostKind,
    double newcomer,
    double byCrowd,
    double cost,
    double inside,
    double[] onward,
    double[] beside,
    double[] apart) {
  static final Scoring MAIN =
      new Scoring(
          0.75,
          2,
          1,
          1.2,
          0,
          0.55,
          1,
          3.75,
          new double[] {3, 1, -1.5},
          new double[] {2, 1.75, -1},
          new double[] {0, 1.5, 3.75});

  static final Scoring BUSY =
      new Scoring(
          0.4,
          4.5,
          0.5,
          0.3,
          0,
          0.4,
          0.75,
          2.5,
          new double[] {3, 1.25, -3},
          new double[] {3, 1.5, -1.25},
          new double[] {0, 1.5, 4.75});

  /** By {@link org.crosscut.protocol.flows.FlowList}. Watched links are among the main list's. */
  static final List<Scoring> LISTS = List.of(MAIN, BUSY);

  /** Links further apart than this make no joint. */
  static final int MOST_DAYS_APART = 10;

  /** Classes of likeness end at these differences of {@link Sizes}: 1.12 and 3 times. */
  private static final int[] LIKE_SIZES = {5, 51};

  private static final int[] NEAR_DAYS = {2, 5};

  static int points(double units) {
    return (int) Math.round(units * FlowList.POINTS_A_UNIT);
  }

  static boolean areAlike(int sizesApart) {
    return sizesApart <= LIKE_SIZES[0];
  }

  /** For a link of which an account has so many at the bank, and so many if of its kind. */
  double rarity(double rate, double rateOfKind, boolean isNewcomer) {
    double rarer = Math.min(StrictMath.log(rate / rateOfKind), mostKind);
    return bySize * Math.min(-StrictMath.log(rate), mostSize)
        + byKind * (isNewcomer ? Math.max(rarer, newcomer) : rarer);
  }

  /** In points. */
  int joint(boolean isOnward, int sizesApart, int daysApart) {
    double[] byLikeness = isOnward ? onward : beside;
    return points(
        byLikeness[classOf(sizesApart, LIKE_SIZES)] - apart[classOf(daysApart, NEAR_DAYS)]);
  }

  private static int classOf(int value, int[] limits) {
    int passed = 0;
    for (int limit : limits) passed += (limit - value) >>> (Integer.SIZE - 1);
    return passed;
  }
}
