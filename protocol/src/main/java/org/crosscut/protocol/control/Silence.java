package org.crosscut.protocol.control;

import java.util.Map;
import java.util.TreeMap;

/**
 * For how long a leader has had nothing from each site. It tells its voters, so that an election
 * does not start the count towards a refusal again.
 */
public record Silence(Map<Integer, Long> millisBySite) {
  public static final Silence NONE = new Silence(Map.of());

  /**
   * One patient election. Nobody listened meanwhile, so more could make a healthy site look lost.
   */
  private static final long MOST_UNWATCHED_MILLIS = 6500;

  /** What a new leader goes on from, if it was told this so long ago. */
  public Silence after(long elapsedMillis) {
    return elapsedMillis > Timing.OUTAGE_MILLIS
        ? NONE
        : longerBy(Math.min(elapsedMillis, MOST_UNWATCHED_MILLIS));
  }

  public Silence longerBy(long moreMillis) {
    Map<Integer, Long> later = new TreeMap<>(millisBySite);
    later.replaceAll((_, millis) -> millis + moreMillis);
    return new Silence(later);
  }
}
