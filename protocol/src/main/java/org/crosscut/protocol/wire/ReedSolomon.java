package org.crosscut.protocol.wire;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Syndromes of a Reed-Solomon code, by which one who knows most of a word learns the rest: two for
 * each symbol that is wrong, wherever those are. The decoder is Berlekamp and Massey's, with
 * Chien's search and Forney's formula. Libraries offer parity for bytes, and no syndromes of wider
 * symbols.
 */
final class ReedSolomon {
  /**
   * The symbols of a word. The smallest field allows no more, and the work for each grows with it.
   */
  static final int LENGTH = 255;

  static final int FEWEST_BITS = 8;

  /** A word with too many errors passes for another once in 2 to this power. */
  private static final int EVIDENCE_BITS = 48;

  /** Primitive polynomials, from {@link #FEWEST_BITS} on. */
  private static final int[] POLYNOMIALS = {
    0x11d, 0x211, 0x409, 0x805, 0x1053, 0x201b, 0x4443, 0x8003, 0x1100b, 0x20009
  };

  private final int bits;
  private final int period;

  /** Over two periods. */
  private final int[] power;

  private final int[] log;

  /** For symbols of 8 to 17 bits. */
  ReedSolomon(int bits) {
    this.bits = bits;
    this.period = (1 << bits) - 1;
    this.power = new int[2 * period];
    this.log = new int[period + 1];
    for (int i = 0, value = 1; i < period; i++) {
      power[i] = value;
      power[period + i] = value;
      log[value] = i;
      value = value << 1 ^ (value >>> (bits - 1)) * POLYNOMIALS[bits - FEWEST_BITS];
    }
  }

  int bits() {
    return bits;
  }

  /** The syndromes that find so many errors beyond doubt. */
  int syndromesFor(int errors) {
    // That a random polynomial of this degree has all its roots is one chance in its factorial.
    double lacking = EVIDENCE_BITS;
    for (int root = 2; root <= errors && lacking > 0; root++)
      lacking -= StrictMath.log(root) / StrictMath.log(2);
    return 2 * errors + (int) Math.ceil(Math.max(0, lacking) / bits);
  }

  /** The first syndromes of {@code word[from..to)}. The j-th is its polynomial's value at α^j. */
  int[] syndromes(int[] word, int from, int to, int count) {
    int[] sums = new int[count];
    for (int at = from; at < to; at++) addPowers(word[at], at - from, sums);
    return sums;
  }

  /** Adds value × α^(step × j) to each {@code sums[j]}. */
  private void addPowers(int value, int step, int[] sums) {
    if (value == 0) return;
    for (int j = 0, exponent = log[value]; j < sums.length; j++) {
      sums[j] ^= power[exponent];
      exponent += step - period;
      exponent += exponent >> 31 & period;
    }
  }

  /** Turns a guess into the word that has these syndromes, or else leaves it and returns false. */
  boolean mendInPlace(int[] guess, int from, int to, int[] syndromes) {
    int[] difference = syndromes(guess, from, to, syndromes.length);
    for (int j = 0; j < difference.length; j++) difference[j] ^= syndromes[j];
    int[] locator = locator(difference);
    int errors = locator.length - 1;
    if (syndromesFor(errors) > syndromes.length) return false;
    // By place i, the locator's even and odd terms at α^-i.
    int[][] terms = new int[2][to - from];
    for (int j = 0; j <= errors; j++) addPowers(locator[j], (period - j) % period, terms[j & 1]);
    int[] places = IntStream.range(0, to - from).filter(i -> terms[0][i] == terms[1][i]).toArray();
    if (places.length != errors) return false;
    int[] evaluator = new int[errors];
    Arrays.setAll(evaluator, j -> convolve(locator, Math.min(j, errors), difference, j));
    for (int place : places) {
      int value = 0;
      for (int j = errors - 1; j >= 0; j--)
        value = times(value, power[period - place]) ^ evaluator[j];
      guess[from + place] ^= over(value, terms[1][place]);
    }
    return true;
  }

  /** The shortest recurrence that makes the sequence. */
  private int[] locator(int[] sequence) {
    int[] current = new int[sequence.length + 1];
    current[0] = 1;
    int[] previous = {1};
    int length = 0;
    for (int n = 0, shift = 1, lastMiss = 1; n < sequence.length; n++, shift++) {
      int miss = convolve(current, length, sequence, n);
      if (miss == 0) continue;
      int[] before = 2 * length <= n ? Arrays.copyOf(current, length + 1) : previous;
      int factor = over(miss, lastMiss);
      for (int i = 0; i < previous.length; i++) current[i + shift] ^= times(factor, previous[i]);
      if (2 * length <= n) {
        length = n + 1 - length;
        previous = before;
        lastMiss = miss;
        shift = 0;
      }
    }
    return Arrays.copyOf(current, length + 1);
  }

  private int convolve(int[] polynomial, int degree, int[] sequence, int at) {
    int sum = 0;
    for (int i = 0; i <= degree; i++) sum ^= times(polynomial[i], sequence[at - i]);
    return sum;
  }

  private int times(int a, int b) {
    return a == 0 || b == 0 ? 0 : power[log[a] + log[b]];
  }

  private int over(int a, int b) {
    return a == 0 ? 0 : power[log[a] + period - log[b]];
  }
}
