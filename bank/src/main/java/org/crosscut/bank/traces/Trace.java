package org.crosscut.bank.traces;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosscut.protocol.traces.Notice;
import org.jspecify.annotations.Nullable;

/**
 * All that one bank knows of one trace. It never changes, so readers and checkpoints need no lock.
 *
 * @param ageMillis the book's, at its last change
 * @param report if it was started here
 * @param waiting the notices that no mirror has matched yet
 * @param lapsed the ids of this bank's notices that were given up undelivered
 * @param dropped how many notices came that it had no room for
 */
record Trace(
    String id,
    long ageMillis,
    @Nullable Report report,
    List<Stop> stops,
    List<Waiting> waiting,
    List<Integer> lapsed,
    int dropped) {
  /** A payment further from the report is seldom the victim's money. */
  static final int MOST_HOPS = 7;

  /** Of the payments that one bank follows in it. */
  static final int MOST_STEPS = 256;

  private static final int MOST_SIZE = 1024;

  /**
   * @param request a digest of what was asked, by which a key's second use is judged
   * @param since in seconds since 1970, if an account is reported and no payment
   */
  record Report(
      String request,
      String reason,
      String by,
      Instant at,
      @Nullable String transactionId,
      String account,
      @Nullable Long since) {}

  record Waiting(int bank, Notice notice, long ageMillis) {}

  static Trace of(String id) {
    return new Trace(id, 0, null, List.of(), List.of(), List.of(), 0);
  }

  static <T> List<T> plus(List<T> list, T last) {
    return Stream.concat(list.stream(), Stream.of(last)).toList();
  }

  Optional<Stop> stop(String account) {
    return stops.stream().filter(stop -> stop.account().equals(account)).findAny();
  }

  /** Of the payments that are followed, if the report named this account and no payment. */
  @Nullable Long sinceAt(String account) {
    return report != null && report.account.equals(account) ? report.since : null;
  }

  /** Whether the account's payments are followed as they are saved. A victim's are not. */
  boolean arms(Stop stop, long nowMillis) {
    return nowMillis - stop.ageMillis() < TraceBook.LIVE_MILLIS
        && (!stop.alerts().isEmpty() || sinceAt(stop.account()) != null);
  }

  Stream<Waiting> stillWaiting(long nowMillis) {
    return waiting.stream().filter(one -> nowMillis - one.ageMillis < TraceBook.LIVE_MILLIS);
  }

  /** The accounts whose new rows may matter to it. */
  Stream<String> watched(long nowMillis) {
    return Stream.concat(
        stops.stream().filter(stop -> arms(stop, nowMillis)).map(Stop::account),
        stillWaiting(nowMillis).map(one -> one.notice.payee()));
  }

  Stream<String> accounts() {
    return Stream.concat(
        stops.stream().map(Stop::account), waiting.stream().map(one -> one.notice.payee()));
  }

  int steps() {
    return stops.stream().mapToInt(stop -> stop.steps().size()).sum();
  }

  /** Its payments and notices, and one. */
  int size() {
    return 1 + waiting.size() + steps() + stops.stream().mapToInt(s -> s.alerts().size()).sum();
  }

  Optional<Waiting> waiting(int bank, int notice) {
    return waiting.stream().filter(one -> one.bank == bank && one.notice.id() == notice).findAny();
  }

  boolean hasHad(int bank, Notice notice) {
    return waiting(bank, notice.id()).isPresent()
        || stop(notice.payee()).stream()
            .flatMap(stop -> stop.alerts().stream())
            .filter(alert -> alert.payment().payer().bank() == bank)
            .anyMatch(alert -> Objects.equals(alert.notice(), notice.id()));
  }

  Trace with(Report started) {
    return new Trace(id, ageMillis, started, stops, waiting, lapsed, dropped);
  }

  /** In place of the account's earlier one. */
  Trace with(Stop stop) {
    List<Stop> all = new ArrayList<>(stops);
    all.replaceAll(old -> old.account().equals(stop.account()) ? stop : old);
    if (stop(stop.account()).isEmpty()) all.add(stop);
    return new Trace(id, ageMillis, report, List.copyOf(all), waiting, lapsed, dropped);
  }

  Trace with(Waiting one) {
    return size() < MOST_SIZE
        ? new Trace(id, ageMillis, report, stops, plus(waiting, one), lapsed, dropped)
        : new Trace(id, ageMillis, report, stops, waiting, lapsed, dropped + 1);
  }

  Trace without(Waiting one) {
    List<Waiting> rest = waiting.stream().filter(other -> !other.equals(one)).toList();
    return new Trace(id, ageMillis, report, stops, rest, lapsed, dropped);
  }

  Trace givingUp(int notice) {
    return new Trace(id, ageMillis, report, stops, waiting, plus(lapsed, notice), dropped);
  }

  Trace at(long nowMillis) {
    return new Trace(id, nowMillis, report, stops, waiting, lapsed, dropped);
  }
}
