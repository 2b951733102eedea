package org.crosscut.bank.align;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Stream;

/**
 * A set of ids in {@link Names}.
 *
 * @param known the dictionary ids
 * @param lacking {@code i} for each id {@code ~i}
 */
public record Ids(BitSet known, BitSet lacking) {
  /** The places at which the list has members, ascending. */
  public int[] placesIn(int[] ids) {
    int[] places = new int[ids.length];
    int count = 0;
    for (int i = 0; i < ids.length; i++) {
      places[count] = i;
      count += Boolean.compare(ids[i] >= 0 ? known.get(ids[i]) : lacking.get(~ids[i]), false);
    }
    return Arrays.copyOf(places, count);
  }

  void addAll(Ids others) {
    known.or(others.known);
    lacking.or(others.lacking);
  }

  int size() {
    return known.cardinality() + lacking.cardinality();
  }

  Stream<int[]> slices() {
    return Stream.concat(Bits.slices(known), Stream.of(lacking.stream().map(i -> ~i).toArray()));
  }
}
