package org.crosscut.protocol.control;

import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.crosscut.protocol.control.Ballot.Change;
import org.jspecify.annotations.Nullable;

/**
 * Whether a hub may remove banks that it cannot hear. Such a bank may have removed the others
 * already, or be going on with the other hub.
 *
 * <p>A majority's word will do. That of one bank of two needs a {@link Muster} as well, and failing
 * that the hub's operator, who alone can tell a lost site from a parted one. So does the removal of
 * several banks at once, or of a clerk that may have logged a change which no other site has.
 */
final class Mandate {
  private final Charter charter;
  private final Circle circle;
  private final Stances stances;
  private final Effects<HubEvent, ?> effects;
  private final Coordinator.Errands errands;
  private final InstantSource clock;
  private final Pacer records = new Pacer(Timing.PROPOSE_AGAIN_MILLIS);
  private final Pacer preparations = new Pacer(Timing.PROPOSE_AGAIN_MILLIS);

  /** The newest that this leader has seen, which the log may still lack. */
  private @Nullable Muster remembered;

  /** By the count of changes, the bank that this leader was about to make an heir. */
  private final Map<Integer, Integer> heirs = new HashMap<>();

  Mandate(
      Charter charter,
      Circle circle,
      Stances stances,
      Effects<HubEvent, ?> effects,
      Coordinator.Errands errands,
      InstantSource clock) {
    this.charter = charter;
    this.circle = circle;
    this.stances = stances;
    this.effects = effects;
    this.errands = errands;
    this.clock = clock;
  }

  /** Logs that all members have been heard, or that one which was given up is back. */
  void step(HubState state, long nowMillis) {
    Muster now = present(state);
    boolean allHeard = stances.where(heard -> follows(heard, state)).size() == circle.size();
    if (allHeard && !now.isLike(remembered)) remembered = now.withHeir(heirs.get(now.changes()));
    if (stances.inReach(nowMillis, _ -> true).stream().anyMatch(state.office()::hasGivenUp)) {
      propose(new HubEvent.GivenUp(List.of()), records, nowMillis);
    } else if (remembered != null
        && now.isLike(remembered)
        && !now.isLike(state.office().muster())) {
      propose(new HubEvent.Mustered(remembered), records, nowMillis);
    }
  }

  /**
   * Why the change must wait for an operator, if it must.
   *
   * @param present the banks that follow this hub now
   */
  Optional<String> objection(Change change, HubState state, List<Integer> present) {
    List<Integer> absent = change.expelled().stream().filter(b -> !present.contains(b)).toList();
    if (absent.stream().allMatch(state.office()::hasGivenUp)
        || (absent.size() == 1
            && stances.pledges().noneMatch(each -> absent.contains(each.clerk()))
            && (change.movers().size() > 1 || isBacked(change, state)))) {
      return Optional.empty();
    }
    List<String> names = absent.stream().map(circle.members()::nameOf).toList();
    return Optional.of(
        "%s cannot tell whether the consortium goes on elsewhere with %s, so the removal waits for its operator. Make sure that all their nodes are stopped for good, and then run 'crosscut promote DIR %1$s --without %s'"
            .formatted(
                charter.hub().siteName(), String.join(" and ", names), String.join(",", names)));
  }

  /** Either the leaver or the other hub must know that the two of them are not enough. */
  private boolean isBacked(Change change, HubState state) {
    int mover = change.movers().getFirst();
    Muster muster = muster(state);
    boolean current = present(state).isLike(muster);
    boolean rivalled =
        stances.of(change.leavers().getFirst()).filter(stances::knowsMore).isPresent()
            || (muster != null && muster.heir() != null && muster.heir() != mover);
    Stances.Heard word = stances.of(mover).orElseThrow();
    return isWhole(state)
        && !rivalled
        && (current || !word.twoHubs() || word.stance().seconded() != null);
  }

  /** Whether the log has all that must come before the change. If not, this proposes it. */
  boolean prepares(Change change, HubState state, long nowMillis) {
    if (state.office().publishes()
        && !isWhole(state)
        && change.leavers().stream().anyMatch(bank -> stances.of(bank).isEmpty())) {
      // The leaver alone may have logged the last round's number, which a takeover skips.
      if (preparations.due(state.epoch(), nowMillis)) {
        effects.propose(HubEvent.NewEpoch.claim(charter.hub(), state.epoch(), clock.instant()));
      }
      return false;
    }
    List<Integer> rest = change.next().numbers();
    // The clerk of an admission and its newcomer would outnumber the other bank of two.
    if (rest.size() > 1 && !(change.admits() && circle.size() == 2)) return true;
    Muster due = present(state).withHeir(rest.getFirst()).after(muster(state));
    heirs.merge(due.changes(), rest.getFirst(), Muster::either);
    if (due.equals(muster(state))) return true;
    if (!due.isLike(muster(state)) && !due.isLike(remembered)) {
      return bequeaths(rest.getFirst(), state, nowMillis);
    }
    remembered = due;
    propose(new HubEvent.Mustered(remembered), preparations, nowMillis);
    return false;
  }

  /** A hub with no standby also goes by the muster of earlier members, so that needs the heir. */
  private boolean bequeaths(int heir, HubState state, long nowMillis) {
    Muster last = muster(state);
    if (last == null || last.withAnotherHeir(heir).equals(last)) return true;
    propose(new HubEvent.Bequeathed(heir, circle.edition().changes()), preparations, nowMillis);

    return false;
  }

  /** Whether the log is known to have lost no change of the members. */
  boolean isWhole(HubState state) {
    String overrule = errands.lastOverrule().orElse(null);
    Muster muster = muster(state);
    if (muster != null) return Objects.equals(muster.overrule(), overrule);
    // A hub opens a round only once it has heard all members.
    return overrule == null
        && !state.ended().isEmpty()
        && state.ended().getLast().requestedBy() != null;
  }

  /** The same, and that banks which are out of reach have admitted none under another hub. */
  boolean knowsAllMembers(HubState state, long nowMillis) {
    boolean isOnlyHub =
        !stances.where(_ -> true).isEmpty() && stances.where(Stances.Heard::twoHubs).isEmpty();
    return isWhole(state)
        && (isOnlyHub
            || stances.inReach(nowMillis, heard -> follows(heard, state)).size() == circle.size());
  }

  /** Whether the other hub may take this one's members for the consortium's. */
  boolean vouches(HubState state) {
    Muster muster = muster(state);
    return isWhole(state) && (muster == null || muster.heir() == null);
  }

  boolean follows(Stances.Heard heard, HubState state) {
    return stances.agrees(heard) && heard.fence().epoch() == state.epoch();
  }

  private Muster present(HubState state) {
    return new Muster(
        state.epoch(), circle.edition().changes(), errands.lastOverrule().orElse(null), null);
  }

  private static @Nullable Muster muster(HubState state) {
    return state.office().muster();
  }

  private void propose(HubEvent event, Pacer pacer, long nowMillis) {
    if (pacer.due(event, nowMillis)) effects.propose(event);
  }
}
