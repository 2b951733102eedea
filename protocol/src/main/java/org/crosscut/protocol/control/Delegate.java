package org.crosscut.protocol.control;

import java.util.Map;
import java.util.TreeMap;
import org.crosscut.protocol.members.Membership;
import org.jspecify.annotations.Nullable;

/** A bank leader's part in changes of the members: it answers a hub's {@link Registrar}. */
final class Delegate {
  private final Charter charter;
  private final Circle circle;
  private final Effects<BankEvent, ?> effects;
  private final Map<Integer, Membership> letters = new TreeMap<>();
  private final Spell discord = new Spell();

  Delegate(Charter charter, Circle circle, Effects<BankEvent, ?> effects) {
    this.charter = charter;
    this.circle = circle;
    this.effects = effects;
  }

  void hear(int hub, Membership members) {
    letters.put(hub, members);
  }

  /** Logs what is news in each letter, and tells its sender what that lacked. */
  void step() {
    Membership own = circle.members();
    letters.forEach((hub, theirs) -> {
      boolean fits =
          charter.configured().agreesWith(theirs) && charter.site() < theirs.banks().size();
      if (fits && !own.merged(theirs).equals(own)) effects.propose(new BankEvent.Seated(theirs));
      if (!theirs.merged(own).equals(theirs)) effects.signal(hub, new Signal.Members(own));
    });
    letters.clear();
  }

  /** Whether the hub goes by this bank's members. */
  boolean agrees(Directive directive) {
    return directive.members().equals(circle.edition());
  }

  /** Whether it has not for longer than a change takes. */
  boolean disagrees(@Nullable Directive directive, long nowMillis) {
    return discord.lasted(
        directive != null && !agrees(directive), Timing.DISCORD_MILLIS, nowMillis);
  }
}
