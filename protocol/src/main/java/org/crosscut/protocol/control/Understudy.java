package org.crosscut.protocol.control;

import java.time.InstantSource;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import org.crosscut.protocol.members.Agenda;

/**
 * The leader's side of a hub that does not publish. Standing by, it keeps up with the banks, and
 * claims an epoch if one of them lacks the other hub for long. Taking over, it waits until all
 * banks have logged that epoch: from then on nothing changes at them but by its own word.
 */
final class Understudy implements Decider<HubState> {
  private final Charter charter;
  private final Effects<HubEvent, ?> effects;
  private final Adoption adoption;
  private final Registrar registrar;
  private final Echoes echoes;
  private final InstantSource clock;
  private final Circle circle;
  private final Hearing hearing;
  private final SortedMap<Integer, Signal.Answer> answers = new TreeMap<>();
  private final Map<Integer, Spell> lackingTheHub = new HashMap<>();
  private final Spell allHeard = new Spell();
  private final Spell allFenced = new Spell();
  private final Pacer calls = new Pacer(Timing.STANDBY_MILLIS);
  private final Pacer proposals = new Pacer(Timing.PROPOSE_AGAIN_MILLIS);
  private long sharedLatest;

  Understudy(
      Charter charter,
      HubState state,
      Effects<HubEvent, ?> effects,
      Adoption adoption,
      Registrar registrar,
      Echoes echoes,
      InstantSource clock,
      long nowMillis) {
    this.charter = charter;
    this.effects = effects;
    this.adoption = adoption;
    this.registrar = registrar;
    this.echoes = echoes;
    this.clock = clock;
    this.circle = new Circle(charter.configured());
    circle.follow(state);
    this.hearing = new Hearing(nowMillis);
  }

  private void follow(HubState state, long nowMillis) {
    circle.follow(state).forEach(newcomer -> hearing.expect(newcomer, nowMillis));
    answers.keySet().removeIf(bank -> !circle.has(bank));
  }

  @Override
  public void hear(int bank, Signal message, long nowMillis) {
    if (message instanceof Signal.Answer answer) {
      hearing.heard(bank, 0, nowMillis);
      answers.put(bank, answer);
    }
  }

  @Override
  public void step(HubState state, long nowMillis) {
    follow(state, nowMillis);
    effects.stop();
    SortedMap<Integer, Signal.Answer> heard = heard(nowMillis);
    SortedMap<Integer, Held> held = new TreeMap<>();
    heard.forEach((bank, answer) -> held.put(bank, answer.held()));
    Optional<HubEvent> change =
        state.office().duty() == Office.Duty.STANDING_BY
            ? takeover(state, heard, nowMillis)
            : settlement(state, nowMillis);
    Optional<HubEvent> adopted = adoption.step(state, held, nowMillis);
    Optional<HubEvent> event = change.or(() -> adopted);
    if (event.isPresent() && proposals.due(state.version(), nowMillis)) {
      effects.propose(event.get());
    }
    // The other hub ends its round on this word, and all of this hub's voters must know by then.
    if (effects.sharedVersion() >= state.version()) sharedLatest = state.latestAttempt().round();
    Signal.Call call =
        new Signal.Call(
            state.epoch(),
            sharedLatest,
            effects.level(),
            circle.edition(),
            registrar.vouches(state),
            registrar.toldAgenda(),
            state.office().duty() == Office.Duty.TAKING_OVER && !allHaveTaken() ? taken() : null,
            0);
    if (calls.due(call, nowMillis)) {
      circle.banks().forEach(bank -> effects.signal(bank, call.stamped(echoes.stamp(nowMillis))));
    }
  }

  /**
   * Only a hub that hears all banks can do better than the other. It times each bank itself, since
   * one that was cut off from both has lacked the other hub for long through no fault of that.
   */
  private Optional<HubEvent> takeover(
      HubState state, Map<Integer, Signal.Answer> heard, long nowMillis) {
    int publisher = HubSite.of(state.epoch()).site();
    boolean due = false;
    for (int bank : circle.banks()) {
      Signal.Answer answer = heard.get(bank);
      boolean lacks = answer != null && answer.unreachable().contains(publisher);
      due |=
          lackingTheHub
              .computeIfAbsent(bank, _ -> new Spell())
              .lasted(lacks, charter.takeoverMillis(), nowMillis);
    }
    // A bank that has just come back may be about to reach the other hub too.
    boolean hearsAll =
        allHeard.lasted(heard.size() == circle.size(), Timing.MARKED_MILLIS, nowMillis);
    return due && hearsAll
        ? Optional.of(HubEvent.NewEpoch.claim(charter.hub(), state.epoch(), clock.instant()))
        : Optional.empty();
  }

  private Optional<HubEvent> settlement(HubState state, long nowMillis) {
    lackingTheHub.clear();
    Collection<Signal.Answer> all = answers.values();
    boolean fenced =
        all.size() == circle.size()
            && all.stream()
                .allMatch(answer ->
                    answer.fence().epoch() == state.epoch()
                        && answer.stance().edition().equals(circle.edition()));
    // Until the other hub has marked its reads stale, no newer clustering may be published.
    boolean aside =
        allFenced.lasted(fenced, Timing.MARKED_MILLIS, nowMillis)
            || all.stream().anyMatch(Signal.Answer::otherAside);
    if (!fenced || !aside || isBehind(state) || !allHaveTaken()) return Optional.empty();
    long newest = state.latestAttempt().round();
    if (isOrphaned(newest)) return Optional.of(new HubEvent.Dropped(newest));
    long joined = all.stream().mapToLong(Signal.Answer::joined).max().orElseThrow();
    long doubted = all.stream().mapToLong(Signal.Answer::doubted).max().orElseThrow();
    if (answers.entrySet().stream()
        .noneMatch(bank -> circle.isWitness(bank.getKey(), bank.getValue().joined()))) {
      doubted = state.attempt().round();
    }
    long witnessed = Math.max(doubted + 1, firstWitnessed());
    return Optional.of(
        new HubEvent.TookOver(state.epoch(), joined, taken() + 1, doubted, witnessed));
  }

  private long taken() {
    return answers.values().stream().mapToLong(answer -> answer.fence().taken()).max().orElse(0);
  }

  /**
   * A number that is skipped counts as refused, so it is reserved as a round's is: see {@link
   * Fence}.
   */
  private boolean allHaveTaken() {
    long taken = taken();
    return answers.values().stream().allMatch(each -> each.fence().taken() == taken);
  }

  /** The first round from which on some bank is known to have been a member. */
  private long firstWitnessed() {
    if (circle.banks().stream().anyMatch(bank -> circle.isWitness(bank, 0))) return 1;
    return answers.values().stream()
        .mapToLong(answer -> answer.held().round() > 0 ? answer.held().round() : answer.joined())
        .filter(round -> round > 0)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Whether no member serves it, and one has freed its labels on the other hub's word. */
  private boolean isOrphaned(long round) {
    Collection<Signal.Answer> all = answers.values();
    return all.stream().allMatch(answer -> answer.held().round() < round)
        && all.stream()
            .filter(answer -> answer.doubted() >= round)
            .anyMatch(answer -> answer.joined() > round || !answer.prepared());
  }

  private boolean isBehind(HubState state) {
    long own = state.latestAttempt().round();
    return answers.values().stream().anyMatch(answer -> answer.held().round() > own);
  }

  /** Banks that have all joined since the last publication cannot tell of it. */
  private boolean mayLackWhatLeaversHad(HubState state) {
    return answers.values().stream()
        .allMatch(answer ->
            answer.held().equals(Held.NONE)
                && answer.fence().taken() > state.latestAttempt().round()
                && circle.edition().changes() > 0);
  }

  private SortedMap<Integer, Signal.Answer> heard(long nowMillis) {
    SortedMap<Integer, Signal.Answer> heard = new TreeMap<>(answers);
    heard.keySet().removeIf(bank -> hearing.unreachable(bank, nowMillis));
    return heard;
  }

  @Override
  public Health health(HubState state, long nowMillis) {
    follow(state, nowMillis);
    SortedMap<Integer, Signal.Answer> heard = heard(nowMillis);
    TreeSet<Integer> unreachable = new TreeSet<>();
    heard.values().forEach(answer -> unreachable.addAll(answer.unreachable()));
    // A promotion must not stop rounds that the other hub could run, now or once it is back.
    List<Integer> unheard = circle.where(bank -> !heard.containsKey(bank));
    boolean promotable = unreachable.containsAll(unheard);
    unreachable.addAll(unheard);
    unreachable.remove(charter.site());
    boolean stale =
        !unreachable.isEmpty()
            || state.office().duty() == Office.Duty.TAKING_OVER
            || isBehind(state)
            || mayLackWhatLeaversHad(state)
            || heard.values().stream().anyMatch(Signal.Answer::stale);
    boolean refused = heard.values().stream().anyMatch(Signal.Answer::refused);
    return new Health(
        stale,
        refused,
        null,
        List.copyOf(unreachable),
        "",
        false,
        0,
        promotable,
        List.of(),
        Agenda.NONE);
  }

  @Override
  public Reach reach(long nowMillis) {
    List<Integer> silent =
        circle.where(bank -> hearing.isSilent(bank, effects::millisSinceData, nowMillis));
    Collection<Signal.Answer> witnesses = heard(nowMillis).values();
    Predicate<Integer> heardByAll =
        bank -> witnesses.stream().noneMatch(answer -> answer.unreachable().contains(bank));
    return new Reach(
        witnesses.isEmpty() ? List.of() : silent.stream().filter(heardByAll).toList(),
        silent.size() == circle.size());
  }

  @Override
  public IntToLongFunction beatMillis() {
    return _ -> Timing.STANDBY_MILLIS;
  }

  /** No round waits for anyone here. */
  @Override
  public Silence silence(long nowMillis) {
    return Silence.NONE;
  }

  @Override
  public void inherit(Silence silence, long nowMillis) {}
}
