package org.crosscut.bank.flows;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Most inner links are honest, so each loses points, and few are picked. This finds those that are
 * but one more like payment in a fan that crosses banks anyway, to which neither applies.
 */
final class Fans {
  /** So many like links with other banks make one. With two, honest groups rise in the list. */
  private static final int FEWEST_LINKS = 3;

  /** An account with more in one direction is a shop or an employer. This bounds the work too. */
  private static final int MOST_LINKS = 32;

  private final Pool pool;
  private final Scoring scoring;
  private final Long2ObjectMap<int[]> linksBySide = new Long2ObjectOpenHashMap<>();

  /** {@code crossing} are a list's live links with other banks, by their numbers in the pool. */
  Fans(Pool pool, Scoring scoring, IntStream crossing) {
    this.pool = pool;
    this.scoring = scoring;
    long[] keys =
        crossing
            .mapToLong(
                link -> side(pool.account(link), pool.isIncoming(link)) << Integer.SIZE | link)
            .toArray();
    Arrays.sort(keys);
    for (int from = 0, to = 0; from < keys.length; from = to) {
      long side = keys[from] >>> Integer.SIZE;
      while (to < keys.length && keys[to] >>> Integer.SIZE == side) to++;
      if (to - from >= FEWEST_LINKS && to - from <= MOST_LINKS) {
        linksBySide.put(side, Arrays.stream(keys, from, to).mapToInt(key -> (int) key).toArray());
      }
    }
  }

  private static long side(int account, boolean isIncoming) {
    return 2L * account + (isIncoming ? 1 : 0);
  }

  boolean include(int inner) {
    return fits(inner, side(pool.account(inner), false))
        || fits(inner, side(pool.other(inner), true));
  }

  private boolean fits(int inner, long side) {
    int[] links = linksBySide.get(side);
    return links != null
        && Arrays.stream(links).filter(link -> areAlike(inner, link)).count() >= FEWEST_LINKS;
  }

  private boolean areAlike(int one, int other) {
    int apart = Math.abs(pool.size(one) - pool.size(other));
    return Scoring.areAlike(apart)
        && scoring.joint(0, apart, Math.abs(pool.day(one) - pool.day(other))) > 0;
  }
}
