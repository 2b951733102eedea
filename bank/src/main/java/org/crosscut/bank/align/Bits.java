package org.crosscut.bank.align;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads large sets a slice at a time. */
final class Bits {
  private static final int SLICE = 1 << 18;

  private Bits() {}

  /** The members, ascending. The set must not change until the stream is used up. */
  static Stream<int[]> slices(BitSet set) {
    return IntStream.range(0, Math.ceilDiv(set.length(), SLICE))
        .mapToObj(slice -> members(set, slice * SLICE));
  }

  /** The places of the numbers that are in a set, which is given as its words. */
  static int[] placesOfMembers(long[] words, int[] numbers) {
    int[] places = new int[numbers.length];
    int count = 0;
    for (int i = 0; i < numbers.length; i++) {
      int word = numbers[i] >>> 6;
      places[count] = i;
      count += word < words.length ? (int) (words[word] >>> numbers[i]) & 1 : 0;
    }
    return Arrays.copyOf(places, count);
  }

  private static int[] members(BitSet set, int first) {
    BitSet slice = set.get(first, first + Math.min(SLICE, set.length() - first));
    int[] members = new int[slice.cardinality()];
    long[] words = slice.toLongArray();
    for (int word = 0, next = 0; word < words.length; word++) {
      for (long bits = words[word]; bits != 0; bits &= bits - 1) {
        members[next++] = first + word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return members;
  }
}
