package org.crosscut.protocol.control;

import java.time.InstantSource;
import java.util.Optional;

/** Finds what the publishing hub's log lacks, by what the banks report. */
record Recovery(
    Charter charter,
    Circle circle,
    Banks banks,
    Adoption adoption,
    Coordinator.Errands errands,
    InstantSource clock,
    Spell unfinished) {
  /**
   * What the log must learn from the banks, because its data was lost or another hub's turn ended.
   */
  Optional<HubEvent> catchUp(HubState state, long nowMillis) {
    if (banks.haveStandby() && banks.areAhead(state)) {
      // What was lost may have been any part of an epoch, so it takes over from itself.
      return Optional.of(HubEvent.NewEpoch.claim(charter.hub(), state.epoch(), clock.instant()));
    }
    return banks
        .aheadOf(state, clock.instant())
        .or(() -> forgotten(state))
        .or(() -> adoption.step(state, banks.held(nowMillis), nowMillis))
        .or(() -> leftUnfinished(state, nowMillis));
  }

  /**
   * A round that was committed by a hub that is gone ends once all banks serve it that can. One
   * that has left may not know of that, and needs time to mark its reads stale.
   */
  private Optional<HubEvent> leftUnfinished(HubState state, long nowMillis) {
    Optional<Clustering> latest =
        state.latest().filter(last -> state.current() == null && !last.finished());
    boolean marked = unfinished.lasted(latest.isPresent(), Timing.MARKED_MILLIS, nowMillis);
    return latest
        .filter(last -> allAwaitFigures(last, marked))
        .map(last -> new Clustering(last.finishedLate(clock.instant()), last.files()))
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

  private boolean allAwaitFigures(Clustering last, boolean marked) {
    return last.manifest().banks().stream()
        .map(circle.members()::numberOf)
        .allMatch(bank ->
            banks.awaitsFigures(bank, last)
                || (marked && (!circle.has(bank) || banks.cannotServe(bank, last))));
  }
}
