package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;

/**
 * The bank's accounts that have proved to be vertices. They set the bound on traffic, and are
 * counted before their ids, which may not fit under it, are asked for.
 */
final class Census {
  private final BitSet known;
  private final LongSet unknownKeys = new LongOpenHashSet();
  private final long largestOffer;

  /**
   * Begins with those in the bank's own share, by place. It goes on in that set.
   *
   * @param largestOffer the most that one peer pays
   */
  Census(BitSet inShare, long largestOffer) {
    this.known = inShare;
    this.largestOffer = largestOffer;
  }

  /** By their places in the bank's roll. */
  synchronized void add(int[] places) {
    for (int place : places) known.set(place);
  }

  /** Some that the bank has never seen, by their {@linkplain Unknown#key keys}. */
  synchronized void add(long[] keys) {
    for (long key : keys) unknownKeys.add(key);
  }

  synchronized long vertices() {
    return Math.max(largestOffer, (long) known.cardinality() + unknownKeys.size());
  }
}
