package org.crosscut.protocol.control;

import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.HubState.Current;
import org.jspecify.annotations.Nullable;

/**
 * Counts the current round's bytes at the hub, and deals out what is left of its {@link Budget}.
 */
final class Treasury {
  private final Charter charter;
  private final long tenure;
  private final Banks banks;
  private final Budget budget;
  private final Effects<HubEvent, ?> effects;
  private final InstantSource clock;
  private final Purse<HubEvent> purse;
  private @Nullable Grants grants;
  private long grantedRound;

  Treasury(
      Charter charter,
      long tenure,
      Banks banks,
      Budget budget,
      Effects<HubEvent, ?> effects,
      InstantSource clock) {
    this.clock = clock;
    this.charter = charter;
    this.tenure = tenure;
    this.banks = banks;
    this.budget = budget;
    this.effects = effects;
    this.purse = new Purse<>(charter.site(), budget.circle(), effects, HubEvent.Spending::new);
  }

  /** Of the site with this place in the open round. */
  long allowance(HubState state, int place) {
    boolean granted = state.open().isPresent() && state.attempt().round() == grantedRound;
    return granted && grants != null ? grants.allowance(place) : 0;
  }

  /**
   * Deals out the open round's room. Returns what all sites have sent or queued, once some bank has
   * told for which vertices it did.
   */
  Optional<Long> deal(HubState state, Current round, long nowMillis) {
    RoundSpec spec = round.spec();
    follow(state, round, nowMillis);
    if (grants == null || spec.round() != grantedRound) {
      grantedRound = spec.round();
      grants = new Grants(spec.hub() + 1);
    }
    Map<Integer, Report> told = banks.counting(spec.round());
    Traffic traffic = effects.tally().traffic();
    Optional<Long> wanted = Optional.of(traffic.total()).filter(_ -> !told.isEmpty());
    // Only a bank can tell what its earlier leaders sent.
    boolean firstLeader = state.attempt().number() == 1 && round.tenure() == tenure;
    if (firstLeader || told.size() == spec.hub()) {
      long[] sent = traffic.sentBySite();
      // The standby sends only signals, and so needs no allowance.
      long byStandby = sent[charter.hub().other().site()];
      List<Grants.Need> needs = new ArrayList<>();
      spec.numbers().forEach(bank -> needs.add(Grants.Need.of(sent[bank], told.get(bank))));
      long own = sent[charter.site()];
      needs.add(
          new Grants.Need(
              own, own + effects.unsentBytes(), OptionalLong.of(grants.allowance(spec.hub()))));
      grants.deal(budget.room(spec) - byStandby, needs);
      wanted = Optional.of(needs.stream().mapToLong(Grants.Need::wanted).sum() + byStandby);
    }
    purse.spend(state, grants.allowance(spec.hub()), nowMillis);
    return wanted;
  }

  /** Lets all of a committed round's messages go. */
  void release(HubState state, Current round, long nowMillis) {
    follow(state, round, nowMillis);
    purse.spend(state, Long.MAX_VALUE, nowMillis);
  }

  /** Whether the hub's own messages have waited for its log for too long. */
  boolean isStuck() {
    return purse.isStuck();
  }

  Tally.Count count(HubState state, Current round, Traffic traffic, long nowMillis) {
    long ageMillis = budget.ageMillis(state, round, clock.instant(), nowMillis);
    long id = round.spec().round();
    Tally tally = effects.tally();
    return new Tally.Count(id, ageMillis, traffic, tally.mostVertices(id), tally.leastVertices(id));
  }

  private void follow(HubState state, Current round, long nowMillis) {
    long id = round.spec().round();
    Tally tally = effects.tally();
    tally.learn(count(state, round, round.traffic(), nowMillis), nowMillis);
    purse.count(state);
    banks.accounts(id).ifPresent(accounts -> tally.limitVertices(id, accounts));
    tally.vouch(id, banks.counting(id).values().stream().mapToLong(Report::vertices).sum());
  }
}
