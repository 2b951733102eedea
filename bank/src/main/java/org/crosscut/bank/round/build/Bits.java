package org.crosscut.bank.round.build;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/** Sets of numbers as the bits of an array. */
public final class Bits {
  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

  private static final int STRETCH = 1 << 10;

  private Bits() {}

  /** An empty set of numbers below {@code size}. */
  public static long[] below(int size) {
    return new long[Math.ceilDiv(size, Long.SIZE)];
  }

  public static boolean has(long[] bits, int number) {
    return (bits[number >>> 6] >>> number & 1) != 0;
  }

  /** Several threads may add at once. */
  public static void add(long[] bits, int number) {
    var _ = (long) WORDS.getAndBitwiseOr(bits, number >>> 6, 1L << number);
  }

  /** The same for some bits of the word that has this number. */
  public static void addWord(long[] bits, int number, long word) {
    var _ = (long) WORDS.getAndBitwiseOr(bits, number >>> 6, word);
  }

  /** The places of those of the first numbers that are in the set. It takes no branch on a bit. */
  public static int[] placesOfMembers(long[] bits, int[] numbers, int count) {
    int[] places = new int[STRETCH];
    int found = 0;
    for (int first = 0; first < count; first += STRETCH) {
      if (found + STRETCH > places.length) places = Arrays.copyOf(places, 2 * places.length);
      for (int i = first, end = Math.min(count, first + STRETCH); i < end; i++) {
        places[found] = i;
        found += (int) (bits[numbers[i] >>> 6] >>> numbers[i]) & 1;
      }
    }
    return Arrays.copyOf(places, found);
  }
}
