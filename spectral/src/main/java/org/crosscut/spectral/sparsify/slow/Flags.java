package org.crosscut.spectral.sparsify.slow;

/** Picks some entries of a chunk without a branch for each. */
final class Flags {
  private Flags() {}

  /** Replaces ones and zeros by the places of the ones, and returns their number. */
  static int listInPlace(int size, int[] flags) {
    int count = 0;
    for (int i = 0; i < size; i++) {
      int flag = flags[i];
      flags[count] = i;
      count += flag;
    }
    return count;
  }
}
