package org.crosscut.protocol.control;

import java.util.Arrays;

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

  long silentMillis(int site, long nowMillis) {
    return nowMillis - lastMillis[site];
  }

  boolean unreachable(int site, long nowMillis) {
    return !heard[site] || silentMillis(site, nowMillis) > Timing.UNREACHABLE_MILLIS;
  }
}
