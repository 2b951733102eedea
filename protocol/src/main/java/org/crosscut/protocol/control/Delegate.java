package org.crosscut.protocol.control;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.crosscut.protocol.members.Agenda;
import org.crosscut.protocol.members.Membership;
import org.crosscut.protocol.members.Motion;
import org.crosscut.protocol.members.Pledge;
import org.crosscut.protocol.members.Register;
import org.crosscut.protocol.members.Stance;
import org.jspecify.annotations.Nullable;

/** A bank leader's part in changes of the members: it answers a hub's {@link Registrar}. */
final class Delegate {
  /** Names no poll, and tells the hub that this bank would name one. */
  private static final long ABSTAINS = 0;

  private final Charter charter;
  private final long tenure;
  private final Circle circle;
  private final Effects<BankEvent, ?> effects;
  private final Map<Integer, Signal.Members> letters = new TreeMap<>();
  private final Pacer proposals = new Pacer(Timing.PROPOSE_AGAIN_MILLIS);
  private final Pacer oaths = new Pacer(Timing.PROPOSE_AGAIN_MILLIS);
  private final Pacer pledgings = new Pacer(Timing.PROPOSE_AGAIN_MILLIS);
  private final Spell discord = new Spell();
  private Membership.@Nullable Edition hubsEdition;
  private Agenda agenda = Agenda.NONE;
  private boolean sworn;
  private @Nullable List<Pledge> pledges;

  /** What it has proposed to its log, which may yet take effect. */
  private Signal.@Nullable Members unlogged;

  Delegate(Charter charter, long tenure, Circle circle, Effects<BankEvent, ?> effects) {
    this.charter = charter;
    this.tenure = tenure;
    this.circle = circle;
    this.effects = effects;
  }

  void hear(int hub, Signal.Members letter) {
    letters.put(hub, letter);
  }

  /** Takes what the hub that it obeys says of the members. A new one has yet to say anything. */
  void obey(Membership.@Nullable Edition edition, @Nullable Agenda told) {
    hubsEdition = edition;
    agenda = Objects.requireNonNullElse(told, Agenda.NONE);
  }

  /** Logs what is news in each letter, and tells its sender what that lacked. */
  void step(BankState state, long nowMillis) {
    Fence fence = state.fence();
    Register.Clerk self = new Register.Clerk(tenure, fence.epoch());
    sworn = self.equals(state.register().clerk());
    if (!sworn && unlogged != null && unlogged.poll() != null) unlogged = null;
    if (!sworn && agenda.poll() != null && effects.isUnrivalled() && oaths.due(self, nowMillis)) {
      effects.propose(new BankEvent.Sworn(self));
    }
    pledge(state.register(), nowMillis);
    Membership own = circle.members();
    if (unlogged != null && own.merged(unlogged.members()).equals(own)) unlogged = null;
    letters.forEach((hub, letter) -> {
      if (letter.poll() != null && !(sworn && agrees() && letter.poll().equals(agenda.poll())))
        return;
      Membership theirs = letter.members();
      boolean fits =
          charter.configured().agreesWith(theirs) && charter.site() < theirs.banks().size();
      // A hub that lacks a departure may have counted the word of the bank that left.
      fits &= theirs.has(charter.site()) || theirs.hasDeparturesOf(own);
      if (fits && unlogged == null && !own.merged(theirs).equals(own)) unlogged = letter;
      if (!theirs.merged(own).equals(theirs))
        effects.signal(hub, new Signal.Members(own, null, fence.taken()));
    });
    letters.clear();
    if (unlogged == null) return;
    BankEvent next =
        fence.taken() < unlogged.taken()
            ? new BankEvent.Fenced(fence.taking(unlogged.taken()))
            : new BankEvent.Seated(unlogged.members(), unlogged.poll() == null ? null : self);
    if (proposals.due(next, nowMillis)) effects.propose(next);
  }

  private void pledge(Register register, long nowMillis) {
    pledges = register.pledged();
    List<Pledge> asked = agenda.pledges();
    if (asked != null
        && !register.pledging(asked).equals(register)
        && effects.isUnrivalled()
        && pledgings.due(asked, nowMillis)) {
      effects.propose(new BankEvent.Pledged(asked));
    }
  }

  /** Whether the log may be about to have other members than the bank would tell a hub. */
  boolean isLogging() {
    return unlogged != null;
  }

  Stance stance(List<Motion> motions, boolean seconded) {
    Long confirms = agenda.poll();
    if (confirms != null && (isLogging() || !sworn)) confirms = ABSTAINS;
    // A pledge that stops a motion also ends its poll, and the hub would open one again and again.
    boolean mayObject = !motions.isEmpty() && pledges != null && !pledges.isEmpty();
    return new Stance(
        circle.edition(),
        motions,
        effects.level(),
        confirms,
        seconded && !motions.isEmpty() ? true : null,
        effects.isUnrivalled() ? null : true,
        confirms != null || mayObject ? pledges : null);
  }

  /** The last that the hub told, however long ago, unless the members have changed since. */
  Agenda agenda() {
    return agrees() ? agenda : Agenda.NONE;
  }

  /** Whether the hub goes by this bank's members. */
  boolean agrees() {
    return circle.edition().equals(hubsEdition);
  }

  boolean lacksAChange() {
    return hubsEdition != null && hubsEdition.changes() > circle.edition().changes();
  }

  /** Whether a hub that directs it has listed others for longer than a change takes. */
  boolean disagrees(boolean directed, long nowMillis) {
    return discord.lasted(directed && !agrees(), Timing.DISCORD_MILLIS, nowMillis);
  }
}
