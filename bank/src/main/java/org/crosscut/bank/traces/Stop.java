package org.crosscut.bank.traces;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.crosscut.ledger.trace.Payment;
import org.crosscut.protocol.traces.Notice;
import org.jspecify.annotations.Nullable;

/**
 * One of the bank's accounts in one trace.
 *
 * @param ageMillis the book's, when the trace last reached it
 * @param alerts one for each payment of the trace into it
 * @param steps its payments that were followed
 * @param omitted how many others were not, by the {@linkplain Gaps reason}
 * @param until the last booking time of a payment that may be followed, in seconds since 1970
 */
record Stop(
    String account,
    long ageMillis,
    List<Alert> alerts,
    List<Step> steps,
    Map<String, Integer> omitted,
    long until) {

  /**
   * @param notice the id of the one that raised it, if the payer is at another bank
   */
  record Alert(long number, Instant at, int hop, Payment payment, @Nullable Integer notice) {}

  /**
   * @param notice for the payee's bank, if that is another member
   */
  record Step(int hop, Payment payment, @Nullable Notice notice) {}

  static Stop of(String account, long ageMillis) {
    return new Stop(account, ageMillis, List.of(), List.of(), Map.of(), 0);
  }

  /** The fewest payments from the report to this account, or 0 if none leads here. */
  int hop() {
    return alerts.stream().mapToInt(Alert::hop).min().orElse(0);
  }

  boolean wasPaid(Payment payment) {
    return alerts.stream().anyMatch(alert -> alert.payment.key() == payment.key());
  }

  boolean hasFollowed(Payment payment) {
    return steps.stream().anyMatch(step -> step.payment.key() == payment.key());
  }

  Stop with(Alert alert, long nowMillis) {
    return new Stop(account, nowMillis, Trace.plus(alerts, alert), steps, omitted, until);
  }

  Stop with(Step step) {
    return new Stop(account, ageMillis, alerts, Trace.plus(steps, step), omitted, until);
  }

  Stop omitting(Map<String, Integer> counts, long lastSecond) {
    return new Stop(account, ageMillis, alerts, steps, counts, lastSecond);
  }
}
