package org.crosscut.node.plan;

import java.time.Duration;

/**
 * A consortium's payments over one window.
 *
 * @param rate transfers a second at all banks together, on average
 * @param crossing the share of pairs that join two banks
 * @param distinct the pairs in a window, as a share of its transfers
 * @param keptIds the limit on the transaction ids that a bank keeps, or 0 if rows have none
 */
public record Workload(
    long accounts,
    double rate,
    int days,
    int banks,
    double crossing,
    double distinct,
    long keptIds) {
  /** Busy accounts are in many pairs, so pairs reach fewer accounts than by chance. */
  private static final double REACH = 0.63;

  /**
   * What one bank's ledger holds.
   *
   * @param ids its accounts, and the others that they pay
   * @param pairs that it owns
   * @param rows with mirrors
   */
  record Bank(long ids, long pairs, long rows) {}

  public Workload {
    require(accounts > 0 && days > 0 && banks > 0, "accounts, days and banks must be positive");
    require(accounts <= Integer.MAX_VALUE, "a consortium has at most 2.1 billion accounts");
    require(
        rate > 0 && rate * days <= 1e9, "the rate must be above 0, and a billion / days at most");
    require(crossing >= 0 && crossing <= 1, "the share of crossing pairs must be from 0 to 1");
    require(distinct > 0 && distinct <= 1, "the share of distinct pairs must be above 0, up to 1");
    require(keptIds >= 0, "the number of ids cannot be negative");
  }

  /** One with this share of the accounts, which is paid that share of the transfers. */
  Bank bank(double share, double paid) {
    require(share > 0 && share <= 1, "a bank's share of the accounts must be above 0, up to 1");
    require(paid >= 0 && paid <= 1, "a bank's share of the payments must be from 0 to 1");
    double transfers = rate * Duration.ofDays(days).toSeconds();
    double pairs = distinct * transfers;
    // More of a large bank's customers deal with each other.
    double away = banks == 1 ? 0 : Math.min(1, crossing * (1 - share) * banks / (banks - 1));
    double others = (1 - share) * accounts;
    double known = -others * Math.expm1(-REACH * pairs * share * away / (others + 1));
    return new Bank(
        (long) (share * accounts + known),
        (long) (share * pairs),
        (long) (transfers * (share + paid * away)));
  }

  /** The ids of all banks' ledgers, if those are equal. */
  long known() {
    return Math.max(accounts, banks * bank(1.0 / banks, 1.0 / banks).ids);
  }

  static void require(boolean holds, String message) {
    if (!holds) throw new IllegalArgumentException(message);
  }
}
