package org.crosscut.bank.traces;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.crosscut.base.Unavailable;
import org.crosscut.ledger.RecentPayments;
import org.crosscut.ledger.trace.Outcome;
import org.crosscut.ledger.trace.Payment;
import org.crosscut.ledger.trace.Rule;
import org.crosscut.ledger.trace.Statement;
import org.crosscut.site.node.Node;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One leader's look at each account that a trace has reached, or that has a new row since: which
 * notices now have their mirror, and which payments the rule now follows. It remembers nothing that
 * a successor needs, since that begins by looking at them all.
 */
final class Tracker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Tracker.class);

  /** So that a backlog holds up no notice, and fills no entry. */
  private static final long MOST_MILLIS_A_LOOK = 100;

  private static final int MOST_WEIGHT_A_LOOK = 2000;

  /** An account that always has news gets one part in so many of the time. */
  private static final int REST_FACTOR = 50;

  private static final long MOST_REST_MILLIS = 4000;
  private static final long FAILED_REST_MILLIS = 30_000;

  /** Each payment may put off the time until which an account is armed, and is worth no entry. */
  private static final long NEWSWORTHY_SECONDS = 3600;

  private final int bank;
  private final TraceBook book;
  private final RecentPayments payments;
  private final Notices notices;
  private final Set<String> armed = new HashSet<>();

  /** These come before the rest, so that a new leader's sweep delays no new trace. */
  private final Set<String> urgent = new LinkedHashSet<>();

  private final Set<String> swept = new LinkedHashSet<>();
  private final Set<String> busy = new LinkedHashSet<>();
  private final Map<String, Long> restUntilMillis = new HashMap<>();
  private final Map<String, String> failures = new HashMap<>();

  Tracker(int bank, TraceBook book, RecentPayments payments, Notices notices) {
    this.bank = bank;
    this.book = book;
    this.payments = payments;
    this.notices = notices;
    var _ = book.takeReached();
    long nowMillis = book.ageMillis();
    book.all().reversed().forEach(trace -> trace.watched(nowMillis).forEach(swept::add));
    swept.forEach(this::arm);
    // Each account is news once it is armed, and the sweep sees to that.
    if (isArmed()) payments.armed().takeNews();
  }

  private void arm(String account) {
    if (armed.add(account)) payments.armed().add(account);
  }

  /** Disarms the accounts whose time is up. */
  void tidy() {
    Set<String> watched = book.watched();
    armed.stream().filter(id -> !watched.contains(id)).forEach(payments.armed()::remove);
    armed.retainAll(watched);
  }

  boolean isArmed() {
    return !armed.isEmpty();
  }

  boolean hasBacklog() {
    return !urgent.isEmpty() || !swept.isEmpty();
  }

  /** The caller must log all that this returns, or else begin with a new tracker. */
  List<Fact> look() {
    long beganMillis = Node.monotonicMillis();
    Set<String> reached = book.takeReached();
    reached.forEach(this::arm);
    urgent.addAll(reached);
    if (isArmed()) busy.addAll(payments.armed().takeNews());
    restUntilMillis.values().removeIf(until -> until <= beganMillis);
    busy.stream().filter(id -> !restUntilMillis.containsKey(id)).forEach(urgent::add);
    List<Fact> facts = new ArrayList<>();
    Map<String, Integer> added = new HashMap<>();
    int weight = 0;
    while (hasBacklog()
        && weight < MOST_WEIGHT_A_LOOK
        && Node.monotonicMillis() - beganMillis < MOST_MILLIS_A_LOOK) {
      String account = (urgent.isEmpty() ? swept : urgent).iterator().next();
      List.of(urgent, swept, busy).forEach(set -> set.remove(account));
      for (Fact fact : tryToLookAt(account, added)) {
        // An account in very many traces takes several entries.
        if (weight < 2 * MOST_WEIGHT_A_LOOK) facts.add(fact);
        else urgent.add(account);
        weight += fact.weight();
      }
    }
    return facts;
  }

  /** Why some account's last look failed, if one did. */
  @Nullable String failure() {
    return failures.values().stream().findAny().orElse(null);
  }

  /** A bug that one account brings out must not stop the others' traces. */
  private List<Fact> tryToLookAt(String account, Map<String, Integer> added) {
    try {
      failures.remove(account);
      return lookAt(account, added);
    } catch (Unavailable e) {
      throw e;
    } catch (RuntimeException e) {
      if (failures.isEmpty()) LOG.error("an account cannot be traced, and will be tried again", e);
      failures.put(account, describe(e));
      busy.add(account);
      restUntilMillis.put(account, Node.monotonicMillis() + FAILED_REST_MILLIS);
      return List.of();
    }
  }

  static String describe(RuntimeException bug) {
    return "traces fail with " + bug.getClass().getSimpleName() + "; see the node's log";
  }

  /** {@code added} counts, by trace, the steps that are not yet in the book. */
  private List<Fact> lookAt(String account, Map<String, Integer> added) {
    long beganMillis = Node.monotonicMillis();
    long ageMillis = book.ageMillis();
    List<Fact> facts = new ArrayList<>();
    // A much-reported account is read once, unless it has too many payments for one statement.
    List<Statement> whole = new ArrayList<>();
    LongFunction<Statement> statements =
        around -> {
          Statement read = whole.isEmpty() ? payments.statement(account, around) : whole.getFirst();
          if (whole.isEmpty() && read.allIn() && read.allOut()) whole.add(read);
          return read;
        };
    List<Trace> traces = book.tracesAt(account);
    Set<Long> traced = new HashSet<>();
    traces.forEach(trace -> traced.addAll(alerted(trace, account)));
    for (Trace trace : traces) {
      List<Fact> matches = match(trace, account, ageMillis);
      facts.addAll(matches);
      // The rule must see all the money, and a match has the account looked at again.
      if (!matches.isEmpty()) continue;
      trace
          .stop(account)
          .filter(stop -> trace.arms(stop, ageMillis))
          .flatMap(stop -> follow(trace, stop, statements, traced, added))
          .ifPresent(facts::add);
    }
    long nowMillis = Node.monotonicMillis();
    restUntilMillis.put(
        account, nowMillis + Math.min(MOST_REST_MILLIS, REST_FACTOR * (nowMillis - beganMillis)));
    return facts;
  }

  private static List<Long> alerted(Trace trace, String account) {
    return trace.stop(account).stream()
        .flatMap(stop -> stop.alerts().stream())
        .map(alert -> alert.payment().key())
        .toList();
  }

  private List<Fact> match(Trace trace, String account, long ageMillis) {
    Set<Long> taken = new HashSet<>(alerted(trace, account));
    List<Fact> facts = new ArrayList<>();
    for (Trace.Waiting one : trace.stillWaiting(ageMillis).toList()) {
      if (!one.notice().payee().equals(account)) continue;
      List<Payment> mirrors = payments.mirrors(one.bank(), Notices.payerOf(one.notice()), account);
      Notices.match(one.notice(), mirrors, taken)
          .ifPresent(mirror -> {
            taken.add(mirror.key());
            facts.add(new Fact.Matched(trace.id(), one.bank(), one.notice().id(), mirror));
          });
    }
    return facts;
  }

  private Optional<Fact> follow(
      Trace trace,
      Stop stop,
      LongFunction<Statement> statements,
      Set<Long> traced,
      Map<String, Integer> added) {
    Long since = trace.sinceAt(stop.account());
    int hop = since == null ? stop.hop() : 0;
    long around =
        since != null
            ? since
            : stop.alerts().stream().mapToLong(a -> a.payment().earliest()).min().orElseThrow();
    Statement statement = statements.apply(around);
    Map<String, Integer> omitted = new TreeMap<>();
    List<Payment> money = since != null ? List.of() : money(stop, statement, omitted);
    Outcome outcome =
        since != null
            ? Rule.DEFAULT.start(statement, since)
            : money.isEmpty()
                ? new Outcome(List.of(), Map.of(), 0)
                : Rule.DEFAULT.follow(statement, money, hop - 1, traced);
    outcome.omitted().forEach((why, count) -> omitted.put(Gaps.nameOf(why), count));
    if (!statement.allOut()) omitted.put(Gaps.UNREAD, 1);
    int room = Trace.MOST_STEPS - trace.steps() - added.getOrDefault(trace.id(), 0);
    List<Stop.Step> steps = new ArrayList<>();
    Set<Payment> known = new HashSet<>();
    stop.steps().forEach(step -> known.addAll(Rereading.find(step.payment(), statement.out())));
    for (Payment payment : outcome.followed()) {
      if (known.contains(payment)) continue;
      if (hop >= Trace.MOST_HOPS || steps.size() >= room) {
        omitted.merge(hop >= Trace.MOST_HOPS ? Gaps.HOPS : Gaps.TOO_MANY, 1, Integer::sum);
      } else {
        steps.add(notices.step(bank, trace.id(), hop + 1, payment, statement.out()));
      }
    }
    added.merge(trace.id(), steps.size(), Integer::sum);
    omitted.replaceAll((_, count) -> Math.min(count, Gaps.MOST_COUNTED));
    boolean endsAlike = Math.abs(outcome.armedUntil() - stop.until()) < NEWSWORTHY_SECONDS;
    return steps.isEmpty() && omitted.equals(stop.omitted()) && endsAlike
        ? Optional.empty()
        : Optional.of(
            new Fact.Followed(trace.id(), stop.account(), steps, omitted, outcome.armedUntil()));
  }

  /** The trace's payments into the account, as they stand now. It counts those that are gone. */
  private List<Payment> money(Stop stop, Statement statement, Map<String, Integer> omitted) {
    Map<Long, Payment> byKey = new LinkedHashMap<>();
    for (Stop.Alert alert : stop.alerts()) {
      Payment was = alert.payment();
      List<Payment> now = Rereading.find(was, statement.in());
      boolean isSure = statement.allIn();
      // What a customer here has paid with no time is only in that one's statement.
      if (now.isEmpty() && was.payer().bank() == bank) {
        Statement payers = payments.statement(was.payer().account(), was.earliest());
        now = Rereading.find(was, payers.out());
        isSure = payers.allOut();
      }
      if (now.isEmpty() && isSure) omitted.merge(Gaps.REVERSED, 1, Integer::sum);
      if (now.isEmpty() && !isSure) now = List.of(was);
      now.forEach(one -> byKey.putIfAbsent(one.key(), Rereading.sharpened(was, one)));
    }
    return List.copyOf(byKey.values());
  }

  @Override
  public void close() {
    armed.forEach(payments.armed()::remove);
  }
}
