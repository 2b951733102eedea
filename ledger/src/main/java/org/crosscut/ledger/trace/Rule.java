package org.crosscut.ledger.trace;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Follows an account's next unusual payments, until most of what reached it has gone.
 *
 * @param floor no smaller payment is followed
 * @param hours nor one that is so much later than the money
 */
public record Rule(BigDecimal floor, int hours) {
  public static final Rule DEFAULT = new Rule(BigDecimal.valueOf(100), 72);

  private static final int MERCHANTS_PAYERS = 200;

  /**
   * @param reached all the trace's payments into the account, of which there is one at least
   * @param hop the lowest of theirs; 0 for the reported payment
   */
  public Outcome follow(Statement account, List<Payment> reached, int hop) {
    long first = reached.stream().mapToLong(Payment::earliest).min().orElseThrow();
    long last = reached.stream().mapToLong(Payment::latest).max().orElseThrow();
    double sum = reached.stream().mapToDouble(each -> each.amount().doubleValue()).sum();
    boolean isBusy =
        account.in().stream().map(Payment::payer).distinct().count() > MERCHANTS_PAYERS;
    return follow(account, first, last + hours * 3600L, sum, isBusy);
  }

  /** For a trace that starts at an account, with no payment to go by. */
  public Outcome start(Statement account, long sinceEpochSecond) {
    return follow(account, sinceEpochSecond, sinceEpochSecond + hours * 3600L, 0, false);
  }

  private Outcome follow(Statement account, long from, long until, double sum, boolean isBusy) {
    List<Payment> followed = new ArrayList<>();
    Map<Omission, Integer> omitted = new EnumMap<>(Omission.class);
    double left = sum;
    for (Payment out : account.out()) {
      if (out.latest() < from) continue;
      double amount = out.amount().doubleValue();
      Omission why = null;
      if (isBusy) why = Omission.BUSY;
      else if (out.earliest() > until) why = Omission.LATE;
      else if (amount < Math.max(floor.doubleValue(), 0.05 * sum)) why = Omission.SMALL;
      else if (sum > 0 && left < 0.15 * sum) why = Omission.SPENT;
      else if (isUsual(account, out)) why = Omission.USUAL;
      if (why == null) {
        followed.add(out);
        left -= amount;
      } else {
        omitted.merge(why, 1, Integer::sum);
      }
    }
    return new Outcome(followed, omitted, until);
  }

  private static boolean isUsual(Statement account, Payment out) {
    return account.out().stream()
            .filter(each -> each.payee().equals(out.payee()) && each.day() < out.day())
            .filter(each -> 3 * each.amount().doubleValue() >= out.amount().doubleValue())
            .map(Payment::day)
            .distinct()
            .count()
        >= 2;
  }
}
