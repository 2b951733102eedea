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
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.Coordinator.Result;
import org.crosscut.protocol.control.HubState.Current;
import org.crosscut.protocol.control.Survey.Setback;

/** Decides the current round's next event at the hub: to try again, publish, refuse or end. */
final class Steering {
  private final Charter charter;
  private final long tenure;
  private final Banks banks;
  private final Budget budget;
  private final Treasury treasury;
  private final Effects<HubEvent, Result> effects;
  private final Coordinator.Errands errands;
  private final InstantSource clock;
  private final Spell allPrepared = new Spell();
  private final Spell allWaiting = new Spell();
  private boolean moving = true;
  private long seenVersion = -1;
  private long versionSeenMillis;

  Steering(
      Charter charter,
      long tenure,
      Banks banks,
      Budget budget,
      Treasury treasury,
      Effects<HubEvent, Result> effects,
      Coordinator.Errands errands,
      InstantSource clock) {
    this.charter = charter;
    this.tenure = tenure;
    this.banks = banks;
    this.budget = budget;
    this.treasury = treasury;
    this.effects = effects;
    this.errands = errands;
    this.clock = clock;
  }

  /** Notes when the state last changed, from which waits are timed. */
  void follow(HubState state, long nowMillis) {
    if (state.version() != seenVersion) {
      seenVersion = state.version();
      versionSeenMillis = nowMillis;
    }
  }

  /** Whether some site could go on without a message, when last surveyed. */
  boolean isMoving() {
    return moving;
  }

  /** For an open round. */
  Optional<HubEvent> advance(HubState state, Current round, long nowMillis) {
    Optional<Long> wanted = treasury.deal(state, round, nowMillis);
    RoundSpec spec = round.spec();
    int hub = spec.hub();
    AttemptId own = state.attemptAt(hub);
    Map<Integer, Report> joined = banks.in(spec, state::attemptAt);
    Work<Result> work = effects.work(own);
    SortedMap<Integer, Standing> standings = new TreeMap<>();
    joined.forEach((bank, report) -> standings.put(bank, report.standing()));
    standings.put(
        hub,
        round.tenure() == tenure
            ? Standing.of(work, work instanceof Work.Done, effects.basis(own))
            : Standing.ORPHANED);
    List<String> siteNames =
        Stream.concat(spec.banks().stream(), Stream.of(charter.hub().siteName())).toList();
    Survey survey = new Survey(siteNames, state.attempts(), standings);
    Optional<Setback> unconfirmed = unconfirmed(state, survey, nowMillis);
    moving = !survey.deadlocked();
    Optional<String> deadlock = deadlock(survey, nowMillis);
    Optional<String> refusal =
        spec.objection()
            .or(() -> errands.unloggedRefusal(own.round()))
            .or(() -> blame(banks.out(nowMillis), "cannot reach %s"))
            .or(() -> blame(banks.withOtherMembers(), "the members have changed at %s"))
            .or(survey::refusal)
            .or(() -> wanted.flatMap(bytes -> budget.overdraft(spec, bytes, deadlock.isEmpty())))
            .or(() ->
                Optional.of("the hub cannot write to its log").filter(_ -> treasury.isStuck()))
            .or(() -> laggards(spec, survey, nowMillis))
            .or(() -> deadlock);
    if (refusal.isPresent()) {
      return refuse(own, refusal.get());
    }
    if (work instanceof Work.Done<Result>(Result result)
        && survey.prepared()
        && survey.coherent()) {
      return switch (errands.custody(own, result.files())) {
        case STORED -> publish(state, round, result, joined, nowMillis);
        case AWAITED, STORING -> Optional.empty();
        case ABSENT ->
            retry(
                state.attempt(),
                new Setback(List.of(hub), "hub: its result is not on a majority of its disks"),
                nowMillis);
      };
    }
    Optional<Setback> setback = survey.setback().or(() -> unconfirmed);
    if (setback.isPresent()) {
      return retry(state.attempt(), setback.get(), nowMillis);
    }
    OptionalLong accounts = banks.accounts(own.round());
    if (work instanceof Work.Idle && accounts.isPresent()) {
      effects.start(spec, own, state.attempts().since(), accounts.getAsLong());
      errands.countVertices(spec);
    }
    return Optional.empty();
  }

  private Optional<String> blame(List<Integer> culprits, String reason) {
    return Optional.of(
            culprits.stream()
                .map(budget.circle().members()::nameOf)
                .collect(Collectors.joining(", ")))
        .filter(list -> !list.isEmpty())
        .map(reason::formatted);
  }

  /** Banks that answer but do not join, as when a disk is full. */
  private Optional<String> laggards(RoundSpec spec, Survey survey, long nowMillis) {
    return nowMillis - versionSeenMillis <= Timing.STORING_MILLIS
        ? Optional.empty()
        : blame(
            survey.absent().stream().map(spec::numberOf).toList(),
            "%s could not log the round, or store the one before; see its status");
  }

  /** A site that began again has ended without sending something that another had taken before. */
  private Optional<Setback> unconfirmed(HubState state, Survey survey, long nowMillis) {
    boolean waiting =
        survey.prepared()
            && banks.unreachable(state, nowMillis).isEmpty()
            && banks.areInTouch(nowMillis);
    return allPrepared.lasted(waiting, Timing.CONFIRMATION_MILLIS, nowMillis)
        ? Optional.of(new Setback(List.of(), "a message that was used has not been sent again"))
        : Optional.empty();
  }

  /** No known fault leads here. It keeps an unknown one from holding the round for good. */
  private Optional<String> deadlock(Survey survey, long nowMillis) {
    return allWaiting.lasted(survey.deadlocked(), Timing.DEADLOCK_MILLIS, nowMillis)
        ? Optional.of("every site waits for another (" + survey.stages() + ")")
        : Optional.empty();
  }

  /** It waits to hear every bank, since one may know of later attempts than a restored log does. */
  private Optional<HubEvent> retry(AttemptId newest, Setback setback, long nowMillis) {
    if (newest.number() >= Coordinator.MOST_ATTEMPTS) {
      return refuse(
          newest,
          Coordinator.MOST_ATTEMPTS + " attempts failed, the last because " + setback.cause());
    }
    List<Integer> alone = setback.alone().isEmpty() ? null : setback.alone();
    return nowMillis - versionSeenMillis < Timing.ATTEMPT_GAP_MILLIS || !banks.allHeard()
        ? Optional.empty()
        : Optional.of(
            new HubEvent.Retried(
                newest.next(), alone, setback.cause(), tenure, effects.tally().traffic()));
  }

  private Optional<HubEvent> refuse(AttemptId attempt, String reason) {
    long round = attempt.round();
    boolean sure = errands.followed(round) || banks.ruleOut(round);
    return Optional.of(new HubEvent.Refused(round, reason, clock.instant(), !sure));
  }

  private Optional<HubEvent> publish(
      HubState state, Current round, Result result, Map<Integer, Report> prepared, long nowMillis) {
    AttemptId attempt = state.attempt();
    RoundSpec spec = round.spec();
    Map<String, Manifest.Cut> cuts = new LinkedHashMap<>();
    for (Map.Entry<Integer, Report> bank : prepared.entrySet()) {
      Manifest.Cut cut = Objects.requireNonNull(bank.getValue().cut());
      String name = spec.banks().get(bank.getKey());
      if (cut.position() != result.cutPositions().get(bank.getKey())) {
        return refuse(attempt, "the sparsifier of " + name + " is not from its cut");
      }
      cuts.put(name, cut);
      // What it had queued when it last reported has come since.
      effects
          .tally()
          .sentAtLeast(spec.round(), spec.numberOf(bank.getKey()), bank.getValue().wantedBytes());
    }
    long dueBytes =
        effects.unsentBytes() + budget.recoveryBytes(result.outcomeBytes(), banks.haveStandby());
    Optional<String> over = budget.excess(spec, result.vertices(), dueBytes);
    if (over.isPresent()) {
      return refuse(attempt, over.get());
    }
    Manifest.Bytes bytes = budget.bytes(spec, spec.boundBytes(result.vertices()));
    Duration elapsed = budget.elapsed(state, round, clock.instant(), nowMillis);
    Clustering clustering = Clustering.of(round, attempt, result, cuts, bytes, elapsed);
    HubEvent.Published commit =
        new HubEvent.Published(clustering, charter.keptClusterings(), effects.tally().traffic());
    return Optional.of(new HubEvent.Offered(commit));
  }

  /** An offer that all banks have lost with their data can be withdrawn only by fencing them. */
  Optional<HubEvent> confirm(HubState state, RoundSpec spec) {
    long round = state.attempt().round();
    if (banks.newestLogged() == round) return Optional.of(new HubEvent.Confirmed(round));
    boolean lost =
        banks.allHeard()
            && banks.in(spec, state::attemptAt).values().stream()
                .allMatch(bank -> bank.cut() == null);
    return lost
        ? Optional.of(HubEvent.NewEpoch.claim(charter.hub(), state.epoch(), clock.instant()))
        : Optional.empty();
  }

  /**
   * A bank that has gone silent, or cannot store the outcome, is not waited for. Its reads are
   * marked stale by now, and it will serve the clustering when it can. So it is with a standby,
   * whose copy the round pays for.
   */
  Optional<HubEvent> finish(HubState state, Current round, long nowMillis) {
    List<Integer> out = banks.out(nowMillis);
    boolean served =
        round.spec().numbers().stream()
            .allMatch(bank -> out.contains(bank) || banks.serves(bank, state.attempt().round()));
    long patience = budget.isSpent(state) ? Timing.MARKED_MILLIS : Timing.STORING_MILLIS;
    boolean copied =
        !banks.haveStandby()
            || banks.sayOfStandby(
                other -> other.lost() || other.latest() >= state.attempt().round(), nowMillis)
            || nowMillis - versionSeenMillis > Timing.MARKED_MILLIS;
    if (!(served || nowMillis - versionSeenMillis > patience)
        || !copied
        || effects.sharedVersion() < state.version()) {
      return Optional.empty();
    }
    Clustering committed = state.clusterings().getLast();
    Manifest.Bytes bytes = budget.bytes(round.spec(), committed.manifest().bytes().bound());
    Instant now = clock.instant();
    Duration elapsed = budget.elapsed(state, round, now, nowMillis);
    return Optional.of(new HubEvent.Finished(committed.finishedWith(bytes, elapsed, now)));
  }
}
