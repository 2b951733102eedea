package org.crosscut.ledger.trace;

import static org.crosscut.ledger.trace.Mules.DAY;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How often an account makes a payment like a given one when it is honest, by its own statement. No
 * currency comes into it, since amounts are only compared with each other.
 */
final class Habits {
  /** What followed the money may be part of it, so it says less. */
  static final double LATER_WEIGHT = 0.15;

  /** Most payees that were paid once are never paid again. */
  private static final double ONCE = 0.2;

  /** An account with no past is taken to have had so many like payments in so many days. */
  private static final double UNSEEN_PAYMENTS = 0.1;

  private static final double UNSEEN_DAYS = 3;

  /** Undated sums are taken to be of so many. */
  private static final double UNDATED_DAYS = 30;

  /** In logarithms: one payee's amounts differ less than those to strangers. */
  private static final double PAIR_WIDTH = 0.5;

  private static final double STRANGER_WIDTH = 0.7;

  private final List<Payment> all;
  private final double[] logs;
  private final double[] weights;
  private final int[] payees;
  private final boolean[] isFirst;
  private final long since;
  private final double days;
  private final int knownPayees;

  /**
   * @param since when the money came
   * @param laterWeight of the payments from then on
   */
  Habits(Statement account, long since, double laterWeight) {
    this.since = since;
    all = account.out();
    logs = new double[all.size()];
    weights = new double[all.size()];
    payees = new int[all.size()];
    isFirst = new boolean[all.size()];
    Map<Party, Integer> numbers = new HashMap<>();
    int known = 0;
    for (int at = 0; at < logs.length; at++) {
      Payment one = all.get(at);
      logs[at] = Math.log(one.amount().doubleValue());
      weights[at] = isPast(one) ? 1 : laterWeight;
      isFirst[at] = !numbers.containsKey(one.payee());
      payees[at] = numbers.computeIfAbsent(one.payee(), _ -> numbers.size());
      if (isFirst[at] && isPast(one)) known++;
    }
    knownPayees = known;
    days = daysOf(all, since);
  }

  private boolean isPast(Payment one) {
    return one.hasDay() ? one.latest() < since : since > one.earliest();
  }

  /** Those that the payments span, and a few more. */
  static double daysOf(List<Payment> payments, long since) {
    var dated =
        payments.stream().filter(Payment::hasDay).mapToLong(Payment::earliest).summaryStatistics();
    double days = UNSEEN_DAYS + (dated.getCount() < payments.size() ? UNDATED_DAYS : 0);
    if (dated.getCount() == 0) return days;
    long split = Math.clamp(since, dated.getMin(), dated.getMax());
    return days + (split - dated.getMin() + LATER_WEIGHT * (dated.getMax() - split)) / DAY;
  }

  /**
   * The rate a day of payments like the n-th, divided by the chance that a mule would choose its
   * payee.
   */
  double rate(int n) {
    double toStrangers = UNSEEN_PAYMENTS;
    double toKnown = 0;
    double toThisOne = 0;
    for (int at = 0; at < logs.length; at++) {
      if (at == n) continue;
      double gap = logs[at] - logs[n];
      if (isFirst[at]) toStrangers += weights[at] * Mules.nearInLogs(gap, STRANGER_WIDTH);
      if (!isPast(all.get(at))) continue;
      double like = (isFirst[at] ? ONCE : 1) * Mules.nearInLogs(gap, PAIR_WIDTH);
      toKnown += like;
      if (payees[at] == payees[n]) toThisOne += like;
    }
    if (toThisOne == 0) return toStrangers / days / Mules.NEW_PAYEE;
    // A mule that pays an old payee mostly pays one that has had such sums.
    double anyAmount = toStrangers / knownPayees / 4;
    double chance = 0.7 * toThisOne / (toKnown + UNSEEN_PAYMENTS) + 0.3 / knownPayees;
    return (toThisOne + anyAmount) / days / ((1 - Mules.NEW_PAYEE) * chance);
  }
}
