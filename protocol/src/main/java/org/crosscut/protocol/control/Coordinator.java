package org.crosscut.protocol.control;

import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import org.crosscut.protocol.Manifest;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.HubState.Current;
import org.crosscut.protocol.members.Agenda;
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

    /** Whether the hub's keys, which outlast its log, list the bank as one that has left. */
    default boolean hasLeft(String bank) {
      return false;
    }
  }

  private final Effects<HubEvent, Result> effects;
  private final int site;
  private final Errands errands;
  private final Banks banks;
  private final Budget budget;
  private final Recovery recovery;
  private final Treasury treasury;
  private final Steering steering;
  private final Directives directives;
  private final Pacer proposals = new Pacer(Timing.PROPOSE_AGAIN_MILLIS);
  private final Pacer hearings = new Pacer(Timing.PROPOSE_AGAIN_MILLIS);
  private final Map<Integer, Signal.Fetch> fetches = new TreeMap<>();
  private Pace pace = Pace.USUAL;

  Coordinator(
      Charter charter,
      long tenure,
      HubState state,
      Effects<HubEvent, Result> effects,
      Errands errands,
      Adoption adoption,
      Registrar registrar,
      Echoes echoes,
      InstantSource clock,
      long nowMillis) {
    Circle circle = new Circle(charter.configured());
    circle.follow(state);
    this.effects = effects;
    this.site = charter.site();
    this.errands = errands;
    this.banks = new Banks(circle, echoes, effects::millisSinceData, nowMillis);
    this.budget = new Budget(circle, effects.tally());
    this.recovery = new Recovery(charter, circle, banks, adoption, errands, clock, new Spell());
    this.treasury = new Treasury(charter, tenure, banks, budget, effects, clock);
    this.steering = new Steering(charter, tenure, banks, budget, treasury, effects, errands, clock);
    this.directives = new Directives(circle, banks, registrar, echoes, effects);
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
    banks.follow(state, nowMillis);
    steering.follow(state, nowMillis);
    Current round = state.current();
    Optional<HubEvent> event = recovery.catchUp(state, nowMillis);
    if (round == null) {
      // Not at the commit: the outcome may still be on its way.
      effects.stop();
    } else if (event.isEmpty() && state.open().isPresent()) {
      event = steering.advance(state, round, nowMillis);
    } else if (event.isEmpty()) {
      treasury.release(state, round, nowMillis);
      event =
          state.offered().isPresent()
              ? steering.confirm(state, round.spec())
              : steering.finish(state, round, nowMillis);
    }
    if (event.isPresent() && proposals.due(state.version(), nowMillis)) {
      effects.propose(event.get());
    }
    long taken = banks.newestTaken();
    if (!state.isHeard(taken) && !banks.areAhead(state) && hearings.due(taken, nowMillis))
      effects.propose(new HubEvent.Heard(taken));
    Tally.Count count =
        round == null ? null : treasury.count(state, round, Traffic.NONE, nowMillis);

    pace =
        round == null || count == null
            ? Pace.USUAL
            : budget.pace(round.spec(), count, state.open().isPresent(), steering.isMoving());
    directives.send(
        state,
        health(state, nowMillis),
        count,
        place -> treasury.allowance(state, place),
        pace,
        nowMillis);
    if (!budget.isSpent(state)) {
      state.committed().ifPresent(latest -> supply(latest, state.open().isPresent()));
    }
    fetches.clear();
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
    banks.follow(state, nowMillis);
    List<Integer> unreachable = banks.unreachable(state, nowMillis);
    boolean refused =
        state.mayHaveRefused()
            || state
                .open()
                .flatMap(round -> errands.unloggedRefusal(round.spec().round()))
                .isPresent();
    boolean behind =
        state.current() == null && banks.newestLogged() > state.latestAttempt().round();
    List<Integer> awaited =
        state.current() == null ? banks.yetToReserve(state.nextRound()) : List.of();
    boolean mayOpen =
        state.current() == null && !behind && unreachable.isEmpty() && awaited.isEmpty();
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
        false,
        List.of(),
        Agenda.NONE,
        false,
        awaited);
  }

  @Override
  public CommonLevel commonLevel(HubState state) {
    return banks.commonLevel(effects.level(), state);
  }

  @Override
  public Optional<Outlook> outlook(HubState state, long nowMillis) {
    Outlook.Site own = new Outlook.Site(stage(state), false, 0, effects.level());
    Current round = state.current();
    long room =
        round == null
            ? 0
            : budget.room(round.spec()) - effects.tally().traffic().total() - effects.unsentBytes();
    return Optional.of(Outlook.of(state, budget.circle(), banks, pace, site, own, room, nowMillis));
  }

  @Override
  public Reach reach(long nowMillis) {
    return banks.reach(nowMillis);
  }

  private String stage(HubState state) {
    Current round = state.current();
    if (round == null) {
      return "";
    }
    return switch (effects.work(state.attemptAt(round.spec().hub()))) {
      case Work.Running<?>(String stage) -> stage;
      case Work.Idle<?> _ when state.open().isPresent() -> "cutting";
      case Work.Lost<?> _ -> "starting again";
      default -> "publishing";
    };
  }
}
