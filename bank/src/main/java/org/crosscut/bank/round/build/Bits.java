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

  /** All numbers below {@code size}. */
  static long[] allBelow(int size) {
    long[] bits = below(size);
    Arrays.fill(bits, -1L);
    if (size > 0) bits[bits.length - 1] >>>= -size;
    return bits;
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

  /**
   * Adds the first numbers, and overwrites them. Only those that are missing cost an atomic step.
   */
  static void addAll(long[] bits, int[] numbers, int count) {
    int missing = 0;
    for (int i = 0; i < count; i++) {
      int number = numbers[i];
      numbers[missing] = number;
      missing += (int) (~bits[number >>> 6] >>> number) & 1;
    }
    for (int i = 0; i < missing; i++) add(bits, numbers[i]);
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
