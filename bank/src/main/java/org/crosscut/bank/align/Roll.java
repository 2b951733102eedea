package org.crosscut.bank.align;

import org.crosscut.base.Parallel;
import org.crosscut.ledger.Names;

/**
 * Accounts of one bank in the order of pseudonyms: by unsigned {@link KeyedHash}, and then by its
 * check. Those 96 bits stand for the name. Among 44 million, two share them once in 10^14 rounds.
 *
 * @param id the ledger's number for each
 */
@SuppressWarnings("ArrayRecordComponent")
public record Roll(int[] id, long[] hash, int[] check) {
  private static final int GRAIN = 1 << 16;

  /** Of ids that are in that order. The other arrays are by id. */
  public static Roll of(int[] ids, long[] hashOfId, int[] checkOfId) {
    long[] hash = new long[ids.length];
    int[] check = new int[ids.length];
    Parallel.forRange(
        ids.length,
        GRAIN,
        (from, to) -> {
          for (int place = from; place < to; place++) {
            hash[place] = hashOfId[ids[place]];
            check[place] = checkOfId[ids[place]];
          }
        });
    return new Roll(ids, hash, check);
  }

  public int size() {
    return id.length;
  }

  /** The first place from {@code from} on whose hash is not below this. It is quick if near. */
  int seek(int from, long wanted) {
    int low = from;
    int high = from;
    for (long step = 1; high < size() && Long.compareUnsigned(hash[high], wanted) < 0; step *= 2) {
      low = high + 1;
      high = (int) Math.min(size(), high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Long.compareUnsigned(hash[middle], wanted) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** How many come before this account. */
  int rank(long itsHash, int itsCheck) {
    // Hashes are spread evenly, so each says about where it stands.
    int near = Math.max(0, Names.rangeOf(itsHash, size()) - 2 * (int) Math.sqrt(size()));
    int place = seek(near > 0 && Long.compareUnsigned(hash[near], itsHash) < 0 ? near : 0, itsHash);
    while (place < size() && hash[place] == itsHash && check[place] < itsCheck) place++;
    return place;
  }

  /** The account's place, or -1. */
  int find(long itsHash, int itsCheck) {
    int place = rank(itsHash, itsCheck);
    return place < size() && hash[place] == itsHash && check[place] == itsCheck ? place : -1;
  }
}
