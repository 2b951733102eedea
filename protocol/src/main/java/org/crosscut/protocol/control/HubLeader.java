package org.crosscut.protocol.control;

import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A hub leader's logic. It is a {@link Coordinator} while its log says that it publishes, and
 * otherwise an {@link Understudy}. Either way it follows the banks' epoch and members, and keeps
 * their watermarks and their currency. The two hubs never talk: all that one knows of the other
 * comes from the banks.
 */
public final class HubLeader implements Decider<HubState> {
  private final Charter charter;
  private final long tenure;
  private final Effects<HubEvent, Coordinator.Result> effects;
  private final Coordinator.Errands errands;
  private final Witness.Book book;
  private final InstantSource clock;
  private final Registrar registrar;
  private final CurrencyUmpire umpire;
  private final Adoption adoption;
  private final Pacer proposals = new Pacer(Timing.PROPOSE_AGAIN_MILLIS);
  private final Pacer keyings = new Pacer(Timing.PROPOSE_AGAIN_MILLIS);
  private final Echoes echoes;
  private final Farewells farewells;
  private final Map<Long, String> keys = new TreeMap<>();
  private Office office;
  private Decider<HubState> acting;
  private long banksEpoch;

  /** The clock gives the time of day, for the record only. */
  public HubLeader(
      Charter charter,
      long tenure,
      HubState state,
      Effects<HubEvent, Coordinator.Result> effects,
      Coordinator.Errands errands,
      Witness.Book book,
      InstantSource clock,
      long nowMillis) {
    this.charter = charter;
    this.tenure = tenure;
    this.effects = effects;
    this.errands = errands;
    this.book = book;
    this.clock = clock;
    this.echoes = new Echoes(tenure, nowMillis);
    this.farewells = new Farewells(effects);
    this.registrar = new Registrar(charter, tenure, effects, errands, clock);
    registrar.follow(state);
    this.umpire = new CurrencyUmpire(registrar.circle(), nowMillis);
    this.adoption = new Adoption(charter, registrar.circle(), effects, errands);
    this.office = state.office();
    this.acting = deciderFor(state, nowMillis);
  }

  private Decider<HubState> deciderFor(HubState state, long nowMillis) {
    return state.office().publishes()
        ? new Coordinator(
            charter, tenure, state, effects, errands, adoption, registrar, echoes, clock, nowMillis)
        : new Understudy(charter, state, effects, adoption, registrar, echoes, clock, nowMillis);
  }

  private Decider<HubState> in(HubState state, long nowMillis) {
    registrar.follow(state);
    Office now = state.office();
    boolean changed = now.epoch() != office.epoch() || now.duty() != office.duty();
    if (changed && (now.publishes() || office.publishes())) {
      acting = deciderFor(state, nowMillis);
    }
    office = now;
    return acting;
  }

  @Override
  public void hear(int bank, Signal message, long nowMillis) {
    if (!registrar.circle().has(bank)) return;
    switch (message) {
      case Signal.Members logged -> registrar.learn(logged);
      case Signal.Mark mark ->
          book.answer(bank, mark).ifPresent(kept -> effects.signal(bank, kept));
      case Signal.Claim claim -> {
        effects.noteObjection(bank, claim.objection());
        umpire.hear(bank, claim, book, nowMillis).ifPresent(code -> effects.signal(bank, code));
      }
      case Signal.Copy _, Signal.Piece _, Signal.Lacking _ ->
          adoption.hear(bank, message, nowMillis);
      case Signal.Answer answer -> {
        registrar.hear(
            bank,
            new Stances.Heard(
                answer.stance(), answer.fence(), answer.held().round(), true, nowMillis));
        banksEpoch = Math.max(banksEpoch, answer.fence().epoch());
        note(bank, answer.echo(), answer.keys(), nowMillis);
        if (answer.mark() != null) book.keep(bank, answer.mark());
        if (answer.currency() != null) book.keepCurrency(answer.currency());
        acting.hear(bank, answer, nowMillis);
      }
      case Report report -> {
        if (report.unrivalled()) {
          registrar.hear(
              bank,
              new Stances.Heard(
                  report.stance(),
                  report.fence(),
                  report.latest(),
                  report.standby() != null,
                  nowMillis));
        }
        banksEpoch = Math.max(banksEpoch, report.fence().epoch());
        note(bank, report.echo(), report.keys(), nowMillis);
        if (report.fence().epoch() == office.epoch()) acting.hear(bank, report, nowMillis);
      }
      default -> acting.hear(bank, message, nowMillis);
    }
  }

  @Override
  public void knocked(int site) {
    if (registrar.circle().members().hasLeft(site)) farewells.knocked(site);
  }

  private void note(
      int bank, @Nullable Long echo, @Nullable Map<Long, String> logged, long nowMillis) {
    echoes.hear(bank, echo, nowMillis);
    if (logged != null) keys.putAll(logged);
  }

  private boolean lacksKeys(HubState state) {
    return !keys.isEmpty()
        && state.ended().stream()
            .anyMatch(each -> each.key() == null && keys.containsKey(each.round()));
  }

  @Override
  public void step(HubState state, long nowMillis) {
    // A deposed leader would take each claim of its successor for one that was lost.
    if (banksEpoch > state.epoch()
        && effects.isUnrivalled()
        && proposals.due(banksEpoch, nowMillis)) {
      // An epoch of its own that its log lacks was lost with its data, and so was what it did then.
      boolean own = HubSite.of(banksEpoch) == charter.hub();
      boolean followed = errands.followed(state.attempt().round());
      effects.propose(
          own
              ? HubEvent.NewEpoch.claim(charter.hub(), banksEpoch, clock.instant())
              : new HubEvent.NewEpoch(banksEpoch, false, clock.instant(), followed));
    }
    if (lacksKeys(state) && keyings.due(state.version(), nowMillis)) {
      effects.propose(new HubEvent.Keyed(new TreeMap<>(keys)));
    }
    Decider<HubState> decider = in(state, nowMillis);
    registrar.step(state, nowMillis);
    decider.step(state, nowMillis);
    // A round has no bytes for this, and a hub that stands by cannot tell whether one runs.
    if (state.current() == null && state.office().duty() != Office.Duty.STANDING_BY) {
      farewells.answer(registrar.letter(), nowMillis);
    }
  }

  @Override
  public Health health(HubState state, long nowMillis) {
    Health health =
        in(state, nowMillis)
            .health(state, nowMillis)
            .among(
                registrar.isSettled() && !lacksKeys(state),
                registrar.disagreeing(nowMillis),
                registrar.agenda())
            .dated(
                echoes.areFresh(registrar.circle().banks(), nowMillis),
                registrar.mayLackAClustering(state, nowMillis));
    return banksEpoch > state.epoch() ? health.overtaken() : health;
  }

  @Override
  public boolean admitsBanks(HubState state) {
    return acting.admitsBanks(state);
  }

  @Override
  public IntToLongFunction beatMillis() {
    return acting.beatMillis();
  }

  @Override
  public Silence silence(long nowMillis) {
    return acting.silence(nowMillis);
  }

  @Override
  public void inherit(Silence silence, long nowMillis) {
    acting.inherit(silence, nowMillis);
  }

  @Override
  public CommonLevel commonLevel(HubState state) {
    return acting.commonLevel(state);
  }

  @Override
  public Optional<Outlook> outlook(HubState state, long nowMillis) {
    return acting.outlook(state, nowMillis);
  }

  @Override
  public Reach reach(long nowMillis) {
    return acting.reach(nowMillis);
  }
}
