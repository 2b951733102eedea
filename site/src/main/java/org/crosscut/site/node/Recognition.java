package org.crosscut.site.node;

import java.util.Optional;

/**
 * Whether a voter's process may take its log for the site's. All of a site's former voters may have
 * returned with their old disks, and only another site can tell them that they were removed. So a
 * leader saves no transfer until a hub has accepted it, or other sites have had time to object.
 */
final class Recognition {
  /** Less than an append waits, since ingest must go on without other sites. */
  static final long MILLIS = 3000;

  private volatile boolean presumed;
  private volatile boolean denied;
  private boolean asked;
  private long ledTerm = -1;
  private long ledSinceMillis;

  /**
   * Is called in each of the voter's steps. A follower counts its leader's time too, so that a
   * later election costs no wait.
   *
   * @return whether it is time to call the banks that would otherwise call this site
   */
  boolean step(boolean isLed, long term, boolean hearsAHub, long nowMillis) {
    if (!isLed || term != ledTerm) {
      ledSinceMillis = nowMillis;
      asked = false;
    }
    ledTerm = isLed ? term : -1;
    if (hearsAHub || nowMillis - ledSinceMillis >= MILLIS) presumed = true;
    boolean asks = !presumed && !asked && nowMillis - ledSinceMillis >= MILLIS / 3;
    asked |= asks;
    return asks;
  }

  void deny() {
    denied = true;
  }

  Optional<String> objection() {
    if (denied) return Optional.of("this voter was removed from its site");
    return presumed ? Optional.empty() : Optional.of("the site has just started");
  }
}
