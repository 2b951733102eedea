package org.crosscut.protocol.control;

import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.members.Motion;
import org.crosscut.protocol.members.Stance;
import org.jspecify.annotations.Nullable;

/** A bank leader's side of the round: it brings the bank into line with the newest directive. */
public final class Participant implements Decider<BankState> {

  /** What a bank's computation yields. The cut's amount is exact. */
  public record Result(Manifest.Cut cut, Stored files) {}

  /** Where the bank keeps what the hub has concluded. No method blocks. */
  public interface Outcomes extends OutcomeFiles {
    /** Stores the outcome of the attempt that has just begun, whenever it comes. */
    void expect();
  }

  /** How banks come to keep the same currency. No method blocks. */
  public interface Currency {
    /** This bank's code, if it has one. */
    @Nullable String own();

    /** The code of a batch that waits for this bank to have one. */
    @Nullable String wanted();

    /** Takes the hub's answer to that. */
    void granted(String code);

    void heard(int bank, @Nullable String code);

    /** Why this bank's amounts cannot be added to another's, if they cannot. */
    Optional<String> clash();
  }

  private static final int HUB = Hubs.PUBLISHER;

  private final int bank;
  private final Circle circle;
  private final Delegate delegate;
  private final long tenure;
  private final Charter charter;
  private final Effects<BankEvent, Result> effects;
  private final Outcomes outcomes;
  private final LongUnaryOperator accountsAtCut;
  private final Hubs hubs;
  private final Hearing hearing;
  private final Pacer proposals = new Pacer(Timing.PROPOSE_AGAIN_MILLIS);
  private final Reports reports;
  private final Purse<BankEvent> purse;
  private final Pings pings;
  private final Farewells farewells;
  private final Pacer claims = new Pacer(CurrencyUmpire.CLAIM_MILLIS);
  private final Download download = new Download();
  private @Nullable Directive directive;
  private Directive.@Nullable Commit commit;
  private @Nullable String lackedOutcome;
  private @Nullable Currency currency;
  private @Nullable Witness witness;
  private boolean hubIsOut;
  private long loggedMillis;
  private long obeyedEpoch;
  private Fence calledFor = Fence.NONE;

  /** {@code accountsAtCut} gives the number of accounts known at an open round's cut. */
  public Participant(
      Charter charter,
      long tenure,
      BankState state,
      Effects<BankEvent, Result> effects,
      Outcomes outcomes,
      LongUnaryOperator accountsAtCut,
      long nowMillis) {

    this.bank = charter.site();
    this.circle = new Circle(charter.configured());
    circle.follow(state);
    this.delegate = new Delegate(charter, tenure, circle, effects);
    this.tenure = tenure;
    this.charter = charter;
    this.effects = effects;
    this.outcomes = outcomes;
    this.accountsAtCut = accountsAtCut;
    this.hubs = new Hubs(charter, effects, outcomes, nowMillis);
    this.hearing = new Hearing(nowMillis);
    this.pings = new Pings(bank, circle, effects, hearing);
    this.reports = new Reports(bank, circle, pings, tenure, effects, hubs, hearing, accountsAtCut);
    this.farewells = new Farewells(effects);
    this.purse = new Purse<>(bank, circle, effects, BankEvent.Spending::new);
  }

  /** Has the pings between banks carry their currencies. */
  public Participant sharing(Currency shared) {
    currency = shared;
    return this;
  }

  /** Has the other sites be {@linkplain Witness witnesses} of the bank's log, and it of theirs. */
  public Participant witnessed(Witness.Marks marks, Witness.Book book) {
    witness = new Witness(marks, book, effects::signal);
    return this;
  }

  @Override
  public void hear(int site, Signal message, long nowMillis) {
    if (!HubSite.isHub(site)) {
      if (!circle.has(site)) return;
      hearing.heard(site, 0, nowMillis);
      if (witness != null) witness.hear(site, message, nowMillis);
      if (message instanceof Signal.Ping ping) {
        pings.hear(site, ping);
        if (currency != null) currency.heard(site, ping.currency());
      }
      return;
    }
    hubs.hear(site, message, nowMillis);
    if (witness != null) witness.hear(site, message, nowMillis);
    if (message instanceof Signal.Members letter) delegate.hear(site, letter);
    dropFencedDirective();
    if (site == hubs.publisher()) hearPublisher(message, nowMillis);
  }

  @Override
  public void knocked(int site) {
    if (HubSite.isHub(site) && !circle.has(bank)) farewells.knocked(site);
  }

  private void hearPublisher(Signal message, long nowMillis) {

    if (message instanceof Signal.Call call) {
      if (call.epoch() == hubs.epoch() && directive == null) {
        hearing.heard(HUB, 0, nowMillis);
        delegate.obey(call.members(), call.agenda());
        if (call.taken() != null) calledFor = new Fence(call.epoch(), call.taken());
      }
    } else if (message instanceof Signal.Claim answer) {
      if (currency != null && answer.kept() != null) {
        currency.granted(answer.kept());
      }
    } else if (message instanceof Signal.Piece piece) {
      download.accept(piece).ifPresent(outcomes::store);
    } else if (message instanceof Signal.Lacking(String outcome)) {
      lackedOutcome = outcome;
    } else if (message instanceof Directive heard && heard.fence().epoch() == hubs.epoch()) {
      if (directive == null || heard.version() >= directive.version()) {
        hearing.heard(HUB, heard.deafMillis(), nowMillis);
        if (directive == null || !directive.published().equals(heard.published())) commit = null;
        directive = heard;
        delegate.obey(heard.members(), heard.agenda());
        effects.tally().learn(heard.count(), nowMillis);
      }
      // In a crowd few directives have it, so one that was overtaken counts too.
      if (heard.commit() != null && heard.published().equals(directive.published()))
        commit = heard.commit();
    }
  }

  private void follow(BankState state, long nowMillis) {
    circle.follow(state).forEach(newcomer -> hearing.expect(newcomer, nowMillis));
    hubs.learn(state.epoch());
    dropFencedDirective();
  }

  private void dropFencedDirective() {
    if (obeyedEpoch < hubs.epoch()) {
      obeyedEpoch = hubs.epoch();
      delegate.obey(null, null);
    }
    if (directive != null && directive.fence().epoch() < hubs.epoch()) {
      directive = null;
      effects.stop();
    }
  }

  @Override
  public void step(BankState state, long nowMillis) {
    follow(state, nowMillis);
    hubIsOut = hearing.silentMillis(HUB, nowMillis) > Timing.OUTAGE_MILLIS;
    if (!circle.has(bank)) {
      withdraw(state, nowMillis);
      return;
    }
    delegate.step(state, nowMillis);
    if (witness != null) {
      if (charter.standby()) witness.expect(hubs.other(), nowMillis);
      witness.compare(state, hubs.publisher(), nowMillis);
    }
    purse.count(state);
    purse.spend(state, directive == null ? 0 : directive.allowance(), nowMillis);
    if (hubs.epoch() > state.epoch()) {
      BankEvent fenced = new BankEvent.Fenced(new Fence(hubs.epoch(), 0));
      // A hub that hears of the fence must hear of all that the other hub has changed.
      if (!delegate.isLogging() && proposals.due(fenced, nowMillis)) effects.propose(fenced);
    } else if (directive != null) {
      compute(state, directive, nowMillis);
      Optional<BankEvent> event = nextEvent(state, directive);
      if (event.isPresent() && proposals.due(event.get(), nowMillis)) {
        effects.propose(event.get());
      }
      if (event.filter(BankEvent.Prepared.class::isInstance).isEmpty()) {
        loggedMillis = nowMillis;
      }
    } else {
      // A takeover may be waiting for this bank's word.
      Optional<BankEvent> next =
          state.isRaisedBy(calledFor)
              ? Optional.of(new BankEvent.Fenced(calledFor))
              : reckoning(state);
      next.filter(event -> proposals.due(event, nowMillis)).ifPresent(effects::propose);
    }
    if (witness != null) {
      witness.step(
          state, hubs.publisher(), hearing.unreachable(HUB, nowMillis), pings::rests, nowMillis);
    }
    String code = currency == null ? null : currency.own();
    pings.step(directive, code, witness != null, nowMillis);
    Stance stance =
        delegate.stance(
            isInDoubt(state) ? List.of() : state.register().motions(),
            hubs.seconds(circle.edition(), nowMillis));
    reports.send(state, standing(state, nowMillis), stance, directive, nowMillis);
    hubs.supply(state);
    hubs.answer(state, stance, () -> health(state, nowMillis), code, witness, nowMillis);
    if (currency != null) {
      String trouble = state.unacceptedLoss().isPresent() ? "lost_data" : "currency";
      Signal.Claim claim =
          new Signal.Claim(
              currency.own(), currency.wanted(), objection(state).isPresent() ? trouble : null);
      // It is news to a hub that has just been reached, and one that waits asks more often.
      long again = claim.wanted() == null ? 0 : nowMillis / Timing.HEARTBEAT_MILLIS;
      // A new leader of the hub either lacks some bank, or begins a new attempt.
      Directive sparing = directive != null && directive.sparing() ? directive : null;
      long restMillis =
          sparing != null && sparing.unreachable().isEmpty() ? Timing.STORING_MILLIS : 0;
      Object gist =
          List.of(claim, directive == null, again, sparing == null ? 0 : sparing.version());
      if (claims.due(gist, restMillis, nowMillis)) {
        hubs.tell(claim);
      }
    }
  }

  /** A bank that has left frees its cut, and says no more than that it has left. */
  private void withdraw(BankState state, long nowMillis) {
    effects.stop();
    farewells.answer(new Signal.Members(circle.members(), null, state.fence().taken()), nowMillis);
    BankEvent closed = new BankEvent.Closed(state.attempt().round(), AttemptId.NONE);
    if (state.open() && proposals.due(closed, nowMillis)) effects.propose(closed);
  }

  /**
   * After the commit nothing can refuse a round for its bytes, and no bank needs another. A leader
   * that finds labels prepared cannot yet know that there was no commit, and has nothing to send.
   * But traces do not wait for a hub that is out, and the budget keeps room for a new leader.
   */
  @Override
  public boolean admitsBanks(BankState state) {
    boolean mayBeCommitted =
        state.publishing() || (state.prepared() != null && state.tenure() != tenure);
    // One that has left opens no session, and must still hear a hub that does not know it.
    return !mayBeCommitted
        || hubIsOut
        || !circle.has(bank)
        || (directive != null && directive.count() == null);
  }

  @Override
  public IntToLongFunction beatMillis() {
    long millis = Timing.beatMillis(directive != null && directive.sparing());
    return site ->
        site == hubs.other() ? Timing.STANDBY_MILLIS : pings.rests(site) ? Long.MAX_VALUE : millis;
  }

  @Override
  public Silence silence(long nowMillis) {
    return reports.silenceOfPeers(nowMillis);
  }

  @Override
  public void inherit(Silence silence, long nowMillis) {
    hearing.inherit(silence, nowMillis);
  }

  @Override
  public Health health(BankState state, long nowMillis) {
    follow(state, nowMillis);
    if (!circle.has(bank)) return Health.DEPARTED;
    TreeSet<Integer> unreachable = new TreeSet<>(reports.silentBanks(nowMillis).keySet());
    boolean behind = true;
    boolean refused = false;
    String stage = "";
    if (hearing.unreachable(HUB, nowMillis)) {
      unreachable.add(hubs.publisher());
    } else if (directive != null) {
      unreachable.addAll(directive.unreachable());
      unreachable.remove(bank);
      refused = directive.stale() && directive.unreachable().isEmpty();
      behind =
          directive.stale()
              || !reports.isFresh(directive, nowMillis)
              || directive.published().round() > state.latestAttempt().round();
      // A bank that is cut off cannot know that its round is still running.
      stage = effects.work(state.attempt()) instanceof Work.Running<?>(String s) ? s : "";
    }
    behind |= !state.register().introduced();
    behind |= pings.inDoubt() || (witness != null && !witness.hasSealed());
    Report.Standby standby = hubs.sighting(nowMillis);
    boolean disagrees =
        delegate.disagrees(directive != null && !hearing.unreachable(HUB, nowMillis), nowMillis);
    return new Health(
        behind || disagrees || !unreachable.isEmpty(),
        refused,
        refused && directive != null ? directive.refusal() : null,
        List.copyOf(unreachable),
        stage,
        standby != null && standby.lost(),
        0,
        false,
        disagrees ? List.of(hubs.publisher()) : List.of(),
        delegate.agenda());
  }

  @Override
  public Reach reach(long nowMillis) {
    if (!circle.has(bank)) return new Reach(List.of(), false);
    List<Integer> watched = Stream.concat(pings.watched().stream(), Stream.of(HUB)).toList();
    List<Integer> silent =
        watched.stream()
            .filter(site -> hearing.isSilent(site, hubs::millisSinceData, nowMillis))
            .toList();
    return new Reach(
        silent.stream()
            .filter(site -> isHeardByOthers(site, nowMillis))
            .map(site -> site == HUB ? hubs.publisher() : site)
            .toList(),
        silent.size() == watched.size());
  }

  private boolean isHeardByOthers(int site, long nowMillis) {
    if (site == HUB) {
      return pings.hearingTheHub().anyMatch(peer -> !hearing.unreachable(peer, nowMillis));
    }
    // While a round is being published, banks do not call each other.
    return directive != null
        && !hearing.unreachable(HUB, nowMillis)
        && (directive.running() != null || directive.count() == null)
        && !directive.misses(site);
  }

  private void compute(BankState state, Directive wanted, long nowMillis) {
    RoundSpec spec = wanted.running();
    if (state.owes(wanted.published())) {
      obtainOutcome(nowMillis);
    } else if (spec == null || !state.open()) {
      effects.stop();
      outcomes.forget();
    } else if (state.tenure() == tenure
        && state.attempt().equals(wanted.attempt())
        && state.prepared() == null
        && objection(state).isEmpty()
        && effects.work(state.attempt()) instanceof Work.Idle) {
      effects.start(spec, state.attempt(), wanted.since(), accountsAtCut.applyAsLong(spec.round()));
      outcomes.expect();
    }
  }

  /** The computation delivers the outcome only if it is still there at both ends. */
  private void obtainOutcome(long nowMillis) {
    if (commit == null) {
      return;
    }
    Custody custody = outcomes.custody(commit.outcome());
    if (custody == Custody.ABSENT || (custody == Custody.AWAITED && !commit.onItsWay())) {
      download.request(commit.outcome(), nowMillis).ifPresent(hubs::tell);
    }
  }

  private Optional<BankEvent> nextEvent(BankState state, Directive wanted) {
    Optional<Directive.Commit> told = Optional.ofNullable(commit);
    if (state.owes(wanted.published())) {
      return told.filter(c ->
              outcomes.custody(c.outcome()) == Custody.STORED || c.outcome().equals(lackedOutcome))
          .map(c -> served(c, wanted));
    }
    if (state.missed(wanted.lastCut())) {
      return Optional.of(afterWithdrawals(state, new BankEvent.Missed(wanted.lastCut())));
    }
    long round = state.attempt().round();
    long newest = wanted.attempt().round();
    if (state.open() && (newest > round || (newest == round && wanted.running() == null))) {
      // The log must first note its doubt of the round: a bank that has left may serve it.
      if (state.prepared() != null && delegate.lacksAChange()) return Optional.empty();
      return Optional.of(new BankEvent.Closed(round, wanted.published()));
    }
    if (wanted.running() == null && state.isRaisedBy(wanted.fence())) {
      return Optional.of(new BankEvent.Fenced(wanted.fence()));
    }
    Optional<BankEvent> reckoning = reckoning(state);
    if (reckoning.isPresent() || isInDoubt(state)) return reckoning;
    if (wanted.running() != null
        && delegate.agrees()
        && wanted.attempt().isAfter(state.attempt())) {
      return Optional.of(
          new BankEvent.Joined(
              wanted.attempt(),
              tenure,
              wanted.requestedAt(),
              wanted.fence().epoch(),
              wanted.key()));
    }
    if (state.open()
        && state.prepared() == null
        && effects.work(state.attempt()) instanceof Work.Done<Result>(Result result)) {
      return Optional.of(new BankEvent.Prepared(state.attempt(), result));
    }
    return told.filter(c ->
            c.manifest().finishedAt() != null && c.manifest().id() == state.latestAttempt().round())
        .filter(_ -> !state.clusterings().getLast().finished())
        .map(c -> served(c, wanted));
  }

  /** Whether the log may be an old copy, and has yet to say so. */
  private boolean isInDoubt(BankState state) {
    return (witness != null && !witness.isSettled())
        || (directive != null && state.missed(directive.lastCut()));
  }

  /** What the log must learn of its own past. It first learns of the members that it had missed. */
  private Optional<BankEvent> reckoning(BankState state) {
    if (!delegate.agrees()) return Optional.empty();
    boolean certain = delegate.agenda().provisional() == null;
    boolean noted = state.register().provisional() != null;
    if (!state.register().introduced() || (noted && certain))
      return Optional.of(new BankEvent.Introduced());
    if (witness == null || witness.isSettled()) return Optional.empty();
    // The loss cannot wait for the hub to hear all banks: this one may have to remove some first.
    boolean mustNote = !certain && !noted;
    return witness
        .loss(state)
        .map(loss -> mustNote ? new BankEvent.Provisional() : afterWithdrawals(state, loss));
  }

  /** The admin may have withdrawn any motion in the entries that were lost. */
  private static BankEvent afterWithdrawals(BankState state, BankEvent loss) {
    List<Motion> motions = state.register().motions();
    return motions.isEmpty() ? loss : new BankEvent.Withdrawn(motions.getFirst().name());
  }

  private BankEvent served(Directive.Commit commit, Directive wanted) {
    return new BankEvent.Served(
        commit.manifest(),
        charter.keptClusterings(),
        commit.outcome(),
        wanted.published(),
        commit.by(),
        wanted.fence().epoch());
  }

  /** Why the bank's data would make any clustering wrong. */
  private Optional<String> objection(BankState state) {
    return state
        .unacceptedLoss()
        .map(BankState.Loss::detail)
        .or(() -> Optional.ofNullable(currency).flatMap(Currency::clash));
  }

  private Standing standing(BankState state, long nowMillis) {
    if (!state.open()) {
      return Standing.CLOSED;
    }
    Optional<String> objection = objection(state);
    if (objection.isPresent()) {
      return Standing.refused(objection.get());
    }
    AttemptId attempt = state.attempt();
    if (purse.isStuck()
        || (effects.work(attempt) instanceof Work.Done
            && nowMillis - loggedMillis > Timing.STORING_MILLIS)) {
      return Standing.refused("it cannot write to its log; see its status");
    }
    return state.tenure() == tenure
        ? Standing.of(effects.work(attempt), state.prepared() != null, effects.basis(attempt))
        : Standing.ORPHANED;
  }
}
