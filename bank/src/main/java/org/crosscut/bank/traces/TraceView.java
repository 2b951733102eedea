package org.crosscut.bank.traces;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosscut.ledger.trace.Party;
import org.crosscut.ledger.trace.Payment;
import org.crosscut.protocol.members.Membership;
import org.crosscut.protocol.traces.Letter;
import org.crosscut.protocol.traces.Notice;
import org.jspecify.annotations.Nullable;

/** Traces and alerts as the API gives them. The OpenAPI description explains the fields. */
record TraceView(int bank, Membership members, TraceBook book, Notices notices) {
  record Started(
      String reason,
      String by,
      Instant at,
      @Nullable String transactionId,
      String account,
      @Nullable Instant since) {}

  record Alert(
      long number,
      String id,
      String trace,
      int hop,
      String account,
      String fromBank,
      @Nullable String fromAccount,
      String bookedAt,
      BigDecimal amount,
      Instant alertedAt,
      @Nullable List<Paid> paidOut) {}

  record Paid(
      int hop, String toBank, @Nullable String toAccount, String bookedAt, BigDecimal amount) {}

  record Account(
      String account,
      int hop,
      @Nullable Instant armedUntil,
      List<Alert> paidIn,
      List<Paid> paidOut) {}

  record Omitted(
      String reason, @Nullable String account, @Nullable String bank, int count, String detail) {}

  record Whole(
      String id, @Nullable Started started, List<Account> accounts, List<Omitted> omitted) {}

  record Summary(String id, @Nullable Started started, int accounts, int alerts) {}

  private record Gap(String reason, @Nullable String account, @Nullable String bank) {}

  Whole whole(Trace trace, boolean isSpent) {
    long ageMillis = book.ageMillis();
    List<Account> accounts =
        trace.stops().stream()
            .map(stop -> account(trace, stop, ageMillis))
            .sorted(Comparator.comparingInt(Account::hop))
            .toList();
    return new Whole(trace.id(), started(trace), accounts, omitted(trace, isSpent));
  }

  Summary summary(Trace trace) {
    int alerts = trace.stops().stream().mapToInt(stop -> stop.alerts().size()).sum();
    return new Summary(trace.id(), started(trace), trace.stops().size(), alerts);
  }

  Alert alert(Trace trace, Stop stop, Stop.Alert alert, boolean withPaidOut) {
    Payment payment = alert.payment();
    return new Alert(
        alert.number(),
        notices.alertId(trace.id(), payment),
        trace.id(),
        alert.hop(),
        stop.account(),
        nameOf(payment.payer().bank()),
        idOf(payment.payer()),
        payment.bookedAt(),
        payment.amount(),
        alert.at(),
        withPaidOut ? paidOut(stop) : null);
  }

  private static @Nullable Started started(Trace trace) {
    Trace.Report report = trace.report();
    if (report == null) return null;
    Instant since = report.since() == null ? null : Instant.ofEpochSecond(report.since());
    return new Started(
        report.reason(), report.by(), report.at(), report.transactionId(), report.account(), since);
  }

  private Account account(Trace trace, Stop stop, long ageMillis) {
    Instant disarmed =
        Instant.now().plusMillis(stop.ageMillis() + TraceBook.LIVE_MILLIS - ageMillis);
    long until = Math.min(stop.until(), disarmed.truncatedTo(ChronoUnit.DAYS).getEpochSecond());
    return new Account(
        stop.account(),
        trace.sinceAt(stop.account()) == null ? stop.hop() : 0,
        trace.arms(stop, ageMillis) && until != 0 ? Instant.ofEpochSecond(until) : null,
        stop.alerts().stream().map(alert -> alert(trace, stop, alert, false)).toList(),
        paidOut(stop));
  }

  private List<Paid> paidOut(Stop stop) {
    return stop.steps().stream()
        .sorted(Comparator.comparing(Stop.Step::payment, Payment.OLDEST_FIRST))
        .map(step -> {
          Payment paid = step.payment();
          Party to = paid.payee();
          return new Paid(step.hop(), nameOf(to.bank()), idOf(to), paid.bookedAt(), paid.amount());
        })
        .toList();
  }

  private List<Omitted> omitted(Trace trace, boolean isSpent) {
    Map<Gap, Integer> counts = new LinkedHashMap<>();
    Set<Integer> due = book.due(trace.id());
    for (Stop stop : trace.stops()) {
      stop.omitted().forEach((why, count) -> counts.put(new Gap(why, stop.account(), null), count));
      for (Stop.Step step : stop.steps()) {
        String why = whyUntold(trace, step, due, isSpent);
        if (why == null) continue;
        String to = step.notice() == null ? null : nameOf(step.payment().payee().bank());
        counts.merge(new Gap(why, stop.account(), to), 1, Integer::sum);
      }
    }
    for (Trace.Waiting one : trace.waiting()) {
      Gap gap = new Gap(Gaps.NO_MIRROR, one.notice().payee(), nameOf(one.bank()));
      counts.merge(gap, 1, Integer::sum);
    }
    if (trace.dropped() > 0) counts.put(new Gap(Gaps.TOO_MANY, null, null), trace.dropped());
    List<Omitted> all = new ArrayList<>();
    counts.forEach((gap, count) ->
        all.add(new Omitted(gap.reason, gap.account, gap.bank, count, Gaps.wordsOf(gap.reason))));
    return all;
  }

  /** Null if the payee's bank knows that the payment is in the trace. */
  private @Nullable String whyUntold(
      Trace trace, Stop.Step step, Set<Integer> due, boolean isSpent) {
    int to = step.payment().payee().bank();
    Notice notice = step.notice();
    if (notice == null) return to == bank ? null : Gaps.NON_MEMBER;
    if (trace.lapsed().contains(notice.id())) return Gaps.LAPSED;
    if (!due.contains(notice.id())) return null;
    if (!members.has(to)) return Gaps.NON_MEMBER;
    Letter.Receipt answer = book.standing(to).answer();
    if (answer != null && !answer.open()) return Gaps.DECLINED;
    return isSpent ? Gaps.ALLOWANCE : Gaps.UNDELIVERED;
  }

  /** Empty for a non-member. */
  private String nameOf(int number) {
    return number >= 0 && number < members.banks().size() ? members.nameOf(number) : "";
  }

  private static @Nullable String idOf(Party party) {
    return party.account().isEmpty() ? null : party.account();
  }
}
