package org.crosscut.protocol.control;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bank's watch on its links to the other banks.
 *
 * <p>Pairs outgrow the bytes that a round allows each bank. So in a {@linkplain Pace#HUSHED hushed}
 * round a link that has just proved to work <em>rests</em>: the bank only answers pings there, and
 * takes the peer for heard. The hub still watches every bank, and ends the hush once nothing moves
 * without a message. A link may break while it rests, so reads are stale until it is heard again.
 */
final class Pings {
  private final int bank;
  private final int hub;
  private final Effects<?, ?> effects;
  private final Hearing hearing;
  private final List<Pacer> pacers;
  private final BitSet resting = new BitSet();
  private final BitSet unproved = new BitSet();
  private final BitSet heard = new BitSet();
  private final BitSet asking = new BitSet();
  private final BitSet hearsHub = new BitSet();

  Pings(int bank, int banks, Effects<?, ?> effects, Hearing hearing) {
    this.bank = bank;
    this.hub = banks;
    this.effects = effects;
    this.hearing = hearing;
    this.pacers = Stream.generate(() -> new Pacer(Timing.pingMillis(banks))).limit(banks).toList();
  }

  void hear(int peer, Signal.Ping ping) {
    heard.set(peer);
    unproved.clear(peer);
    hearsHub.set(peer, ping.lacksHub() == null);
    if (ping.answer() == null) asking.set(peer);
  }

  void step(@Nullable Directive directive, @Nullable String currency, long nowMillis) {
    Boolean lacksHub = hearing.unreachable(hub, nowMillis) ? true : null;
    Pace pace = directive == null ? Pace.USUAL : directive.pace();
    for (int peer = 0; peer < hub; peer++) {
      if (peer == bank) continue;
      boolean missed = directive != null && directive.misses(peer);
      if (missed && resting.get(peer)) {
        // The hub's leader suspects its own route unless this bank misses the peer as soon.
        hearing.heard(peer, 0, nowMillis - Timing.UNREACHABLE_MILLIS - 1);
      }
      boolean mayRest = pace == Pace.HUSHED && lacksHub == null && !missed;
      boolean rests = mayRest && (resting.get(peer) || heard.get(peer));
      resting.set(peer, rests);
      Signal.Ping ping = new Signal.Ping(currency, lacksHub, rests ? true : null);
      boolean due = pacers.get(peer).due(ping, Timing.beatMillis(pace.isSparing()), nowMillis);
      if (rests ? asking.get(peer) : due) effects.signal(peer, ping);
      if (rests) {
        hearing.heard(peer, 0, nowMillis);
        unproved.set(peer);
        hearsHub.clear(peer);
      }
    }
    heard.clear();
    asking.clear();
  }

  /** Whether nothing is to be expected of the site. */
  boolean rests(int site) {
    return resting.get(site);
  }

  /** Whether some link may have been broken for long, unnoticed. */
  boolean inDoubt() {
    return !unproved.isEmpty();
  }

  /** The peers that last said that they hear the hub. */
  IntStream hearingTheHub() {
    return hearsHub.stream();
  }
}
