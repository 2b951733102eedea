package org.crosscut.bank.align;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** A set of ids in {@link Names}. */
public final class Ids {
  /** The dictionary ids, as a {@link BitSet}'s words. */
  private final long[] known;

  /** {@code i} for each id {@code ~i}. */
  private final BitSet lacking;

  Ids(BitSet known, BitSet lacking) {
    this.known = known.toLongArray();
    this.lacking = lacking;
  }

  /** The places at which the list has members, ascending. */
  public int[] placesIn(int[] ids) {
    int[] places = Bits.placesOfMembers(known, ids);
    if (lacking.isEmpty()) return places;
    IntStream others =
        IntStream.range(0, ids.length).filter(i -> ids[i] < 0 && lacking.get(~ids[i]));
    return IntStream.concat(Arrays.stream(places), others).sorted().toArray();
  }
}
