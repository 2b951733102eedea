package org.crosscut.protocol.control;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A bank's watch on its links to the other banks.
 *
 * <p>Pairs outgrow the bytes that a round allows each bank. So a link that has just proved to work
 * may <em>rest</em>: the bank only answers pings there, and takes the peer for heard. The hub still
 * watches every bank.
 *
 * <p>Among few banks, links rest in a {@linkplain Pace#HUSHED hushed} round. One may break
 * meanwhile, so reads are stale until it is heard again.
 *
 * <p>In a crowd all links rest, but those to the bank's two neighbours, who pass on the currency
 * and tell whether the hub is there. A link must prove itself again when its session has ended, and
 * when a round {@linkplain Pace#STALLED stalls}.
 */
final class Pings {
  private final int bank;
  private final Circle circle;
  private final Effects<?, ?> effects;
  private final Hearing hearing;
  private final Map<Integer, Pacer> pacers = new HashMap<>();
  private final BitSet resting = new BitSet();
  private final BitSet unproved = new BitSet();
  private final BitSet heard = new BitSet();
  private final BitSet asking = new BitSet();
  private final BitSet hearsHub = new BitSet();
  private Pace pace = Pace.USUAL;

  Pings(int bank, Circle circle, Effects<?, ?> effects, Hearing hearing) {
    this.bank = bank;
    this.circle = circle;
    this.effects = effects;
    this.hearing = hearing;
  }

  void hear(int peer, Signal.Ping ping) {
    heard.set(peer);
    unproved.clear(peer);
    hearsHub.set(peer, ping.lacksHub() == null);
    if (ping.answer() == null) asking.set(peer);
  }

  void step(
      @Nullable Directive directive, @Nullable String currency, boolean keeps, long nowMillis) {
    Boolean lacksHub = hearing.unreachable(Hubs.PUBLISHER, nowMillis) ? true : null;
    Pace before = pace;
    pace = directive == null ? Pace.USUAL : directive.pace();
    if (pace == Pace.STALLED && before != pace) resting.clear();
    boolean crowd = circle.isCrowd();
    int own = circle.banks().indexOf(bank);
    for (int place = 0; place < circle.size(); place++) {
      int peer = circle.banks().get(place);
      if (peer == bank) continue;
      boolean missed = !crowd && directive != null && directive.misses(peer);
      if (missed && resting.get(peer)) {
        // The hub's leader suspects its own route unless this bank misses the peer as soon.
        hearing.heard(peer, 0, nowMillis - Timing.UNREACHABLE_MILLIS - 1);
      }
      boolean mayRest =
          crowd
              ? !areNeighbours(own, place) && effects.isConnected(peer)
              : pace == Pace.HUSHED && lacksHub == null && !missed;
      boolean rests = mayRest && (resting.get(peer) || heard.get(peer));
      resting.set(peer, rests);
      Signal.Ping ping =
          new Signal.Ping(currency, lacksHub, rests ? true : null, keeps ? true : null);
      Pacer pacer = pacers.computeIfAbsent(peer, _ -> new Pacer(Timing.HEARTBEAT_MILLIS));
      boolean due = pacer.due(ping, Timing.beatMillis(pace.isSparing()), nowMillis);
      if (rests ? asking.get(peer) : due) effects.signal(peer, ping);
      if (rests) {
        hearing.heard(peer, 0, nowMillis);
        unproved.set(peer, !crowd);
        hearsHub.clear(peer);
      }
    }
    heard.clear();
    asking.clear();
  }

  private boolean areNeighbours(int place, int other) {
    int apart = Math.abs(place - other);
    return apart == 1 || apart == circle.size() - 1;
  }

  /** Whether nothing is to be expected of the site. */
  boolean rests(int site) {
    return resting.get(site);
  }

  /** The other banks, but for those whose links rest. */
  List<Integer> watched() {
    return circle.where(peer -> peer != bank && !resting.get(peer));
  }

  /** Whether some link may have been broken for long, unnoticed. */
  boolean inDoubt() {
    return unproved.stream().anyMatch(circle::has);
  }

  /** The peers that last said that they hear the hub. */
  IntStream hearingTheHub() {
    return hearsHub.stream();
  }
}
