package org.crosscut.bank.traces;

import java.util.Comparator;
import java.util.List;
import org.crosscut.ledger.trace.Payment;

/**
 * Finds again a payment that a trace has logged. Its key changes when it is corrected, when its
 * time expires and when its day is folded, and it must not then pass for a new one.
 */
final class Rereading {
  private Rereading() {}

  /** What stands for it among an account's payments now. That is nothing once it is reversed. */
  static List<Payment> find(Payment was, List<Payment> all) {
    List<Payment> pair = all.stream().filter(was::hasEndsOf).toList();
    List<Payment> same = pair.stream().filter(one -> one.key() == was.key()).toList();
    if (was.hasTime() && !same.isEmpty()) return same;
    List<Payment> ofDay = pair.stream().filter(one -> one.day() == was.day()).toList();
    if (!was.hasTime() && !ofDay.isEmpty()) return ofDay;
    return pair.stream()
        .filter(one -> isLaterForm(was, one))
        .min(
            Comparator.comparing((Payment one) -> !one.hasDay())
                .thenComparingLong(one -> Math.abs(one.earliest() - was.earliest())))
        .stream()
        .toList();
  }

  private static boolean isLaterForm(Payment was, Payment one) {
    boolean mayHoldIt = !one.hasTime() && one.amount().compareTo(was.amount()) >= 0;
    if (one.day() == was.day()) return one.second() == was.second() || mayHoldIt;
    if (!one.hasDay()) return mayHoldIt;
    return one.hasAmountOf(was) && (one.second() == was.second() || !was.hasDay());
  }

  /** It keeps its own time and amount, if it has merged into a sum that has lost them. */
  static Payment sharpened(Payment was, Payment now) {
    boolean hasMerged = (was.hasTime() && !now.hasTime()) || (was.hasDay() && !now.hasDay());
    return hasMerged
        ? new Payment(now.key(), now.payer(), now.payee(), was.amount(), was.day(), was.second())
        : now;
  }
}
