package org.crosscut.protocol.control;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** When each site was last heard in this tenure. One not yet heard counts as unreachable. */
final class Hearing {
  private final long[] lastMillis;
  private final boolean[] heard;

  Hearing(int sites, long nowMillis) {
    lastMillis = new long[sites];
    heard = new boolean[sites];
    Arrays.fill(lastMillis, nowMillis);
  }

  void heard(int site, long nowMillis) {
    lastMillis[site] = nowMillis;
    heard[site] = true;
  }

  /** Goes on from an earlier leader's count. */
  void inherit(Silence silence, long nowMillis) {
    silence.millisBySite().forEach((site, millis) -> lastMillis[site] = nowMillis - millis);
  }

  /** Of signals and of data, from each of the sites. */
  Silence silence(IntStream sites, IntToLongFunction millisSinceData, long nowMillis) {
    Map<Integer, Long> millis = new TreeMap<>();
    sites.forEach(site ->
        millis.put(
            site, Math.min(silentMillis(site, nowMillis), millisSinceData.applyAsLong(site))));
    return new Silence(millis);
  }

  long silentMillis(int site, long nowMillis) {
    return nowMillis - lastMillis[site];
  }

  boolean unreachable(int site, long nowMillis) {
    return !heard[site] || silentMillis(site, nowMillis) > Timing.UNREACHABLE_MILLIS;
  }
}
