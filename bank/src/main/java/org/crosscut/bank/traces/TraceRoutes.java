package org.crosscut.bank.traces;

import io.javalin.http.Context;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.crosscut.base.Levels;
import org.crosscut.base.Unavailable;
import org.crosscut.ledger.Ledger;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.http.Call;
import org.crosscut.site.http.CatchingUp;
import org.crosscut.site.http.NodeStatus;
import org.crosscut.site.http.Paging;
import org.crosscut.site.http.Parameters;
import org.crosscut.site.http.ServedClusterings;
import org.crosscut.site.metrics.Metrics;
import org.crosscut.site.node.Voter;

/** The calls that start and read traces, the feed of alerts, and their metrics. */
public final class TraceRoutes {
  private static final int MOST_KEY_CHARS = 256;

  private record Feed(List<TraceView.Alert> alerts, long last) {}

  private record Listing(
      boolean enabled, int quota, int startedToday, int total, List<TraceView.Summary> traces) {}

  private final Voter<?, ?, ?> voter;
  private final TraceBook book;
  private final Notices notices;
  private final Allowance allowance;
  private final Starts starts;

  private TraceRoutes(Clerk clerk, Ledger ledger, TraceBook book, byte[] secret) {
    voter = clerk.voter();
    this.book = book;
    notices = new Notices(secret);
    allowance = new Allowance(voter, book, ledger::accounts);
    starts = new Starts(voter, clerk, ledger, book, notices, allowance);
  }

  /** Also has the voter move traces on whenever it leads. */
  public static void start(
      Api api,
      Voter<?, ?, ?> voter,
      Ledger ledger,
      TraceBook book,
      byte[] secret,
      BooleanSupplier isUnexamined) {
    Clerk clerk = new Clerk(voter, isUnexamined);
    TraceRoutes routes = new TraceRoutes(clerk, ledger, book, secret);
    new Tracer(clerk, book, ledger.recent(), routes.notices, routes.allowance).start();
    api.post("/v1/traces", Api.ANALYSIS, Action.START_TRACE, routes::start);
    api.get("/v1/traces", Api.ANALYSIS, Action.READ_TRACE, routes::list);
    api.get("/v1/traces/{id}", Api.ANALYSIS, Action.READ_TRACE, routes::read);
    api.get("/v1/alerts", Api.ANALYSIS, Action.READ_ALERTS, routes::alerts);
    routes.add(api.metrics());
    api.tellOfTraces(() -> new NodeStatus.Traces(routes.isOn(), routes.unsent(), book.unmatched()));
  }

  private void start(Context request) {
    String key = request.header("Idempotency-Key");
    if (key != null && (key.isBlank() || key.length() > MOST_KEY_CHARS)) {
      throw new ApiError(400, "an Idempotency-Key has 1 to " + MOST_KEY_CHARS + " characters");
    }
    // A handler may be run again, when the heap is short.
    String drawn = request.attributeOrCompute("trace key", _ -> UUID.randomUUID().toString());
    String id = notices.traceId(Objects.requireNonNullElse(key, drawn));
    Call call = Call.of(request);
    starts.start(id, Starts.Request.read(request.bodyAsBytes()), call.caller().name());
    call.aboutTrace(id);
    request.status(202).header("Location", "/v1/traces/" + id);
    Api.json(request, Map.of("id", id));
  }

  private void read(Context request) {
    boolean isCurrent = catchUp(request);
    Optional<Trace> trace = book.trace(request.pathParam("id").toLowerCase(Locale.ROOT));
    if (trace.isEmpty() && !isCurrent) {
      throw new Unavailable("this node is out of touch, and cannot tell if there is such a trace");
    }
    Trace found = trace.orElseThrow(() -> new ApiError(404, "no such trace has reached this bank"));
    Api.json(request, view().whole(found, allowance.bytesLeft() <= 0));
  }

  private void list(Context request) {
    catchUp(request);
    List<Trace> own =
        book.all().stream()
            .filter(trace -> trace.report() != null)
            .sorted(Comparator.comparing(trace -> Objects.requireNonNull(trace.report()).at()))
            .toList()
            .reversed();
    TraceView view = view();
    var rows = Paging.of(request).rows(own.size(), place -> view.summary(own.get(place)));
    if (rows.isEmpty()) Call.of(request).leaveUnrecorded();
    int quota = voter.node().config().policy().traceQuota();
    Api.page(
        request, rows.size(), new Listing(isOn(), quota, book.startsToday(), own.size(), rows));
  }

  private void alerts(Context request) {
    long after = Parameters.optionalLong(request, "after").orElse(0L);
    Optional<Long> before = Parameters.optionalLong(request, "before");
    int limit = Paging.limit(request);
    boolean withPaidOut = Parameters.flag(request, "paid_out");
    catchUp(request);
    var found = book.alerts(after, before.orElse(Long.MAX_VALUE), limit, before.isPresent());
    TraceView view = view();
    List<TraceView.Alert> rows =
        new Paging(0, limit)
            .rows(
                found.size(),
                place -> {
                  TraceBook.Raised one = found.get(place);
                  return view.alert(one.trace(), one.stop(), one.alert(), withPaidOut);
                });
    if (rows.isEmpty()) Call.of(request).leaveUnrecorded();
    Api.page(request, rows.size(), new Feed(rows, book.lastAlert()));
  }

  /** Without a quorum a voter still shows what it has, which no later state contradicts. */
  private boolean catchUp(Context request) {
    if (voter.served().isEmpty()) throw new CatchingUp();
    boolean isCurrent = Call.of(request).idle(voter::tryToCatchUp);
    ServedClusterings.sayIfBehind(request, !isCurrent);
    return isCurrent;
  }

  private TraceView view() {
    return new TraceView(voter.node().config().siteNumber(), voter.members(), book, notices);
  }

  private boolean isOn() {
    return voter.policies().followsTraces() && voter.level().allows(Levels.FOURTH);
  }

  private void add(Metrics metrics) {
    metrics.gauges(
        "traces",
        "Traces kept and started today, alerts kept, accounts armed, and notices that wait for a mirror or are unsent.",
        "kind",
        this::counts);
    metrics.gauge(
        "trace_allowance_bytes",
        "What this bank's traces may still send.",
        () -> Optional.of(allowance.bytesLeft()));
  }

  private Map<String, Long> counts() {
    List<Trace> all = book.all();
    long ageMillis = book.ageMillis();
    Map<String, Long> counts = new TreeMap<>();
    counts.put("kept", (long) all.size());
    counts.put("started_today", (long) book.startsToday());
    counts.put(
        "alerts",
        all.stream().flatMap(t -> t.stops().stream()).mapToLong(s -> s.alerts().size()).sum());
    counts.put(
        "armed",
        all.stream()
            .flatMap(t -> t.stops().stream().filter(stop -> t.arms(stop, ageMillis)))
            .map(Stop::account)
            .distinct()
            .count());
    counts.put("unmatched", (long) book.unmatched());
    counts.put("unsent", unsent());
    return counts;
  }

  private long unsent() {
    return voter.members().numbers().stream().mapToLong(bank -> book.standing(bank).due()).sum();
  }
}
