package org.crosscut.bank.round.build;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/** Sets of numbers as the bits of an array, which several threads may set at once. */
public final class Bits {
  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

  private static final int STRETCH = 1 << 10;

  private Bits() {}

  /** An empty set of numbers below {@code size}. */
  public static long[] below(int size) {
    return new long[Math.ceilDiv(size, Long.SIZE)];
  }

  public static boolean has(long[] bits, int number) {
    return count(bits, number) != 0;
  }

  /** One if the set has the number, and else zero. */
  private static int count(long[] bits, int number) {
    return (int) (bits[number >>> 6] >>> number) & 1;
  }

  public static void add(long[] bits, int number) {
    var _ = (long) WORDS.getAndBitwiseOr(bits, number >>> 6, 1L << number);
  }

  static void addAll(long[] bits, int[] numbers, int count) {
    for (int place : sift(bits, numbers, count, 1)) {
      if (!has(bits, numbers[place])) add(bits, numbers[place]);
    }
  }

  /** The places of those of the first numbers that are in the set. */
  public static int[] placesOfMembers(long[] bits, int[] numbers, int count) {
    return sift(bits, numbers, count, 0);
  }

  /** With no branch on a bit, so that the cache misses overlap. */
  private static int[] sift(long[] bits, int[] numbers, int count, int unwanted) {
    int[] places = new int[STRETCH];
    int found = 0;
    for (int first = 0; first < count; first += STRETCH) {
      if (found + STRETCH > places.length) places = Arrays.copyOf(places, 2 * places.length);
      for (int i = first, end = Math.min(count, first + STRETCH); i < end; i++) {
        places[found] = i;
        found += count(bits, numbers[i]) ^ unwanted;
      }
    }
    return Arrays.copyOf(places, found);
  }
}
