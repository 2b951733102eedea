package org.crosscut.bank.traces;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.crosscut.base.codec.EnvelopeFile;
import org.crosscut.ledger.trace.Payment;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.traces.Letter;
import org.crosscut.protocol.traces.Notice;
import org.jspecify.annotations.Nullable;

/**
 * A bank's traces, alerts and notices, as part of the state of its log. Thread-safe.
 *
 * <pre>
 * traces = Envelope("traces", 1, JSON of Saved)      in a checkpoint, once there has been an entry
 * </pre>
 */
public final class TraceBook {
  static final long DAY_MILLIS = 86_400_000;

  /** For so long an account stays armed, a notice waits, and its sender keeps it. */
  static final long LIVE_MILLIS = 14 * DAY_MILLIS;

  /** Longer, so that a notice which comes again finds the alert that it has raised. */
  static final long KEPT_MILLIS = 30 * DAY_MILLIS;

  /** Payments and notices, of about 700 bytes each. Beyond that the stalest traces go early. */
  static final int MOST_SIZE = 100_000;

  /** But none goes sooner than this: starts are refused instead, and other banks' notices wait. */
  static final long LEAST_KEPT_MILLIS = 7 * DAY_MILLIS;

  private static final String FILE = "traces";

  /** What an entry answers, which matters only for a start. */
  enum Verdict {
    DONE,
    OTHER_REQUEST,
    OVER_QUOTA,
    FULL
  }

  /** An alert, with where it stands now. */
  record Raised(Trace trace, Stop stop, Stop.Alert alert) {}

  private record Place(String trace, String account) {}

  private record Saved(
      long ageMillis,
      String history,
      long lastAlert,
      Allowance.Use use,
      List<Long> starts,
      List<Trace> traces,
      Map<Integer, Link.Saved> links) {
    static final Saved NONE =
        new Saved(0, "", 0, Allowance.Use.NONE, List.of(), List.of(), Map.of());
  }

  private final int bank;
  private final int mostSize;

  /** The stalest first. */
  private final SequencedMap<String, Trace> traces = new LinkedHashMap<>();

  private final Map<Integer, Link> links = new TreeMap<>();
  private final Deque<Long> starts = new ArrayDeque<>();
  private long ageMillis;
  private String history = "";
  private long lastAlert;
  private volatile Allowance.Use use = Allowance.Use.NONE;

  // These follow from the above.
  private final NavigableMap<Long, Place> alerts = new TreeMap<>();
  private final Map<String, Set<String>> tracesByAccount = new HashMap<>();
  private int size;
  private int unmatched;

  // These are this voter's own.
  private Set<String> reached = new HashSet<>();
  private volatile Runnable listener = () -> {};
  private @Nullable Path prepared;
  private @Nullable Saved unwritten;

  public TraceBook(int bank) {
    this(bank, MOST_SIZE);
  }

  TraceBook(int bank, int mostSize) {
    this.bank = bank;
    this.mostSize = mostSize;
  }

  public static boolean takes(byte[] entry) {
    return entry[0] == Entry.KIND;
  }

  public static void checkFormat(byte[] entry) {
    var _ = Entry.decode(entry);
  }

  /** Replies with the ordinal of a {@link Verdict}. */
  public byte[] apply(byte[] entry) {
    Verdict verdict = apply(Entry.decode(entry));
    listener.run();
    return new byte[] {(byte) verdict.ordinal()};
  }

  synchronized Verdict apply(Entry entry) {
    ageMillis = Math.max(ageMillis, entry.ageMillis());
    if (!entry.history().equals(history)) {
      // A reader may have had numbers that this log never gave, but not a thousand a second.
      history = entry.history();
      lastAlert = Math.max(lastAlert, entry.at().toEpochMilli());
    }
    while (!starts.isEmpty() && ageMillis - starts.getFirst() >= DAY_MILLIS) starts.removeFirst();
    Verdict verdict = Verdict.DONE;
    for (Fact fact : entry.facts()) {
      switch (fact) {
        case Fact.Started started -> verdict = start(started, entry.at());
        case Fact.Came(int from, Letter.Parcel parcel) -> receive(from, parcel);
        case Fact.Matched matched -> match(matched, entry.at());
        case Fact.Followed followed -> follow(followed, entry.at());
        case Fact.Answered(int from, Letter.Receipt receipt) -> link(from).take(receipt);
        case Fact.Spent spent -> use = use.plus(spent);
      }
    }
    forget();
    return verdict;
  }

  private Verdict start(Fact.Started started, Instant at) {
    Trace trace = traces.getOrDefault(started.trace(), Trace.of(started.trace()));
    Trace.Report known = trace.report();
    if (known != null) {
      return known.request().equals(started.report().request())
          ? Verdict.DONE
          : Verdict.OTHER_REQUEST;
    }
    if (starts.size() >= started.quota()) return Verdict.OVER_QUOTA;
    if (isFull()) return Verdict.FULL;
    starts.add(ageMillis);
    trace = trace.with(started.report());
    Stop.Step first = started.first();
    if (first == null) {
      trace = reach(trace, stopOf(trace, started.report().account()));
    } else if (first.payment().payer().bank() == bank) {
      trace = step(trace, first.payment().payer().account(), first, at);
    } else {
      trace = alert(trace, first.hop(), first.payment(), null, at);
    }
    put(trace);
    return Verdict.DONE;
  }

  private void receive(int from, Letter.Parcel parcel) {
    if (!link(from).take(parcel, ageMillis)) return;
    for (Notice notice : parcel.notices()) {
      Trace trace = traces.getOrDefault(notice.trace(), Trace.of(notice.trace()));
      if (trace.hasHad(from, notice)) continue;
      put(trace.with(new Trace.Waiting(from, notice, ageMillis)));
      reached.add(notice.payee());
    }
  }

  private void match(Fact.Matched matched, Instant at) {
    Trace trace = traces.get(matched.trace());
    if (trace == null) return;
    trace
        .waiting(matched.bank(), matched.notice())
        .map(one ->
            alert(trace.without(one), one.notice().hop(), matched.mirror(), matched.notice(), at))
        .ifPresent(this::put);
  }

  private void follow(Fact.Followed followed, Instant at) {
    Trace trace = traces.get(followed.trace());
    if (trace == null) return;
    for (Stop.Step step : followed.steps()) trace = step(trace, followed.account(), step, at);
    put(
        trace.with(
            stopOf(trace, followed.account()).omitting(followed.omitted(), followed.until())));
  }

  private Trace step(Trace trace, String account, Stop.Step step, Instant at) {
    Stop stop = stopOf(trace, account);
    Payment payment = step.payment();
    if (stop.hasFollowed(payment)) return trace;
    if (step.notice() != null) link(payment.payee().bank()).add(step.notice(), ageMillis);
    Trace after = trace.with(stop.with(step));
    return payment.payee().bank() == bank ? alert(after, step.hop(), payment, null, at) : after;
  }

  private Trace alert(Trace trace, int hop, Payment payment, @Nullable Integer notice, Instant at) {
    Stop stop = stopOf(trace, payment.payee().account());
    if (stop.wasPaid(payment)) return trace;
    alerts.put(++lastAlert, new Place(trace.id(), stop.account()));
    return reach(trace, stop.with(new Stop.Alert(lastAlert, at, hop, payment, notice), ageMillis));
  }

  private Trace reach(Trace trace, Stop stop) {
    reached.add(stop.account());
    return trace.with(stop);
  }

  private Stop stopOf(Trace trace, String account) {
    return trace.stop(account).orElse(Stop.of(account, ageMillis));
  }

  private Link link(int other) {
    return links.computeIfAbsent(other, _ -> new Link());
  }

  private void put(Trace changed) {
    Trace before = traces.remove(changed.id());
    if (before != null) unindex(before);
    index(changed.at(ageMillis));
  }

  private void index(Trace trace) {
    traces.put(trace.id(), trace);
    size += trace.size();
    unmatched += trace.waiting().size();
    trace
        .accounts()
        .forEach(id -> tracesByAccount.computeIfAbsent(id, _ -> new HashSet<>(2)).add(trace.id()));
  }

  private void unindex(Trace trace) {
    size -= trace.size();
    unmatched -= trace.waiting().size();
    for (String account : trace.accounts().toList()) {
      tracesByAccount.computeIfPresent(
          account, (_, ids) -> ids.remove(trace.id()) && ids.isEmpty() ? null : ids);
    }
  }

  private void forget() {
    long horizonMillis = ageMillis - LIVE_MILLIS;
    while (!traces.isEmpty()) {
      Trace stalest = traces.firstEntry().getValue();
      long keptMillis = size <= mostSize ? KEPT_MILLIS : LEAST_KEPT_MILLIS;
      // Traces that are under way go on growing in a full book, and the heap must bound that.
      if (ageMillis - stalest.ageMillis() < keptMillis && size <= mostSize * 3 / 2) break;
      traces.remove(stalest.id());
      unindex(stalest);
      stalest.stops().forEach(stop -> stop.alerts().forEach(one -> alerts.remove(one.number())));
      stalest.accounts().filter(id -> !tracesByAccount.containsKey(id)).forEach(reached::remove);
      horizonMillis = Math.max(horizonMillis, stalest.ageMillis() - 1);
    }
    for (Link link : links.values()) {
      for (Notice notice : link.forget(horizonMillis)) {
        traces.computeIfPresent(notice.trace(), (_, trace) -> trace.givingUp(notice.id()));
      }
    }
  }

  /** It runs after each entry, and must not block. */
  void onChange(Runnable onChange) {
    listener = onChange;
  }

  /** The accounts that a trace or a notice has reached since the last call, or a restore. */
  synchronized Set<String> takeReached() {
    Set<String> taken = reached;
    reached = new HashSet<>();
    return taken;
  }

  synchronized long ageMillis() {
    return ageMillis;
  }

  synchronized boolean isFull() {
    return size >= mostSize
        && ageMillis - traces.firstEntry().getValue().ageMillis() < LEAST_KEPT_MILLIS;
  }

  synchronized boolean isEmpty() {
    return traces.isEmpty();
  }

  /** It never waits. */
  Allowance.Use use() {
    return use;
  }

  synchronized int unmatched() {
    return unmatched;
  }

  synchronized int startsToday() {
    return starts.size();
  }

  synchronized Optional<Trace> trace(String id) {
    return Optional.ofNullable(traces.get(id));
  }

  /** The stalest first. */
  synchronized List<Trace> all() {
    return List.copyOf(traces.values());
  }

  /** The accounts that have an alert which is still kept. */
  public synchronized Set<String> alertedAccounts() {
    return alerts.values().stream().map(Place::account).collect(Collectors.toSet());
  }

  synchronized List<Trace> tracesAt(String account) {
    return tracesByAccount.getOrDefault(account, Set.of()).stream().map(traces::get).toList();
  }

  /** The accounts that are armed, or that a notice waits for. */
  Set<String> watched() {
    long nowMillis = ageMillis();
    return all().stream().flatMap(trace -> trace.watched(nowMillis)).collect(Collectors.toSet());
  }

  synchronized long lastAlert() {
    return alerts.isEmpty() ? 0 : alerts.lastKey();
  }

  /** Of those strictly between two numbers, the first few or else the last few, in order. */
  List<Raised> alerts(long after, long before, int most, boolean fromTheEnd) {
    record Found(long number, Trace trace, String account) {
      Raised raised() {
        Stop stop = trace.stop(account).orElseThrow();
        var alert = stop.alerts().stream().filter(one -> one.number() == number).findAny();
        return new Raised(trace, stop, alert.orElseThrow());
      }
    }
    if (before <= after) return List.of();
    List<Found> found;
    synchronized (this) {
      var between = alerts.subMap(after, false, before, false);
      found =
          (fromTheEnd ? between.descendingMap() : between)
              .entrySet().stream()
                  .limit(most)
                  .map(one ->
                      new Found(
                          one.getKey(),
                          Objects.requireNonNull(traces.get(one.getValue().trace)),
                          one.getValue().account))
                  .toList();
    }
    return (fromTheEnd ? found.reversed() : found).stream().map(Found::raised).toList();
  }

  synchronized Link.Standing standing(int other) {
    return Objects.requireNonNullElseGet(links.get(other), Link::new).standing(ageMillis, isFull());
  }

  synchronized Letter.Parcel next(int other, int mostNotices) {
    return Objects.requireNonNullElseGet(links.get(other), Link::new).next(mostNotices);
  }

  /** The ids of the trace's notices that have yet to be delivered. */
  synchronized Set<Integer> due(String trace) {
    return links.values().stream()
        .flatMap(link -> link.due().stream())
        .map(Link.Sent::notice)
        .filter(notice -> notice.trace().equals(trace))
        .map(Notice::id)
        .collect(Collectors.toSet());
  }

  /**
   * Has the next checkpoint into that folder written as the result closes, while the log goes on.
   */
  public synchronized Closeable prepareCheckpoint(Path folder, Closeable others) {
    prepared = folder;
    return () -> {
      try (others) {
        write(folder, takeUnwritten());
      }
    };
  }

  private synchronized @Nullable Saved takeUnwritten() {
    Saved saved = unwritten;
    unwritten = null;
    prepared = null;
    return saved;
  }

  public synchronized void checkpoint(Path folder) throws IOException {
    Map<Integer, Link.Saved> savedLinks = new TreeMap<>();
    links.forEach((other, link) -> savedLinks.put(other, link.saved()));
    Saved saved =
        new Saved(ageMillis, history, lastAlert, use, List.copyOf(starts), all(), savedLinks);
    if (folder.equals(prepared)) {
      unwritten = saved;
    } else {
      write(folder, saved);
    }
  }

  private static void write(Path folder, @Nullable Saved saved) throws IOException {
    if (saved == null || saved.equals(Saved.NONE)) return;
    EnvelopeFile.write(folder.resolve(FILE), FILE, 1, out -> Json.write(out, saved));
  }

  public synchronized void restore(@Nullable Path folder) throws IOException {
    traces.clear();
    links.clear();
    starts.clear();
    alerts.clear();
    tracesByAccount.clear();
    size = 0;
    unmatched = 0;
    Saved saved =
        folder == null || Files.notExists(folder.resolve(FILE))
            ? Saved.NONE
            : EnvelopeFile.read(
                folder.resolve(FILE), FILE, 1, 1, (in, _) -> Json.readStored(in, Saved.class));
    ageMillis = saved.ageMillis;
    history = saved.history;
    lastAlert = saved.lastAlert;
    use = saved.use;
    starts.addAll(saved.starts);
    saved.links.forEach((other, link) -> links.put(other, Link.of(link)));
    for (Trace trace : saved.traces) {
      index(trace);
      for (Stop stop : trace.stops()) {
        stop.alerts()
            .forEach(one -> alerts.put(one.number(), new Place(trace.id(), stop.account())));
      }
    }
    reached = new HashSet<>(tracesByAccount.keySet());
  }
}
