package org.crosscut.protocol.control;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.HubState.Current;
import org.crosscut.protocol.control.Survey.Setback;
import org.jspecify.annotations.Nullable;

/** The hub leader's side of the round: it decides when to try again, publish or refuse. */
public final class Coordinator implements Decider<HubState> {
  /** Ends a round whose failure recurs. A storm of unrelated faults must stay well below it. */
  public static final int MOST_ATTEMPTS = 64;

  /**
   * What the hub's computation yields.
   *
   * @param cutPositions by bank, as stamped on the uploads that were merged
   */
  public record Result(
      long vertices,
      List<Long> cutPositions,
      Map<String, Map<String, Double>> errors,
      Map<String, Double> stageSeconds,
      long outcomeBytes,
      Stored files) {}

  /** The hub's stored outcomes. */
  public interface Outcomes {
    /**
     * Answers a bank with a {@link Signal.Piece} of one, if it can be read. This does not block.
     */
    void supply(int bank, Signal.Fetch asked);
  }

  private final List<String> names;
  private final List<String> siteNames;
  private final int hub;
  private final long tenure;
  private final int keptClusterings;
  private final Effects<HubEvent, Result> effects;
  private final Outcomes outcomes;
  private final InstantSource clock;
  private final Banks banks;
  private final Budget budget;
  private final List<Pacer> directives;
  private final Pacer proposals = new Pacer(Timing.PROPOSE_AGAIN_MILLIS);
  private final Map<Integer, Signal.Fetch> fetches = new TreeMap<>();
  private long seenVersion = -1;
  private long versionSeenMillis;
  private long unpreparedMillis;

  /** The clock gives the time of day, for the record only. */
  public Coordinator(
      List<String> names,
      long tenure,
      int keptClusterings,
      Effects<HubEvent, Result> effects,
      Outcomes outcomes,
      InstantSource clock,
      long nowMillis) {
    this.names = names;
    this.siteNames = Stream.concat(names.stream(), Stream.of("hub")).toList();
    this.hub = names.size();
    this.tenure = tenure;
    this.keptClusterings = keptClusterings;
    this.effects = effects;
    this.outcomes = outcomes;
    this.clock = clock;
    this.banks = new Banks(names.size(), effects::millisSinceData, nowMillis);
    this.budget = new Budget(names, effects.tally());
    this.directives =
        Stream.generate(() -> new Pacer(Timing.HEARTBEAT_MILLIS)).limit(names.size()).toList();
  }

  @Override
  public void hear(int site, Signal message, long nowMillis) {
    if (message instanceof Signal.Fetch fetch) {
      fetches.put(site, fetch);
    } else if (message instanceof Report report) {
      banks.hear(site, report, nowMillis);
      effects.tally().learn(report.count(), nowMillis);
    }
  }

  @Override
  public void step(HubState state, long nowMillis) {
    Current round = state.current();
    if (round != null) {
      follow(state, round, nowMillis);
      Optional<HubEvent> event =
          state.open().isPresent() ? advance(state, round, nowMillis) : finish(state, nowMillis);
      if (event.isPresent() && proposals.due(state.version(), nowMillis)) {
        effects.propose(event.get());
      }
    }
    if (round == null) {
      // Not at the commit: the outcome may still be on its way.
      effects.stop();
    }
    direct(state, nowMillis);
    state.latest().ifPresent(this::supply);
    fetches.clear();
  }

  /** Only the outcome may be fetched. The hub's other file, for audits, is not for banks. */
  private void supply(Clustering latest) {
    fetches.forEach((bank, fetch) -> {
      if (fetch.outcome().equals(latest.outcome())) {
        outcomes.supply(bank, fetch);
      }
    });
  }

  @Override
  public Silence silence(long nowMillis) {
    return banks.silence(nowMillis);
  }

  @Override
  public void inherit(Silence silence, long nowMillis) {
    banks.inherit(silence, nowMillis);
  }

  @Override
  public Health health(HubState state, long nowMillis) {
    List<Integer> unreachable = banks.unreachable(nowMillis);
    boolean stale = state.refusedSincePublication() || !unreachable.isEmpty();
    return new Health(stale, unreachable, stage(state));
  }

  private String stage(HubState state) {
    if (state.current() == null) {
      return "";
    }
    return switch (effects.work(state.attemptAt(hub))) {
      case Work.Running<?>(String stage) -> stage;
      case Work.Idle<?> _ when state.open().isPresent() -> "cutting";
      case Work.Lost<?> _ -> "starting again";
      default -> "publishing";
    };
  }

  private void follow(HubState state, Current round, long nowMillis) {
    effects.tally().learn(count(state, round, round.traffic()), nowMillis);
    if (state.version() != seenVersion) {
      seenVersion = state.version();
      versionSeenMillis = nowMillis;
      unpreparedMillis = nowMillis;
    }
  }

  private Tally.Count count(HubState state, Current round, Traffic traffic) {
    return new Tally.Count(
        round.spec().round(), Budget.ageMillis(state, round, clock.instant()), traffic);
  }

  private Optional<HubEvent> advance(HubState state, Current round, long nowMillis) {
    AttemptId own = state.attemptAt(hub);
    Map<Integer, Report> joined = banks.in(state::attemptAt);
    Work<Result> work = effects.work(own);
    SortedMap<Integer, Standing> standings = new TreeMap<>();
    joined.forEach((bank, report) -> standings.put(bank, report.standing()));
    standings.put(
        hub,
        round.tenure() == tenure
            ? Standing.of(work, work instanceof Work.Done, effects.basis(own))
            : Standing.ORPHANED);
    Survey survey = new Survey(siteNames, state.attempts(), standings);
    Optional<String> refusal = refusal(round.spec(), survey, nowMillis);
    if (refusal.isPresent()) {
      return refuse(own, refusal.get());
    }
    if (work instanceof Work.Done<Result>(Result result)
        && survey.prepared()
        && survey.coherent()) {
      return publish(state.attempt(), round, result, joined);
    }
    Optional<Setback> setback = survey.setback().or(() -> unconfirmed(survey, nowMillis));
    if (setback.isPresent()) {
      return retry(state.attempt(), setback.get(), nowMillis);
    }
    if (work instanceof Work.Idle) {
      int since = state.attempts().since();
      banks.accounts(own.round()).ifPresent(n -> effects.start(round.spec(), own, since, n));
    }
    return Optional.empty();
  }

  private Optional<String> refusal(RoundSpec spec, Survey survey, long nowMillis) {
    List<Integer> out = banks.out(nowMillis);
    if (!out.isEmpty()) {
      return Optional.of(
          "cannot reach " + String.join(", ", out.stream().map(names::get).toList()));
    }
    // The banks' accounts are at least the vertices, so this stops only a round that is doomed.
    OptionalLong accounts = banks.accounts(spec.round());
    return survey
        .refusal()
        .or(() ->
            accounts.isEmpty() ? Optional.empty() : budget.excess(spec, accounts.getAsLong(), 0));
  }

  /** A site that began again has ended without sending something that another had taken before. */
  private Optional<Setback> unconfirmed(Survey survey, long nowMillis) {
    if (!survey.prepared() || !banks.unreachable(nowMillis).isEmpty()) {
      unpreparedMillis = nowMillis;
    }
    return nowMillis - unpreparedMillis < Timing.CONFIRMATION_MILLIS
        ? Optional.empty()
        : Optional.of(new Setback(List.of(), "a message that was used has not been sent again"));
  }

  private Optional<HubEvent> retry(AttemptId newest, Setback setback, long nowMillis) {
    if (newest.number() >= MOST_ATTEMPTS) {
      return refuse(
          newest, MOST_ATTEMPTS + " attempts failed, the last because " + setback.cause());
    }
    List<Integer> alone = setback.alone().isEmpty() ? null : setback.alone();
    return nowMillis - versionSeenMillis < Timing.ATTEMPT_GAP_MILLIS
        ? Optional.empty()
        : Optional.of(
            new HubEvent.Retried(
                newest.next(), alone, setback.cause(), tenure, effects.tally().traffic()));
  }

  private Optional<HubEvent> refuse(AttemptId attempt, String reason) {
    return Optional.of(new HubEvent.Refused(attempt.round(), reason, clock.instant()));
  }

  private Optional<HubEvent> publish(
      AttemptId attempt, Current round, Result result, Map<Integer, Report> prepared) {
    RoundSpec spec = round.spec();
    Map<String, Manifest.Cut> cuts = new LinkedHashMap<>();
    for (Map.Entry<Integer, Report> bank : prepared.entrySet()) {
      Manifest.Cut cut = Objects.requireNonNull(bank.getValue().cut());
      String name = names.get(bank.getKey());
      if (cut.position() != result.cutPositions().get(bank.getKey())) {
        return refuse(attempt, "the sparsifier of " + name + " is not from its cut");
      }
      cuts.put(name, cut);
    }
    long dueBytes = effects.unsentBytes() + budget.recoveryBytes(result.outcomeBytes());
    Optional<String> over = budget.excess(spec, result.vertices(), dueBytes);
    if (over.isPresent()) {
      return refuse(attempt, over.get());
    }
    Manifest manifest =
        new Manifest(
            spec.round(),
            spec.k(),
            spec.epsilon(),
            spec.seed(),
            spec.method().toString(),
            spec.groupSize(),
            spec.weights().toString(),
            result.vertices(),
            false,
            cuts,
            result.errors(),
            attempt.number(),
            budget.bytes(spec.boundBytes(result.vertices())),
            seconds(round.requestedAt(), clock.instant(), result.stageSeconds()),
            round.requestedAt(),
            null);
    Clustering clustering = new Clustering(manifest, result.files());
    return Optional.of(
        new HubEvent.Published(clustering, keptClusterings, effects.tally().traffic()));
  }

  /**
   * A bank that has gone silent, or cannot store the outcome, is not waited for. Its reads are
   * marked stale by now, and it will serve the clustering when it can.
   */
  private Optional<HubEvent> finish(HubState state, long nowMillis) {
    List<Integer> out = banks.out(nowMillis);
    boolean served =
        IntStream.range(0, names.size())
            .allMatch(bank -> out.contains(bank) || serves(bank, state.attempt()));
    boolean overdue = nowMillis - versionSeenMillis > Timing.SERVING_MILLIS;
    if (!(served || overdue) || effects.sharedVersion() < state.version()) {
      return Optional.empty();
    }
    Manifest manifest = state.clusterings().getLast().manifest();
    Instant now = clock.instant();
    Manifest.Seconds seconds = seconds(manifest.requestedAt(), now, manifest.seconds().stages());
    return Optional.of(
        new HubEvent.Finished(
            manifest.finished(budget.bytes(manifest.bytes().bound()), seconds, now)));
  }

  private boolean serves(int bank, AttemptId committed) {
    return banks.report(bank).filter(report -> report.served().equals(committed)).isPresent();
  }

  private static Manifest.Seconds seconds(Instant from, Instant to, Map<String, Double> stages) {
    return new Manifest.Seconds(Duration.between(from, to).toMillis() / 1000.0, stages);
  }

  private void direct(HubState state, long nowMillis) {
    Health health = health(state, nowMillis);
    Current round = state.current();
    Object gist = List.of(state.version(), health.unreachable());
    for (int bank = 0; bank < names.size(); bank++) {
      if (directives.get(bank).due(gist, nowMillis)) {
        effects.signal(
            bank,
            new Directive(
                state.version(),
                state.attemptAt(bank),
                state.attempts().since(),
                state.open().map(Current::spec).orElse(null),
                round == null ? null : count(state, round, Traffic.NONE),
                state.publishedAt(bank),
                commitFor(bank, state),
                health.stale(),
                health.unreachable()));
      }
    }
  }

  private Directive.@Nullable Commit commitFor(int bank, HubState state) {
    Optional<Report> report = banks.report(bank);
    if (report.isEmpty()) {
      return null;
    }
    Report has = report.get();
    return state
        .latest()
        .filter(c -> !c.attempt().equals(has.served()) || c.finished() != has.servedFinished())
        .map(c ->
            new Directive.Commit(
                c.manifest(),
                c.outcome(),
                effects.work(state.publishedAt(hub)) instanceof Work.Done))
        .orElse(null);
  }
}
