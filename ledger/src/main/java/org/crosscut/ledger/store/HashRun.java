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

  /** Brings a hash's entries into the cache, for as long as the caller uses the result. */
  long touch(long hash);

  /** Most likely the hash's record, if it is here, or else -1. Not checked for damage. */
  int guess(long hash);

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
