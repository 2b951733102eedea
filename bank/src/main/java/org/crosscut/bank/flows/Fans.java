package org.crosscut.bank.flows;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.KeyOrder;

/**
 * Most inner links are honest, so each loses points, and few are picked. This finds those that are
 * but one more like payment in a fan that crosses banks anyway, to which neither applies.
 */
final class Fans {
  /** So many like links with other banks make one. With two, honest groups rise in the list. */
  private static final int FEWEST_LINKS = 3;

  /** An account with more in one direction is a shop or an employer. This bounds the work too. */
  private static final int MOST_LINKS = 32;

  /** A filter of a megabyte stays in the cache, and spares nearly all links the map. */
  private static final int FILTER_BITS = 23;

  private final long[] filter;
  private final Pool pool;
  private final Scoring scoring;
  private final Long2ObjectMap<int[]> linksBySide = new Long2ObjectOpenHashMap<>();

  /** {@code crossing} are a list's live links with other banks, by their numbers in the pool. */
  Fans(Pool pool, Scoring scoring, IntStream crossing) {
    this.pool = pool;
    this.scoring = scoring;
    int[] links = crossing.toArray();
    long[] keys = new long[links.length];
    for (int i = 0; i < links.length; i++) {
      keys[i] = side(pool.account(links[i]), pool.way(links[i]) / 2);
    }
    int[] order = KeyOrder.sortInPlace(keys);
    filter =
        new long
            [Math.min(1 << FILTER_BITS, Integer.highestOneBit(links.length | 1) * 2) / Long.SIZE
                + 1];
    for (int from = 0, to = 0; from < keys.length; from = to) {
      long side = keys[from];
      while (to < keys.length && keys[to] == side) to++;
      if (to - from >= FEWEST_LINKS && to - from <= MOST_LINKS) {
        filter[wordOf(side)] |= 1L << side;
        linksBySide.put(side, Arrays.stream(order, from, to).map(place -> links[place]).toArray());
      }
    }
  }

  private static long side(int account, int oneIfIncoming) {
    return 2L * account + oneIfIncoming;
  }

  private int wordOf(long side) {
    return (int) Math.unsignedMultiplyHigh((side >>> 6) * 0x9e3779b97f4a7c15L, filter.length);
  }

  boolean include(int inner) {
    return fits(inner, side(pool.account(inner), 0)) || fits(inner, side(pool.other(inner), 1));
  }

  private boolean fits(int inner, long side) {
    if ((filter[wordOf(side)] >>> side & 1) == 0) return false;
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
