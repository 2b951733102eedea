package org.crosscut.site.node;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.crosscut.protocol.control.Reach;
import org.crosscut.protocol.control.Timing;
import org.jspecify.annotations.Nullable;

/**
 * When a leader should give way because another voter may reach a site that it cannot. Only leaders
 * hold sessions, so the way to find out is to try. A voter waits twice as long before each further
 * try, since all of the site's routes may be broken. Not thread-safe.
 */
final class StandDown {
  /** For third sites to notice a death too. An election then still comes before a refusal. */
  private static final long FIRST_MILLIS = 2000;

  /**
   * For the other end to try first. A round leaves time for only one election at each end, and a
   * bank that cannot hear the hub does not know whether one runs.
   */
  private static final long SECOND_MILLIS = 3000;

  /**
   * After one early try it is most likely the whole site that is cut off. And one that has never
   * been heard may have been restored, and the others take 30 s to believe a leader with so low a
   * term.
   */
  private static final long ISOLATED_MILLIS = 34_000;

  private static final int MOST_DOUBLINGS = 8;
  private static final int EVERY_SITE = -1;

  private final IntPredicate goesFirst;
  private final Map<Integer, Long> sinceMillis = new HashMap<>();
  private @Nullable Long leadingSinceMillis;
  private int tries;
  private boolean wasHeard;
  private boolean triedEarly;

  /** {@code goesFirst} says whether a site's leader gives way before this one. */
  StandDown(IntPredicate goesFirst) {
    this.goesFirst = goesFirst;
  }

  /** Says that this site's leader, whichever it is, reaches all others. */
  void allReached() {
    tries = 0;
    wasHeard = true;
    triedEarly = false;
  }

  void tenureEnded() {
    leadingSinceMillis = null;
    sinceMillis.clear();
  }

  /**
   * Whether to give way now. A leader inherits the silence of the one before, which says nothing of
   * its own routes. Only a running round, which that silence would soon end, is worth a hasty try.
   */
  boolean isDue(Reach reach, boolean inRound, long nowMillis) {
    if (leadingSinceMillis == null) leadingSinceMillis = nowMillis;
    if (!inRound && nowMillis - leadingSinceMillis < Timing.UNREACHABLE_MILLIS) return false;
    List<Integer> suspects = reach.isolated() ? List.of(EVERY_SITE) : reach.parted();
    sinceMillis.keySet().retainAll(suspects);
    suspects.forEach(site -> sinceMillis.putIfAbsent(site, nowMillis));
    if (reach.isolated() && (wasHeard || inRound) && !triedEarly) {
      triedEarly = nowMillis - sinceMillis.getOrDefault(EVERY_SITE, nowMillis) >= SECOND_MILLIS;
      return triedEarly;
    }
    boolean due =
        sinceMillis.entrySet().stream()
            .anyMatch(since -> nowMillis - since.getValue() >= patience(since.getKey()) << tries);
    if (due) {
      tries = Math.min(tries + 1, MOST_DOUBLINGS);
      sinceMillis.clear();
    }
    return due;
  }

  private long patience(int site) {
    if (site == EVERY_SITE) return ISOLATED_MILLIS;
    return goesFirst.test(site) ? SECOND_MILLIS : FIRST_MILLIS;
  }
}
