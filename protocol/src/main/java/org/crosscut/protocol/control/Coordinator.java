package org.crosscut.protocol.control;

import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.HubState.Current;
import org.crosscut.protocol.control.Survey.Setback;
import org.jspecify.annotations.Nullable;

/** The publishing hub's side of the round: it decides when to try again, publish or refuse. */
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
      Manifest.@Nullable Solver solver,
      Map<String, Double> stageSeconds,
      long outcomeBytes,
      Stored files) {}

  /** The effects that only the hub has. No method blocks. */
  public interface Errands extends OutcomeFiles {
    /**
     * Whether an attempt's files are still on a majority of disks, as shown since it first asked.
     */
    Custody custody(AttemptId attempt, Stored files);

    /** Tells the tally the round's vertices, once the attempt just begun has heard of them. */
    void countVertices(RoundSpec spec);

    /**
     * Why the voters have given the round up while they could not write their log, if they have.
     */
    Optional<String> unloggedRefusal(long round);

    /** Names the latest overrule, at which the hub's log may have lost entries. */
    Optional<String> lastOverrule();

    /**
     * Whether voters have been running ever since the round was opened. If not, nothing tells the
     * hub's disks from a backup that was made in mid-round.
     */
    boolean followed(long round);
  }

  private final List<String> names;
  private final List<String> siteNames;
  private final int hub;
  private final long tenure;
  private final Charter charter;
  private final Effects<HubEvent, Result> effects;
  private final Errands errands;
  private final InstantSource clock;
  private final Banks banks;
  private final Budget budget;
  private final Purse<HubEvent> purse;
  private final Directives directives;
  private final Adoption adoption;
  private final Pacer proposals = new Pacer(Timing.PROPOSE_AGAIN_MILLIS);
  private final Map<Integer, Signal.Fetch> fetches = new TreeMap<>();
  private final Spell allPrepared = new Spell();
  private final Spell allWaiting = new Spell();

  private Grants grants;
  private long grantedRound;
  private Pace pace = Pace.USUAL;
  private boolean moving;
  private long seenVersion = -1;
  private long versionSeenMillis;

  Coordinator(
      Charter charter,
      long tenure,
      Effects<HubEvent, Result> effects,
      Errands errands,
      Adoption adoption,
      InstantSource clock,
      long nowMillis) {
    this.charter = charter;
    this.names = charter.banks();
    this.siteNames = Stream.concat(names.stream(), Stream.of(charter.hub().siteName())).toList();
    this.hub = names.size();
    this.tenure = tenure;
    this.effects = effects;
    this.errands = errands;
    this.adoption = adoption;
    this.clock = clock;
    this.banks = new Banks(names.size(), effects::millisSinceData, nowMillis);
    this.budget = new Budget(names, effects.tally());
    this.grants = new Grants(hub + 1);
    this.purse = new Purse<>(charter.site(), hub, effects, HubEvent.Spending::new);
    this.directives = new Directives(names.size(), banks, effects);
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
    Optional<HubEvent> event = catchUp(state, nowMillis);
    if (state.open().isEmpty()) grants = new Grants(hub + 1);
    if (round == null) {
      // Not at the commit: the outcome may still be on its way.
      effects.stop();
    } else if (event.isEmpty() && state.open().isPresent()) {
      follow(state, round, nowMillis);
      Optional<List<Grants.Need>> needs = needs(state, round);
      needs.ifPresent(bySite -> grants.deal(budget.room(round.spec()) - sentByStandby(), bySite));
      purse.spend(state, grants.allowance(hub), nowMillis);
      event = advance(state, round, wanted(needs, round), nowMillis);
    } else if (event.isEmpty()) {
      follow(state, round, nowMillis);
      purse.spend(state, Long.MAX_VALUE, nowMillis);
      event = state.offered().isPresent() ? confirm(state) : finish(state, nowMillis);
    }
    if (event.isPresent() && proposals.due(state.version(), nowMillis)) {
      effects.propose(event.get());
    }
    Tally.Count count = round == null ? null : count(state, round, Traffic.NONE, nowMillis);
    boolean mayHush = moving && state.open().isPresent();
    pace = round == null || count == null ? Pace.USUAL : budget.pace(round.spec(), count, mayHush);
    directives.send(state, health(state, nowMillis), count, grants::allowance, pace, nowMillis);
    if (!budget.isSpent(state)) {
      state.committed().ifPresent(latest -> supply(latest, state.open().isPresent()));
    }
    fetches.clear();
  }

  /**
   * What the log must learn from the banks, because its data was lost or another hub's turn ended.
   */
  private Optional<HubEvent> catchUp(HubState state, long nowMillis) {
    if (banks.haveStandby() && banks.areAhead(state)) {
      // What was lost may have been any part of an epoch, so it takes over from itself.
      return Optional.of(HubEvent.NewEpoch.claim(charter.hub(), state.epoch(), clock.instant()));
    }
    return banks
        .aheadOf(state, clock.instant())
        .or(() -> forgotten(state))
        .or(() -> adoption.step(state, banks.held(nowMillis), nowMillis))
        .or(() -> leftUnfinished(state));
  }

  /** A round that was committed by a hub that is gone ends once all banks serve it. */
  private Optional<HubEvent> leftUnfinished(HubState state) {
    return state
        .latest()
        .filter(last -> state.current() == null && !last.finished())
        .filter(last -> IntStream.range(0, hub).allMatch(bank -> banks.awaitsFigures(bank, last)))
        .map(last ->
            new Clustering(
                last.finishedWith(last.manifest().bytes(), clock.instant()), last.files()))
        .map(done -> new HubEvent.Adopted(done, state.publishedBy(), charter.keptClusterings()));
  }

  /** A round that is open from before an overrule may have ended in the entries that were lost. */
  private Optional<HubEvent> forgotten(HubState state) {
    return state
        .open()
        .filter(round -> !Optional.ofNullable(round.overrule()).equals(errands.lastOverrule()))
        .map(
            _ -> new HubEvent.CaughtUp(state.version(), 0, state.attempt(), clock.instant(), null));
  }

  /** Only the outcome may be fetched. The hub's other file, for audits, is not for banks. */
  private void supply(Clustering latest, boolean urgent) {
    fetches.forEach((bank, fetch) -> {
      if (fetch.outcome().equals(latest.outcome())) {
        errands.supply(bank, fetch, urgent);
      }
    });
  }

  /** A committed round that has no room for more handshakes ends without them, in silence. */
  @Override
  public boolean admitsBanks(HubState state) {
    return !budget.isSpent(state);
  }

  @Override
  public IntToLongFunction beatMillis() {
    return _ -> Timing.beatMillis(pace.isSparing());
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
    List<Integer> unreachable = banks.unreachable(state, nowMillis);
    boolean refused =
        state.mayHaveRefused()
            || state
                .open()
                .flatMap(round -> errands.unloggedRefusal(round.spec().round()))
                .isPresent();
    boolean behind =
        state.current() == null && banks.newestLogged() > state.latestAttempt().round();
    boolean mayOpen =
        state.current() == null
            && !behind
            && unreachable.isEmpty()
            && banks.reserve(state.nextRound());
    return new Health(
        refused || behind || !unreachable.isEmpty(),
        refused,
        state.current() == null && !state.ended().isEmpty()
            ? state.ended().getLast().refusal()
            : null,
        unreachable,
        stage(state),
        banks.sayOfStandby(Report.Standby::lost, nowMillis),
        mayOpen ? state.nextRound() : 0,
        false);
  }

  @Override
  public Reach reach(long nowMillis) {
    return banks.reach(nowMillis);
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
    long id = round.spec().round();
    effects.tally().learn(count(state, round, round.traffic(), nowMillis), nowMillis);
    purse.count(state);
    banks.accounts(id).ifPresent(accounts -> effects.tally().limitVertices(id, accounts));
    effects
        .tally()
        .vouch(id, banks.counting(id).values().stream().mapToLong(Report::vertices).sum());
    if (id != grantedRound) {
      grantedRound = id;
      grants = new Grants(hub + 1);
    }
    if (state.version() != seenVersion) {
      seenVersion = state.version();
      versionSeenMillis = nowMillis;
    }
  }

  private Tally.Count count(HubState state, Current round, Traffic traffic, long nowMillis) {
    long ageMillis = budget.ageMillis(state, round, clock.instant(), nowMillis);
    long id = round.spec().round();
    Tally tally = effects.tally();
    return new Tally.Count(id, ageMillis, traffic, tally.mostVertices(id), tally.leastVertices(id));
  }

  /** By site, unless a bank has yet to tell what its earlier leaders sent, as only it can. */
  private Optional<List<Grants.Need>> needs(HubState state, Current round) {
    Map<Integer, Report> told = banks.counting(round.spec().round());
    boolean firstLeader = state.attempt().number() == 1 && round.tenure() == tenure;
    if (!firstLeader && told.size() < hub) return Optional.empty();
    Traffic traffic = effects.tally().traffic();
    List<Grants.Need> needs = new ArrayList<>();
    for (int bank = 0; bank < hub; bank++) {
      needs.add(Grants.Need.of(traffic.sentBy(bank), told.get(bank)));
    }
    long sent = traffic.sentBy(charter.site());
    needs.add(
        new Grants.Need(
            sent, sent + effects.unsentBytes(), OptionalLong.of(grants.allowance(hub))));
    return Optional.of(needs);
  }

  /** What all sites have sent or queued, once some bank has told for which vertices it did. */
  private Optional<Long> wanted(Optional<List<Grants.Need>> needs, Current round) {
    if (needs.isEmpty() && !banks.counting(round.spec().round()).isEmpty()) {
      return Optional.of(effects.tally().traffic().total());
    }
    return needs.map(all -> all.stream().mapToLong(Grants.Need::wanted).sum() + sentByStandby());
  }

  /** As the banks have counted it. It sends only signals, and so needs no allowance. */
  private long sentByStandby() {
    return effects.tally().traffic().sentBy(charter.siteOf(charter.hub().other()));
  }

  private Optional<HubEvent> advance(
      HubState state, Current round, Optional<Long> wanted, long nowMillis) {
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
    Optional<Setback> unconfirmed = unconfirmed(state, survey, nowMillis);
    moving = !survey.deadlocked();
    Optional<String> deadlock = deadlock(survey, nowMillis);
    Optional<String> refusal =
        errands
            .unloggedRefusal(own.round())
            .or(() -> blame(banks.out(nowMillis), "cannot reach %s"))
            .or(survey::refusal)
            .or(() ->
                wanted.flatMap(bytes -> budget.overdraft(round.spec(), bytes, deadlock.isEmpty())))
            .or(() -> Optional.of("the hub cannot write to its log").filter(_ -> purse.isStuck()))
            .or(() -> laggards(survey, nowMillis))
            .or(() -> deadlock);
    if (refusal.isPresent()) {
      return refuse(own, refusal.get());
    }
    if (work instanceof Work.Done<Result>(Result result)
        && survey.prepared()
        && survey.coherent()) {
      return switch (errands.custody(own, result.files())) {
        case STORED -> publish(state.attempt(), round, result, joined);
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
      effects.start(round.spec(), own, state.attempts().since(), accounts.getAsLong());
      errands.countVertices(round.spec());
    }
    return Optional.empty();
  }

  private Optional<String> blame(List<Integer> culprits, String reason) {
    return Optional.of(culprits.stream().map(names::get).collect(Collectors.joining(", ")))
        .filter(list -> !list.isEmpty())
        .map(reason::formatted);
  }

  /** Banks that answer but do not join, as when a disk is full. */
  private Optional<String> laggards(Survey survey, long nowMillis) {
    return nowMillis - versionSeenMillis <= Timing.STORING_MILLIS
        ? Optional.empty()
        : blame(
            survey.absent(), "%s could not log the round, or store the one before; see its status");
  }

  /** A site that began again has ended without sending something that another had taken before. */
  private Optional<Setback> unconfirmed(HubState state, Survey survey, long nowMillis) {
    boolean waiting = survey.prepared() && banks.unreachable(state, nowMillis).isEmpty();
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
    if (newest.number() >= MOST_ATTEMPTS) {
      return refuse(
          newest, MOST_ATTEMPTS + " attempts failed, the last because " + setback.cause());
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
      // What it had queued when it last reported has come since.
      effects.tally().sentAtLeast(spec.round(), bank.getKey(), bank.getValue().wantedBytes());
    }
    long dueBytes =
        effects.unsentBytes() + budget.recoveryBytes(result.outcomeBytes(), banks.haveStandby());
    Optional<String> over = budget.excess(spec, result.vertices(), dueBytes);
    if (over.isPresent()) {
      return refuse(attempt, over.get());
    }
    Manifest.Bytes bytes = budget.bytes(spec.boundBytes(result.vertices()));
    Clustering clustering = Clustering.of(round, attempt, result, cuts, bytes, clock.instant());
    HubEvent.Published commit =
        new HubEvent.Published(clustering, charter.keptClusterings(), effects.tally().traffic());
    return Optional.of(banks.haveStandby() ? new HubEvent.Offered(commit) : commit);
  }

  /** An offer that all banks have lost with their data can be withdrawn only by fencing them. */
  private Optional<HubEvent> confirm(HubState state) {
    long round = state.attempt().round();
    if (banks.newestLogged() == round) return Optional.of(new HubEvent.Confirmed(round));
    boolean lost =
        banks.allHeard()
            && banks.in(state::attemptAt).values().stream().allMatch(bank -> bank.cut() == null);
    return lost
        ? Optional.of(HubEvent.NewEpoch.claim(charter.hub(), state.epoch(), clock.instant()))
        : Optional.empty();
  }

  /**
   * A bank that has gone silent, or cannot store the outcome, is not waited for. Its reads are
   * marked stale by now, and it will serve the clustering when it can. So it is with a standby,
   * whose copy the round pays for.
   */
  private Optional<HubEvent> finish(HubState state, long nowMillis) {
    List<Integer> out = banks.out(nowMillis);
    boolean served =
        IntStream.range(0, hub)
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
    Manifest.Bytes bytes = budget.bytes(committed.manifest().bytes().bound());
    return Optional.of(new HubEvent.Finished(committed.finishedWith(bytes, clock.instant())));
  }
}
