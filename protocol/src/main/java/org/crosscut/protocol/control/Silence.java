package org.crosscut.protocol.control;

import java.util.Map;
import java.util.TreeMap;

/**
 * For how long a leader has had nothing from each site. It tells its voters, so that an election
 * does not start the count towards a refusal again.
 *
 * @param excusedMillis more that has passed, and counts only once other sites prove to be in touch
 */
public record Silence(Map<Integer, Long> millisBySite, long excusedMillis) {
  public static final Silence NONE = new Silence(Map.of(), 0);

  /**
   * One patient election. Nobody listened meanwhile, so more could make a healthy site look lost.
   */
  private static final long MOST_UNWATCHED_MILLIS = 6500;

  /** What a new leader goes on from, if it was told this so long ago. */
  public Silence after(long elapsedMillis) {
    long counted = Math.min(elapsedMillis, MOST_UNWATCHED_MILLIS);
    return elapsedMillis > Timing.OUTAGE_MILLIS
        ? NONE
        : new Silence(longerBy(counted).millisBySite, elapsedMillis - counted);
  }

  public Silence longerBy(long moreMillis) {
    Map<Integer, Long> later = new TreeMap<>(millisBySite);
    later.replaceAll((_, millis) -> millis + moreMillis);
    return new Silence(later, excusedMillis);
  }
}
