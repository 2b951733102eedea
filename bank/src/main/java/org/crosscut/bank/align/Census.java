package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;

/**
 * The accounts of one of a bank's own slices that have proved to be vertices. They set the bound on
 * traffic, and are counted before their ids, which may not fit under it, are asked for.
 */
final class Census {
  private final BitSet known = new BitSet();
  private final LongSet unknownKeys = new LongOpenHashSet();
  private long largestOffer;

  /** Begins with those in the bank's own share. */
  Census(Slice slice) {
    for (int account = 0; account < slice.size(); account++) {
      if (slice.vertex()[account] >= 0) known.set(account);
    }
  }

  /** Notes that one peer pays so many. */
  synchronized void offered(long accounts) {
    largestOffer = Math.max(largestOffer, accounts);
  }

  /** By their places in the slice. */
  synchronized void add(BitSet accounts) {
    known.or(accounts);
  }

  /** One that the bank has never seen, by its {@linkplain Unknown#key key}. */
  synchronized void add(long key) {
    unknownKeys.add(key);
  }

  synchronized long vertices() {
    return Math.max(largestOffer, (long) known.cardinality() + unknownKeys.size());
  }
}
