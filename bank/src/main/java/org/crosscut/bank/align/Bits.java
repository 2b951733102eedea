package org.crosscut.bank.align;

import java.util.BitSet;

/** Lists large sets without the copies that a stream makes, which does not know their size. */
final class Bits {
  private Bits() {}

  static int[] members(BitSet set) {
    int[] members = new int[set.cardinality()];
    long[] words = set.toLongArray();
    for (int word = 0, next = 0; word < words.length; word++) {
      for (long bits = words[word]; bits != 0; bits &= bits - 1) {
        members[next++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return members;
  }
}
