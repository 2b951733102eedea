package org.crosscut.protocol.control;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells of a departure to a site that has missed it, and so still calls: a bank that was removed
 * while cut off, or a hub that takes this bank for a member. A site that is stopped costs nothing.
 */
final class Farewells {
  /** Each costs a handshake, and a site of release 0.5 goes on calling. */
  private static final long AGAIN_MILLIS = 15_000;

  private final Effects<?, ?> effects;
  private final BitSet callers = new BitSet();
  private final Map<Integer, Pacer> notes = new HashMap<>();

  Farewells(Effects<?, ?> effects) {
    this.effects = effects;
  }

  void knocked(int site) {
    callers.set(site);
  }

  void answer(Signal.Members letter, long nowMillis) {
    for (int site = callers.nextSetBit(0); site >= 0; site = callers.nextSetBit(site + 1)) {
      Pacer pacer = notes.computeIfAbsent(site, _ -> new Pacer(AGAIN_MILLIS));
      if (pacer.due(letter.members(), nowMillis)) effects.leaveNote(site, letter);
    }
    callers.clear();
  }
}
