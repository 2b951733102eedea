package org.crosscut.protocol.control;

import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosscut.protocol.control.Ballot.Change;
import org.crosscut.protocol.control.Stances.Heard;
import org.crosscut.protocol.members.Agenda;
import org.crosscut.protocol.members.Membership;
import org.crosscut.protocol.members.Pledge;
import org.jspecify.annotations.Nullable;

/**
 * A hub leader's part in changes of the members. It counts the banks' motions, and brings every
 * site's membership up to the others'.
 *
 * <p>Once a change seems carried, each of its movers must confirm it in a new <em>poll</em>. So all
 * their words stood at one moment, when that poll began.
 *
 * <p>A change takes effect in the log of one bank, the <em>clerk</em>, and a hub logs only what
 * some bank has. So a hub that is lost, restored or replaced takes no decision with it. All
 * admissions have the same clerk, whose log gives each number once. The movers first log a {@link
 * Pledge} that names the clerk, since no bank can be removed without one of them.
 */
final class Registrar {
  /** A membership may have 256 certificates, so it is not sent with each heartbeat. */
  private static final long AGAIN_MILLIS = 3000;

  /** {@code changes} are those that it may still decide. */
  private record Poll(long id, List<Change> changes, long endsMillis) {
    boolean isAnswered(Heard heard) {
      Long named = heard.stance().confirms();
      return named != null && named == id;
    }
  }

  private final Circle circle;
  private final Stances stances;
  private final Mandate mandate;
  private final Effects<HubEvent, ?> effects;
  private final Coordinator.Errands errands;
  private final InstantSource clock;
  private final Map<Integer, Pacer> letters = new HashMap<>();
  private final Pacer proposals = new Pacer(Timing.PROPOSE_AGAIN_MILLIS);
  private final Spell discord = new Spell();
  private final Spell shrinking = new Spell();

  /** By clerk, what it was sent and may have logged. */
  private final Map<Integer, Change> entrusted = new HashMap<>();

  private Membership known;
  private long taken;
  private long lastPoll;
  private long decided;
  private @Nullable Poll poll;
  private Agenda agenda = Agenda.NONE;
  private boolean provisional;

  /** The pledges for which the poll's change waits. */
  private @Nullable List<Pledge> asked;

  Registrar(
      Charter charter,
      long tenure,
      Effects<HubEvent, ?> effects,
      Coordinator.Errands errands,
      InstantSource clock) {
    this.circle = new Circle(charter.configured());
    this.stances = new Stances(circle);
    this.mandate = new Mandate(charter, circle, stances, effects, errands, clock);
    this.effects = effects;
    this.errands = errands;
    this.clock = clock;
    this.known = charter.configured();
    this.lastPoll = tenure * 1_000_003;
  }

  void follow(HubState state) {
    Membership.Edition before = circle.edition();
    circle.follow(state);
    taken = Math.max(taken, Objects.requireNonNullElse(state.office().taken(), 0L));
    if (!before.equals(circle.edition())) {
      entrusted.clear();
      poll = null;
      agenda = Agenda.NONE;
    }
  }

  Circle circle() {
    return circle;
  }

  void hear(int bank, Heard heard) {
    taken = Math.max(taken, heard.fence().taken());
    if (heard.stance().rivalled() == null) stances.hear(bank, heard);
  }

  /** Takes what a bank has logged. */
  void learn(Signal.Members logged) {
    known = circle.members().merged(known).merged(logged.members());
    taken = Math.max(taken, logged.taken());
  }

  /** The members, as it tells them to a bank. */
  Signal.Members letter() {
    return new Signal.Members(circle.members(), null, taken);
  }

  Agenda agenda() {
    return agenda;
  }

  /** As it goes with a heartbeat. That it is no longer provisional can wait for the next. */
  @Nullable Agenda toldAgenda() {
    return (provisional ? agenda.asProvisional() : agenda).unlessEmpty();
  }

  boolean vouches(HubState state) {
    return mandate.vouches(state);
  }

  /** An empty log cannot tell a new consortium from an old one until it has heard a bank. */
  boolean mayLackAClustering(HubState state, long nowMillis) {
    return stances.where(_ -> true).isEmpty()
        ? !mandate.isWhole(state)
        : !stances
            .inReach(
                nowMillis,
                heard -> heard.latest() > state.committed().map(c -> c.manifest().id()).orElse(0L))
            .isEmpty();
  }

  void step(HubState state, long nowMillis) {
    // A hub opens a round only once it has heard all members.
    provisional = isBetweenRounds(state) && !mandate.knowsAllMembers(state, nowMillis);
    Membership own = circle.members();
    Membership all = own.merged(known);
    // Settings that list later banks may be newer than the first bank that answers.
    boolean shrinks = all.banks().size() < own.banks().size();
    boolean waited = shrinking.lasted(shrinks, Timing.OUTAGE_MILLIS, nowMillis);
    if (!all.equals(own) && (!shrinks || waited)) {
      if (state.current() == null && proposals.due(all, nowMillis)) {
        circle.where(bank -> !all.has(bank)).forEach(leaver -> tell(leaver, all));
        effects.propose(new HubEvent.Seated(all, taken));
      } else if (state.offered().isPresent()
          && circle.where(all::has).isEmpty()
          && proposals.due(state.version(), nowMillis)) {
        // No bank is left to take the offer up, or to tell what became of it.
        effects.propose(
            new HubEvent.CaughtUp(state.version(), 0, state.attempt(), clock.instant(), null));
      }
      return;
    }

    for (int bank : differing()) {
      Object gist = List.of(circle.edition(), stances.of(bank).orElseThrow().stance().edition());
      Pacer pacer = letters.computeIfAbsent(bank, _ -> new Pacer(AGAIN_MILLIS));
      if (pacer.due(gist, nowMillis)) tell(bank, own);
    }
    if (shrinks) return;
    known = Membership.configured(List.of());
    mandate.step(state, nowMillis);
    if (isBetweenRounds(state)
        && !(entrusted.isEmpty()
            && stances.where(heard -> !heard.stance().motions().isEmpty()).isEmpty())) {
      count(state, nowMillis);
    } else {
      poll = null;
      agenda = Agenda.NONE;
    }
  }

  /** A hub that stands by cannot tell. */
  private static boolean isBetweenRounds(HubState state) {
    return state.current() == null && state.office().duty() != Office.Duty.STANDING_BY;
  }

  private void count(HubState state, long nowMillis) {
    Ballot ballot = ballot(stances.inReach(nowMillis, _ -> true));
    List<Integer> present = stances.inReach(nowMillis, heard -> mandate.follows(heard, state));
    List<Change> due = permitted(ballot, state, present);
    asked = null;
    if (due.isEmpty() && entrusted.isEmpty()) {
      poll = null;
    } else if (poll == null
        || nowMillis >= poll.endsMillis
        || (entrusted.isEmpty() && !poll.changes.containsAll(due))) {
      poll = new Poll(++lastPoll, due, nowMillis + Timing.UNREACHABLE_MILLIS);
    } else {
      decide(poll, state, nowMillis);
    }
    Map<String, List<String>> awaited = ballot.awaited();
    Stream.concat(due.stream(), entrusted.values().stream())
        .flatMap(change -> change.motions().stream())
        .forEach(motion -> awaited.put(motion.name(), List.of()));
    Optional<String> impasse =
        ballot.carried().stream()
            .flatMap(change -> mandate.objection(change, state, present).stream())
            .findFirst()
            .or(ballot::impasse);
    agenda = new Agenda(poll == null ? null : poll.id, awaited, impasse.orElse(null), asked, null);
  }

  /** A poll decides one change. The next shows whether its clerk has logged that. */
  private void decide(Poll open, HubState state, long nowMillis) {
    if (open.id == decided || !effects.isUnrivalled()) return;
    List<Integer> answered =
        stances.where(heard -> open.isAnswered(heard) && heard.fence().epoch() == state.epoch());
    List<Integer> present =
        stances.where(heard -> open.isAnswered(heard) && mandate.follows(heard, state));
    present.forEach(entrusted::remove);
    // A clerk that is heard and has not answered may be logging the last change.
    if (stances.inReach(nowMillis, _ -> true).stream().anyMatch(entrusted::containsKey)) return;
    if (isBehind(state, nowMillis)) return;
    for (Change change : permitted(ballot(answered), state, present)) {
      Optional<Integer> clerk = clerk(change, present, state);
      if (clerk.isEmpty() || !open.changes.contains(change)) continue;
      if (isPledged(change, clerk.get()) && mandate.prepares(change, state, nowMillis)) {
        effects.signal(clerk.get(), new Signal.Members(change.next(), open.id, taken));
        entrusted.put(clerk.get(), change);
        decided = open.id;
        poll = new Poll(open.id, List.of(), nowMillis + Timing.HEARTBEAT_MILLIS);
      }
      return;
    }
  }

  /** If not, this asks for it. Earlier pledges go along, lest a leaver take the last copy. */
  private boolean isPledged(Change change, int clerk) {
    Stream<Pledge> own =
        change.motions().stream().map(each -> new Pledge(clerk, each.number(), each.admits()));
    List<Pledge> all = Stream.concat(own, stances.pledges()).distinct().toList();
    boolean logged =
        Stream.concat(change.movers().stream(), Stream.of(clerk))
            .flatMap(bank -> stances.pledgesOf(bank).stream())
            .allMatch(theirs -> theirs.containsAll(all));
    if (!logged) asked = all;
    return logged;
  }

  private Ballot ballot(List<Integer> banks) {
    return Ballot.among(banks, circle.members(), stances, errands::hasLeft);
  }

  private List<Change> permitted(Ballot ballot, HubState state, List<Integer> present) {
    return ballot.carried().stream()
        .filter(change -> mandate.objection(change, state, present).isEmpty())
        .toList();
  }

  /** Whether a bank in reach has something to teach this hub, which a leaver would take along. */
  private boolean isBehind(HubState state, long nowMillis) {
    return !stances
        .inReach(
            nowMillis,
            heard ->
                heard.stance().edition().changes() > circle.edition().changes()
                    || heard.fence().epoch() > state.epoch()
                    || heard.latest() > state.latestAttempt().round()
                    || (state.office().publishes() && heard.fence().taken() >= state.nextRound()))
        .isEmpty();
  }

  /**
   * Departures commute, so any bank will do that knows of as many rounds as any site. A hub that
   * takes over has only its letter to tell it of them.
   */
  private Optional<Integer> clerk(Change change, List<Integer> present, HubState state) {
    if (change.admits()) return Optional.of(circle.banks().getFirst()).filter(present::contains);
    long last = Math.max(taken, state.nextRound() - 1);
    return present.stream()
        .filter(change.next()::has)
        .filter(bank -> !state.office().publishes() || takenAt(bank) >= last)
        .findFirst();
  }

  private long takenAt(int bank) {
    return stances.of(bank).map(heard -> heard.fence().taken()).orElse(0L);
  }

  /** Whether a round that opens now would be one of the right banks. */
  boolean isSettled() {
    return differing().isEmpty() && poll == null;
  }

  /** The banks that have listed other members for longer than a change takes. */
  List<Integer> disagreeing(long nowMillis) {
    List<Integer> now = stances.inReach(nowMillis, heard -> !stances.agrees(heard));
    return discord.lasted(!now.isEmpty(), Timing.DISCORD_MILLIS, nowMillis) ? now : List.of();
  }

  private List<Integer> differing() {
    return stances.where(heard -> !stances.agrees(heard));
  }

  private void tell(int bank, Membership members) {
    effects.signal(bank, new Signal.Members(members, null, taken));
  }
}
