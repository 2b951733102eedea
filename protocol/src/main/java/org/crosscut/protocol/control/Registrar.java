package org.crosscut.protocol.control;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.crosscut.protocol.members.Membership;
import org.crosscut.protocol.members.Motion;
import org.crosscut.protocol.members.Stance;

/**
 * A hub leader's part in changes of the members. It counts the banks' motions, and brings every
 * site's membership up to the others'.
 *
 * <p>A change takes effect in the log of one bank, the <em>clerk</em>, and a hub logs only what
 * some bank has. So a hub that is lost, restored or replaced takes no decision with it. All
 * admissions have the same clerk, whose log gives each number once.
 */
final class Registrar {
  /** A membership may have 256 certificates, so it is not sent with each heartbeat. */
  private static final long AGAIN_MILLIS = 3000;

  private record Heard(Stance stance, long taken, long atMillis) {}

  private record Change(int clerk, Membership next) {}

  private final Circle circle;
  private final Effects<HubEvent, ?> effects;
  private final SortedMap<Integer, Heard> heard = new TreeMap<>();
  private final Map<Integer, Pacer> letters = new HashMap<>();
  private final Pacer changes = new Pacer(Timing.HEARTBEAT_MILLIS);
  private final Pacer proposals = new Pacer(Timing.PROPOSE_AGAIN_MILLIS);
  private final Spell discord = new Spell();
  private Membership known;

  Registrar(Membership configured, Effects<HubEvent, ?> effects) {
    this.circle = new Circle(configured);
    this.effects = effects;
    this.known = configured;
  }

  void follow(HubState state) {
    circle.follow(state);
    heard.keySet().removeIf(bank -> !circle.has(bank));
  }

  Circle circle() {
    return circle;
  }

  void hear(int bank, Stance stance, Fence fence, long nowMillis) {
    heard.put(bank, new Heard(stance, fence.taken(), nowMillis));
  }

  /** Takes what a bank has logged. */
  void learn(Membership logged) {
    known = circle.members().merged(known).merged(logged);
  }

  void step(HubState state, long nowMillis) {
    Membership own = circle.members();
    Membership all = own.merged(known);
    if (!all.equals(own)) {
      if (state.current() == null && proposals.due(all, nowMillis)) {
        circle.where(bank -> !all.has(bank)).forEach(leaver -> tell(leaver, all));
        effects.propose(new HubEvent.Seated(all));
      }
      return;
    }
    known = Membership.configured(List.of());
    for (int bank : differing()) {
      Object gist = List.of(circle.edition(), stanceOf(bank).edition());
      Pacer pacer = letters.computeIfAbsent(bank, _ -> new Pacer(AGAIN_MILLIS));
      if (pacer.due(gist, nowMillis)) tell(bank, own);
    }
    if (state.current() == null && state.office().duty() != Office.Duty.STANDING_BY) {
      change(nowMillis)
          .filter(change -> changes.due(change, nowMillis))
          .ifPresent(change -> tell(change.clerk, change.next));
    }
  }

  /** Whether a round that opens now would be one of the right banks. */
  boolean isSettled(long nowMillis) {
    return differing().isEmpty() && change(nowMillis).isEmpty();
  }

  /** The banks that have listed other members for longer than a change takes. */
  List<Integer> disagreeing(long nowMillis) {
    List<Integer> now = differing().stream().filter(bank -> isInReach(bank, nowMillis)).toList();
    return discord.lasted(!now.isEmpty(), Timing.DISCORD_MILLIS, nowMillis) ? now : List.of();
  }

  private List<Integer> differing() {
    return heard.keySet().stream()
        .filter(bank -> !stanceOf(bank).edition().equals(circle.edition()))
        .toList();
  }

  /** The first motion that is carried, unless a bank knows of a change that this hub does not. */
  private Optional<Change> change(long nowMillis) {
    int own = circle.edition().changes();
    if (differing().stream().anyMatch(bank -> stanceOf(bank).edition().changes() > own)) {
      return Optional.empty();
    }
    return heard.values().stream()
        .flatMap(bank -> bank.stance.motions().stream())
        .distinct()
        .filter(motion -> circle.members().allows(motion) && isCarried(motion))
        .flatMap(motion ->
            clerk(motion, nowMillis)
                .map(bank -> new Change(bank, circle.members().after(motion)))
                .stream())
        .findFirst();
  }

  private boolean isCarried(Motion motion) {
    IntPredicate moves =
        bank -> heard.containsKey(bank) && stanceOf(bank).motions().contains(motion);
    return moves.test(motion.number())
        || circle.banks().stream().allMatch(bank -> bank == motion.number() || moves.test(bank));
  }

  /** Departures commute, so any bank will do that knows of as many rounds as the leaver. */
  private Optional<Integer> clerk(Motion motion, long nowMillis) {
    if (motion.admits()) return Optional.of(circle.banks().getFirst());
    return circle
        .where(bank ->
            bank != motion.number()
                && isInReach(bank, nowMillis)
                && stanceOf(bank).edition().equals(circle.edition())
                && takenAt(bank) >= takenAt(motion.number()))
        .stream()
        .findFirst();
  }

  private long takenAt(int bank) {
    Heard last = heard.get(bank);
    return last == null ? 0 : last.taken;
  }

  private boolean isInReach(int bank, long nowMillis) {
    Heard last = heard.get(bank);
    return last != null && nowMillis - last.atMillis <= Timing.UNREACHABLE_MILLIS;
  }

  private Stance stanceOf(int bank) {
    return Objects.requireNonNull(heard.get(bank)).stance;
  }

  private void tell(int bank, Membership members) {
    effects.signal(bank, new Signal.Members(members));
  }
}
