package org.crosscut.ledger.store;

import java.util.function.IntPredicate;

/**
 * From a hash to the records that may have it, among those that came in one stretch of time.
 *
 * <pre>
 * Entry = hash:33 numberPlusOne:31              bits; 0 is no entry
 * </pre>
 */
sealed interface HashRun permits HashTable, HashFile {
  int NUMBER_BITS = 31;
  long NUMBER_MASK = (1L << NUMBER_BITS) - 1;

  int size();

  /** Brings the entries of the hashes at the first places into the cache, if the result is used. */
  long touch(long[] hashes, int[] places, int count);

  /** Sets what is most likely the record of each of them, or -1. Not checked for damage. */
  void guess(long[] hashes, int[] places, int count, int[] numbers);

  /** The first of the hash's records that passes the test, or -1. Checked for damage. */
  int find(long hash, IntPredicate test);

  static long entry(long hash, int number) {
    return (hash & ~NUMBER_MASK) | (number + 1);
  }

  /** The entry's number if it has this hash, or else -1. */
  static int numberIf(long hash, long entry) {
    return (entry ^ hash) >>> NUMBER_BITS == 0 ? (int) (entry & NUMBER_MASK) - 1 : -1;
  }

  /** One of so many places. It never falls as hashes, or entries, rise in signed order. */
  static int home(long hash, int places) {
    return (int) Math.unsignedMultiplyHigh((hash & ~NUMBER_MASK) ^ Long.MIN_VALUE, places);
  }
}
