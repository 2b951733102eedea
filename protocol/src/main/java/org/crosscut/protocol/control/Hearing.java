package org.crosscut.protocol.control;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/**
 * When each site was last heard in this tenure, and whether it hears this one. One not yet heard
 * counts as unreachable.
 */
final class Hearing {
  private final long[] lastMillis;
  private final long[] deafMillis;
  private final boolean[] heard;
  private long beganMillis;
  private long excusedMillis;

  Hearing(long nowMillis) {
    int sites = HubSite.SITES;
    beganMillis = nowMillis;
    lastMillis = new long[sites];
    deafMillis = new long[sites];
    heard = new boolean[sites];
    Arrays.fill(lastMillis, nowMillis);
  }

  /**
   * Notes a signal. A link that stalls one way is closed by its deaf end some seconds later, and
   * the other end's count must not begin only then.
   *
   * @param deafMillis for how long the site says that it has had nothing from this one
   */
  void heard(int site, long deafMillis, long nowMillis) {
    if (excusedMillis > 0) {
      // The first site is back, so the others have no more excuse once they have had as long.
      Arrays.setAll(lastMillis, other -> lastMillis[other] - excusedMillis);
      excusedMillis = 0;
      beganMillis = nowMillis;
    }
    lastMillis[site] = nowMillis;
    this.deafMillis[site] = deafMillis;
    heard[site] = true;
  }

  /**
   * A site that hears well may still have had nothing for a beat and a second. That is told as no
   * deafness, since a number that keeps changing costs bytes.
   */
  static long unusual(long deafMillis, boolean sparing) {
    return deafMillis > Timing.beatMillis(sparing) + Timing.HEARTBEAT_MILLIS ? deafMillis : 0;
  }

  /** Counts a newcomer's silence from now. */
  void expect(int site, long nowMillis) {
    lastMillis[site] = nowMillis;
  }

  /** Goes on from an earlier leader's count. */
  void inherit(Silence silence, long nowMillis) {
    silence.millisBySite().forEach((site, millis) -> lastMillis[site] = nowMillis - millis);
    excusedMillis = silence.excusedMillis();
  }

  /**
   * Of signals and of data from each of the sites, or of this one's at a site that is deaf to it.
   */
  Silence silence(List<Integer> sites, IntToLongFunction millisSinceData, long nowMillis) {
    Map<Integer, Long> millis = new TreeMap<>();
    sites.forEach(site -> {
      long unheard = deafMillis[site] > 0 ? silentMillis(site, nowMillis) : 0;
      millis.put(site, Math.max(unheard, silence(site, millisSinceData, nowMillis)));
    });
    return new Silence(millis, 0);
  }

  long silence(int site, IntToLongFunction millisSinceData, long nowMillis) {
    return Math.min(nowMillis - lastMillis[site], millisSinceData.applyAsLong(site));
  }

  /** Whether neither signals nor data have come for long, whatever the site hears of this one. */
  boolean isSilent(int site, IntToLongFunction millisSinceData, long nowMillis) {
    return silence(site, millisSinceData, nowMillis) > Timing.UNREACHABLE_MILLIS;
  }

  /** Since signals last passed both ways. */
  long silentMillis(int site, long nowMillis) {
    return nowMillis - lastMillis[site] + deafMillis[site];
  }

  boolean unreachable(int site, long nowMillis) {
    return !heard[site] || silentMillis(site, nowMillis) > Timing.UNREACHABLE_MILLIS;
  }

  /** Whether a site that works has had time to connect to this leader. */
  boolean hasListened(long nowMillis) {
    return nowMillis - beganMillis >= Timing.LISTENING_MILLIS;
  }
}
