package org.crosscut.site.team;

/**
 * How one node answers its leader's calls. Silence is counted from the first call that it has not
 * answered, so it does not depend on how often the leader asks.
 */
public final class Pulse {
  /** A node this slow to answer is given no new work. */
  static final long PROMPT_MILLIS = 1000;

  /** Trouble for this long sets a spare to work, which costs nothing if the node recovers. */
  static final long SUSPECT_MILLIS = 2500;

  /** A node this slow to answer is reported as down, and calls to it go elsewhere. */
  static final long DOWN_MILLIS = 3000;

  /** Trouble for this long is taken as a death, even if the site must then start again. */
  static final long LOST_MILLIS = 8000;

  private static final long NEVER = Long.MAX_VALUE;

  private long unansweredSinceMillis = NEVER;
  private boolean known;
  private boolean refused;
  private long process;
  private long restarts;

  public void asked(long nowMillis) {
    unansweredSinceMillis = Math.min(unansweredSinceMillis, nowMillis);
  }

  /** {@code byProcess} differs between any two processes of the node. */
  public void answered(long byProcess) {
    restarts += known && process != byProcess ? 1 : 0;
    process = byProcess;
    known = true;
    refused = false;
    unansweredSinceMillis = NEVER;
  }

  /**
   * Nothing listens at its machine, or it has left the site. No pause or delay can cause either.
   */
  public void refused() {
    refused = true;
  }

  public long silentMillis(long nowMillis) {
    return Math.max(0, nowMillis - unansweredSinceMillis);
  }

  public boolean prompt(long nowMillis) {
    return known && !refused && silentMillis(nowMillis) <= PROMPT_MILLIS;
  }

  /** Whether its first answer is worth waiting for before a team is picked. */
  public boolean undecided(long nowMillis) {
    return !known && !refused && silentMillis(nowMillis) <= PROMPT_MILLIS;
  }

  public boolean down(long nowMillis) {
    return !known || refused || silentMillis(nowMillis) >= DOWN_MILLIS;
  }

  public boolean lost(long nowMillis) {
    return refused || silentMillis(nowMillis) >= LOST_MILLIS;
  }

  /** Changes whenever the node has forgotten what it was doing. */
  long restarts() {
    return restarts;
  }
}
