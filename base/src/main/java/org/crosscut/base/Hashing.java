package org.crosscut.base;

/**
 * Randomness as a function of a seed and a position, so that any thread or rank draws the same
 * value. Built on the SplitMix64 finalizer (Steele, Lea and Flood, 2014). Not cryptographic.
 */
public final class Hashing {
  private static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;

  private Hashing() {}

  public static long mix(long seed, long a) {
    return scramble(scramble(seed + GOLDEN_GAMMA) + a * GOLDEN_GAMMA);
  }

  public static long mix(long seed, long a, long b) {
    return scramble(mix(seed, a) + b * GOLDEN_GAMMA);
  }

  /** A hash as a number in [0, 1). */
  public static double unit(long hash) {
    return (hash >>> 11) * 0x1p-53;
  }

  private static long scramble(long value) {
    long z = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }
}
