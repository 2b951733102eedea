package org.crosscut.net.gateway;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.crosscut.net.gateway.Packet.Fingerprint;
import org.jspecify.annotations.Nullable;

/** A bank's record of which of a round's bodies the hub's porters hold. Not thread-safe. */
final class Detours {
  /**
   * More than one stall of each lane, with no answer between. On a slow link they would recur, and
   * each wastes bytes.
   */
  private static final int MOST_STALLS = Porter.LANES;

  /**
   * In place of a porter, for a body that went to an earlier leader. The team may have read it, and
   * then needs only its label.
   */
  static final String NOBODY = "";

  private final long round;
  private final Map<Fingerprint, String> porters = new HashMap<>();
  private final Set<Fingerprint> lost = new HashSet<>();
  private final Map<String, Integer> stalls = new HashMap<>();

  Detours(long round) {
    this.round = round;
  }

  long round() {
    return round;
  }

  void place(Fingerprint body, String porter) {
    if (!lost.contains(body)) porters.put(body, porter);
  }

  void withhold(Fingerprint body) {
    if (!porters.containsKey(body)) place(body, NOBODY);
  }

  /** Returns whether the body was withheld until now. */
  boolean release(Fingerprint body) {
    return porters.remove(body, NOBODY);
  }

  @Nullable String porterOf(Fingerprint body) {
    return porters.get(body);
  }

  /** Returns whether this is news. The body takes no second detour. */
  boolean lose(Fingerprint body) {
    porters.remove(body);
    return lost.add(body);
  }

  boolean mayTake(Fingerprint body) {
    return body.length() <= Packet.MAX_PARCEL_BYTES
        && !porters.containsKey(body)
        && !lost.contains(body);
  }

  void noteStall(String porter) {
    stalls.merge(porter, 1, Integer::sum);
  }

  void noteAnswer(String porter) {
    stalls.remove(porter);
  }

  boolean trusts(String porter) {
    return stalls.getOrDefault(porter, 0) <= MOST_STALLS;
  }
}
